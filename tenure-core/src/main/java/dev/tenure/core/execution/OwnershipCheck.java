package dev.tenure.core.execution;

import dev.tenure.OwnershipException;
import dev.tenure.core.ownership.OwnershipPaths;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Enforces that a run uses only its target and what the target owns.
 *
 * <p>A context that the run created, stored in a field or read from one is owned. Any other needs a
 * validated path. Validation is normally deferred until the run ends or changes an edge, when it is
 * known which owners the footprint has anyway. If that fails, the event runs again in <i>strict</i>
 * mode, which validates at the first use and throws there. Both modes accept the same runs, since
 * the graph does not change while a validation is pending.
 */
final class OwnershipCheck {
  /** What a run knows about its right to use one context. */
  enum Status {
    UNUSED,
    PENDING,
    OWNED
  }

  private final ContextTable table;
  private final boolean isStrict;
  private final List<ContextInstance> pendingInstances = new ArrayList<>();
  private boolean needsStrictRun;

  OwnershipCheck(ContextTable table, boolean isStrict) {
    this.table = table;
    this.isStrict = isStrict;
  }

  /** Called at the first use of an instance that is not known to be owned. */
  void checkFirstUse(ContextInstance instance) {
    if (!isStrict) {
      instance.status = Status.PENDING;
      pendingInstances.add(instance);
    } else if (!claimPath(instance)) {
      // The run may have adopted the context or an ancestor by changing a mutable value.
      table.flushMutableValues();
      if (instance.status != Status.OWNED && !claimPath(instance)) {
        throw new OwnershipException(
            instance
                + " is not owned, directly or indirectly, by the event's target "
                + table.describeTarget()
                + ". Call chain: "
                + table.getCallChain()
                + ". Send the event to a context that owns both, or send "
                + instance
                + " a follow-up event with Tenure.sendEvent.");
      }
    }
  }

  /** Validates every pending use, and aborts the run if one has no path. */
  void validatePendingUses() {
    for (ContextInstance instance : pendingInstances) {
      if (instance.status == Status.PENDING && !claimPath(instance)) {
        needsStrictRun = true;
        throw table.getTransaction().abortOnMiss();
      }
    }
    pendingInstances.clear();
  }

  /** Returns whether the run was aborted in order to be repeated in strict mode. */
  boolean needsStrictRun() {
    return needsStrictRun;
  }

  private boolean claimPath(ContextInstance instance) {
    // A pending ancestor will do, since it is validated in turn and the graph has no cycle.
    OwnershipPaths.Anchor anchor =
        OwnershipPaths.claimPath(table.getTransaction(), instance.getUnits(), this::isUsed);
    if (anchor == null) {
      return false;
    }
    Objects.requireNonNull(table.findInstance(anchor.context()))
        .noteProvenIncarnation(anchor.incarnation());
    instance.status = Status.OWNED;
    return true;
  }

  private boolean isUsed(ContextKey context) {
    ContextInstance instance = table.findInstance(context);
    return instance != null && instance.status != Status.UNUSED;
  }
}

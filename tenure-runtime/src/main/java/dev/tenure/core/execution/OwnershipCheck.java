package dev.tenure.core.execution;

import dev.tenure.OwnershipException;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.ownership.OwnershipEdge;
import dev.tenure.core.ownership.OwnershipPaths;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.UnitKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces that a run uses only its target and what the target owns.
 *
 * <p>A context that the run created, stored in a field or read from one is owned. Any other needs a
 * validated path. Validation is normally deferred until the run ends or changes an edge, when it is
 * known which owners the footprint has anyway. If that fails, the event runs again in <i>strict</i>
 * mode, which validates at the first use and throws there. Both modes accept the same runs, since
 * the graph does not change while a validation is pending.
 */
final class OwnershipCheck implements ContextUnits.KeyFilter {
  /** What a run knows about its right to use one context. */
  enum Status {
    UNUSED,
    PENDING,
    OWNED
  }

  private final ContextTable table;
  private final boolean isStrict;
  private @Nullable ContextInstance firstPending;
  private @Nullable ContextInstance lastPending;

  /** The owner in the edge that {@link #acceptsKey} last saw. */
  private @Nullable ContextInstance owner;

  private boolean needsStrictRun;

  OwnershipCheck(ContextTable table, boolean isStrict) {
    this.table = table;
    this.isStrict = isStrict;
  }

  /** Called at the first use of an instance that is not known to be owned. */
  void checkFirstUse(ContextInstance instance) {
    if (!isStrict) {
      instance.status = Status.PENDING;
      if (lastPending == null) {
        firstPending = instance;
      } else {
        lastPending.nextPending = instance;
      }
      lastPending = instance;
    } else if (!claimPath(instance)) {
      // The run may have adopted the context or an ancestor by changing a mutable value.
      table.flushMutableValues();
      if (instance.status != Status.OWNED && !claimPath(instance)) {
        throw new OwnershipException(
            instance
                + " is not owned, directly or indirectly, by the event's target "
                + table.describeTarget()
                + ". Call chain: "
                + table.getScope().describeCallChain()
                + ". Send the event to a context that owns both, or send "
                + instance
                + " a follow-up event with Tenure.sendEvent.");
      }
    }
  }

  /** Validates every pending use, and aborts the run if one has no path. */
  void validatePendingUses() {
    for (ContextInstance instance = firstPending;
        instance != null;
        instance = instance.nextPending) {
      if (instance.status == Status.PENDING && !claimPath(instance)) {
        needsStrictRun = true;
        throw table.getTransaction().abortOnMiss();
      }
    }
    firstPending = null;
    lastPending = null;
  }

  boolean hasPendingUses() {
    return firstPending != null;
  }

  /** Returns whether the run was aborted in order to be repeated in strict mode. */
  boolean needsStrictRun() {
    return needsStrictRun;
  }

  /** Accepts the key of an edge whose owner the run uses. */
  @Override
  public boolean acceptsKey(byte[] data, int offset, int length) {
    owner = table.getInstances().findEncoded(data, offset + UnitKeys.OWNERS.length);
    return isUsed(owner);
  }

  private boolean claimPath(ContextInstance instance) {
    // A pending ancestor will do, since it is validated in turn and the graph has no cycle.
    ByteReader edge = instance.getUnits().readFirstInPage(UnitKeys.OWNERS, this);
    if (edge != null) {
      Objects.requireNonNull(owner).noteProvenIncarnation(OwnershipEdge.readOwnerIncarnation(edge));
    } else {
      OwnershipPaths.Anchor anchor =
          OwnershipPaths.claimPath(
              table.getTransaction(), instance.getUnits(), key -> isUsed(table.findInstance(key)));
      if (anchor == null) {
        return false;
      }
      Objects.requireNonNull(table.findInstance(anchor.context()))
          .noteProvenIncarnation(anchor.incarnation());
    }
    instance.status = Status.OWNED;
    return true;
  }

  private static boolean isUsed(@Nullable ContextInstance instance) {
    return instance != null && instance.status != Status.UNUSED;
  }
}

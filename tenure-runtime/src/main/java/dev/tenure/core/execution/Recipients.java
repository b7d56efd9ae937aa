package dev.tenure.core.execution;

import dev.tenure.ContextNotFoundException;
import dev.tenure.core.execution.FollowUp.Recipient;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a follow-up from reaching a context that has reused the id of the one that it addresses.
 *
 * <p>The sender guards each recipient's header and stores its incarnation, so it needs the shards
 * of its recipients like any other that it reads.
 */
final class Recipients {
  /**
   * Stands for a context whose constructor threw. Its own incarnation would not do: a replacement
   * that the same event creates has the same one.
   */
  private static final long FAILED_INCARNATION = 0;

  private final ContextTable table;
  private final Transaction transaction;

  Recipients(ContextTable table) {
    this.table = table;
    this.transaction = table.getTransaction();
  }

  /**
   * Returns the instances that {@code invocation} addresses at this point of the run. The id of a
   * context whose constructor has already thrown counts as unused.
   */
  List<ContextInstance> findAddressedInstances(Invocation invocation) {
    List<ContextInstance> instances = new ArrayList<>(1);
    for (ContextKey context : FollowUp.findAddressedContexts(invocation)) {
      ContextInstance instance = table.findInstance(context);
      if (instance != null && !instance.hasFailedConstruction()) {
        instances.add(instance);
      }
    }
    return instances;
  }

  /**
   * Returns the recipients of {@code invocation}, after the code that sent it has returned.
   *
   * @param addressedInstances the result of {@link #findAddressedInstances} when it was sent
   */
  List<Recipient> readRecipients(Invocation invocation, List<ContextInstance> addressedInstances) {
    Set<ContextKey> contexts = FollowUp.findAddressedContexts(invocation);
    List<Recipient> recipients = new ArrayList<>(contexts.size());
    for (ContextInstance instance : addressedInstances) {
      if (instance.hasFailedConstruction()) {
        contexts.remove(instance.getKey());
        recipients.add(new Recipient(instance.getKey(), FAILED_INCARNATION));
      }
    }
    transaction.forEachBatchingMisses(
        contexts, context -> readRecipient(context).ifPresent(recipients::add));
    return recipients;
  }

  /**
   * Returns false if {@code followUp}, which this run executes, {@link #hasEnded}.
   *
   * @throws ContextNotFoundException if the id of another recipient has been reused
   */
  boolean checkRecipients(FollowUp followUp) {
    if (hasEnded(followUp)) {
      return false;
    }
    for (Recipient recipient : followUp.recipients()) {
      ContextUnits units = transaction.openContext(recipient.context());
      if (table.getCatalog().isLiveContext(units) && !isAddressed(recipient, units.peekHeader())) {
        throw new ContextNotFoundException(describeMismatch(recipient));
      }
    }
    return true;
  }

  /**
   * Returns whether {@code followUp} is a timer whose target was deleted. Only an incarnation
   * proves that the target has existed.
   */
  boolean hasEnded(FollowUp followUp) {
    for (Recipient recipient : followUp.recipients()) {
      if (followUp.isTimer()
          && recipient.incarnation() != null
          && recipient.context().equals(followUp.invocation().target())) {
        ContextUnits units = transaction.openContext(recipient.context());
        return !table.getCatalog().isLiveContext(units)
            || !isAddressed(recipient, units.peekHeader());
      }
    }
    return false;
  }

  /** A context of format 1 was created before the upgrade, so no later context has replaced it. */
  private static boolean isAddressed(Recipient recipient, Header.Resident header) {
    return recipient.incarnation() == null
        ? !header.hasCreationTime()
        : recipient.incarnation() == header.incarnation();
  }

  private String describeMismatch(Recipient recipient) {
    String context = table.getCatalog().describeContext(recipient.context());
    return recipient.incarnation() == null
        ? "an earlier version stored this follow-up without the incarnation of "
            + context
            + ", whose id may have been reused; a retry delivers it to the context that has the id"
        : context + " was created after this follow-up was sent to an earlier context with its id";
  }

  /** Returns the recipient for {@code context}, or none if it does not exist. */
  private Optional<Recipient> readRecipient(ContextKey context) {
    ContextInstance instance = table.findInstance(context);
    if (instance != null && instance.hasFailedConstruction()) {
      // The constructor has guarded the absence of the header.
      return Optional.empty();
    }
    ContextUnits units = transaction.openContext(context);
    return units.isResident()
        ? Optional.of(new Recipient(context, units.peekHeader().incarnation()))
        : Optional.empty();
  }
}

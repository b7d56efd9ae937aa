package dev.tenure.core.execution;

import dev.tenure.ContextNotFoundException;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.execution.FollowUp.Recipient;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a follow-up from reaching a context that has reused the id of the one that it addresses.
 *
 * <p>The sender guards each recipient's header and stores its incarnation. It does not wait for a
 * silent shard: the follow-up then accepts a context only if times prove that it is no successor.
 * So does one of format 1, which has no incarnations.
 */
final class Recipients {
  /** How long after {@link EventInput#getCreationTimeUs} the creating event may commit. */
  private static final long MAX_CREATION_DELAY_MS = 10_000;

  private final ApplicationCatalog catalog;
  private final ContextTable table;
  private final Transaction transaction;
  private final EventInput input;

  Recipients(ApplicationCatalog catalog, ContextTable table, EventInput input) {
    this.catalog = catalog;
    this.table = table;
    this.transaction = table.getTransaction();
    this.input = input;
  }

  /** Returns the recipients of {@code invocation}, which this run sends. */
  List<Recipient> readRecipients(Invocation invocation) {
    Set<ContextKey> contexts = FollowUp.findAddressedContexts(invocation);
    List<Recipient> recipients = new ArrayList<>(contexts.size());
    transaction.forEachBatchingMisses(
        contexts, context -> readRecipient(context).ifPresent(recipients::add));
    return recipients;
  }

  /**
   * Returns false if {@code followUp}, which this run executes, is a timer whose target was
   * deleted. Only an incarnation proves that the target has existed.
   *
   * @throws ContextNotFoundException if the id of another recipient has been reused
   */
  boolean checkRecipients(FollowUp followUp) {
    for (Recipient recipient : followUp.recipients()) {
      ContextUnits units = transaction.openContext(recipient.context());
      if (units.isResident() && isAddressed(recipient, units.peekHeader())) {
        continue;
      }
      units.claimHeader();
      if (followUp.isTimer()
          && recipient.context().equals(followUp.invocation().target())
          && recipient.incarnation() != null) {
        return false;
      } else if (units.isResident()) {
        throw new ContextNotFoundException(
            catalog.describeContext(recipient.context())
                + (recipient.incarnation() == null ? " may have been" : " was")
                + " created after this follow-up was sent to an earlier context with its id");
      }
    }
    return true;
  }

  private boolean isAddressed(Recipient recipient, Header.Resident header) {
    if (recipient.incarnation() != null) {
      return recipient.incarnation() == header.incarnation();
    }
    long earliestSentMs = recipient.sentMs() - ClusterClock.MAX_DIFFERENCE_MS;
    long latestCreatedMs = header.getCreationTimeUs() / 1_000 + MAX_CREATION_DELAY_MS;
    if (!header.hasCreationTime()
        || latestCreatedMs + ClusterClock.MAX_BACKWARD_STEP_MS < earliestSentMs) {
      return true;
    }
    // The id may have been unused, or the context new, so a reuse also takes a later deletion.
    return !mayHaveBeenDeleted(recipient.context(), earliestSentMs, latestCreatedMs);
  }

  /**
   * Returns whether the id of {@code context}, which has existed since {@code createdMs} at the
   * latest, may have been deleted since {@code sentMs}.
   */
  private boolean mayHaveBeenDeleted(ContextKey context, long sentMs, long createdMs) {
    int hashShard = context.getHashShard(transaction.getView().getShardCount());
    ContextUnits deletions = transaction.openSystemContext(hashShard, SystemContexts.DELETIONS);
    byte[] tombstone = deletions.readUnit(SystemContexts.createTombstoneKey(context));
    if (tombstone != null) {
      return CounterCodec.decode(tombstone) >= sentMs;
    }
    for (TombstoneRetention retention : TombstoneRetention.values()) {
      if (createdMs - retention.getDurationMs() >= sentMs) {
        byte[] sharedTime =
            deletions.readUnit(SystemContexts.createDeletionKey(context, retention));
        if (sharedTime != null && CounterCodec.decode(sharedTime) >= sentMs) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the recipient for {@code context}, or none if it does not exist. */
  private Optional<Recipient> readRecipient(ContextKey context) {
    ContextInstance instance = table.findInstance(context);
    ContextUnits units;
    if (instance != null
        && transaction.isOpen(context)
        && transaction.openContext(context).isResident()) {
      // The run guards the existence of its instances.
      units = instance.getUnits();
    } else {
      units = openUnlessSilent(context);
      if (units == null) {
        return Optional.of(Recipient.ofTime(context, input.timeUs() / 1_000));
      }
      units.claimHeader();
    }
    return units.isResident()
        ? Optional.of(Recipient.ofIncarnation(context, units.peekHeader().incarnation()))
        : Optional.empty();
  }

  private @Nullable ContextUnits openUnlessSilent(ContextKey context) {
    StateView view = transaction.getView();
    int hashShard = context.getHashShard(view.getShardCount());
    byte[] entry = view.readUnitOrAssume(hashShard, context, UnitKeys.HEADER, null);
    if (!view.requestOptionalRead(hashShard)
        || !view.requestOptionalRead(Header.findHomeShard(hashShard, entry))) {
      return null;
    }
    ContextUnits units = transaction.openContext(context);
    return view.requestOptionalRead(units.getShard()) ? units : null;
  }
}

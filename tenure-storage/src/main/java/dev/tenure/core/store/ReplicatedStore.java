package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.SnapshotCursor;
import dev.tenure.core.replication.StateMachine;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of a shard: a {@link UnitStore} to which log entries apply physical writes.
 *
 * <p>Followers run no protocol logic and no application code. Prepares, decisions and outcomes are
 * units like any other, so one entry format, one snapshot format and one undo mechanism cover them.
 */
public final class ReplicatedStore implements StateMachine {
  /** Learns when this replica starts and stops leading. */
  public interface LeadershipListener {
    void onLeadershipAcquired(ShardLog log, long term);

    void onLeadershipLost();
  }

  private final UnitStore store;
  private final Scheduler scheduler;
  private final LeadershipListener listener;
  private final BatchApplier applier;
  private @Nullable ShardLog log;

  /** That of the last term, until it has ended. No entry is applied meanwhile. */
  private @Nullable Rollback rollback;

  public ReplicatedStore(Scheduler scheduler, LeadershipListener listener) {
    this(scheduler, StorageMeter.createUnlimited(), StoreLayout.DEFAULT, listener);
  }

  public ReplicatedStore(
      Scheduler scheduler, StorageMeter meter, StoreLayout layout, LeadershipListener listener) {
    this.store = new UnitStore(meter, layout);
    this.applier = new BatchApplier(store);
    this.scheduler = scheduler;
    this.listener = listener;
  }

  public UnitStore getStore() {
    return store;
  }

  /** Returns the log of the term in which this replica leads. */
  public ShardLog getLog() {
    return Objects.requireNonNull(log, "leadership was not acquired");
  }

  @Override
  public void applyEntry(ByteReader entry) {
    if (log != null) {
      log.onEntryCommitted();
    } else {
      finishRollback();
      applier.applyBatch(entry);
    }
  }

  @Override
  public boolean applyEntrySlice(ByteReader entry) {
    if (rollback != null) {
      continueRollback();
      return false;
    }
    return log != null ? StateMachine.super.applyEntrySlice(entry) : applier.applySlice(entry);
  }

  @Override
  public void onLeadershipAcquired(Replica replica, long term) {
    finishRollback();
    log = new ShardLog(store, replica, scheduler);
    listener.onLeadershipAcquired(log, term);
  }

  @Override
  public void onLeadershipLost() {
    rollback = getLog().close();
    log = null;
    rollBackInSlices();
    listener.onLeadershipLost();
  }

  @Override
  public SnapshotCursor openSnapshot() {
    UndoIndex noUndos = new UndoIndex(List.of(new UndoLog()));
    return new StoreCursor(
        store,
        () -> {
          if (rollback != null) {
            return rollback.getUndoIndex();
          }
          return log == null ? noUndos : log.getUndoIndex();
        });
  }

  @Override
  public void clearState() {
    rollback = null;
    applier.closeBatch();
    store.clear();
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    applier.applyBatch(new ByteReader(chunk));
  }

  private void rollBackInSlices() {
    continueRollback();
    if (rollback != null) {
      scheduler.schedule(0, this::rollBackInSlices);
    }
  }

  private void finishRollback() {
    while (rollback != null) {
      continueRollback();
    }
  }

  private void continueRollback() {
    if (rollback != null && rollback.undoSlice()) {
      rollback = null;
    }
  }
}

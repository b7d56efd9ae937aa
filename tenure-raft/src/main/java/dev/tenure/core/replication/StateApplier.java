package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotReader;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a replica's state machine with snapshots and committed entries.
 *
 * <p>After a fuzzy snapshot is restored, the state is exact only once the entries that were applied
 * while it was taken have been replayed. Those are committed, so every leader has replayed them.
 */
final class StateApplier {
  private final StateMachine stateMachine;
  private final ReplicaLog log;
  private final Disk disk;
  private final Scheduler scheduler;
  private final Runnable applyTask = this::runScheduledApply;
  private long appliedIndex;
  private boolean isApplyScheduled;
  private boolean isEntryPartlyApplied;
  private @Nullable SnapshotReader activeReader;

  StateApplier(StateMachine stateMachine, ReplicaLog log, Disk disk, Scheduler scheduler) {
    this.stateMachine = stateMachine;
    this.log = log;
    this.disk = disk;
    this.scheduler = scheduler;
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  LogPosition getAppliedPosition() {
    return log.getEntries().getPosition(appliedIndex);
  }

  /** Returns the last entry of which the state may have effects. */
  LogPosition getVisiblePosition() {
    return log.getEntries().getPosition(appliedIndex + (isEntryPartlyApplied ? 1 : 0));
  }

  boolean isEntryPartlyApplied() {
    return isEntryPartlyApplied;
  }

  /** Returns whether the state machine holds only part of a snapshot. */
  boolean isRestoring() {
    return activeReader != null;
  }

  long getUnappliedBytes() {
    return log.getEntries().getBytesBetween(appliedIndex, log.getCommitIndex());
  }

  void applyCommittedEntries() {
    applyEntries(/* isSliced= */ false);
  }

  /** Applies the committed entries once this iteration's replies and log frames have left. */
  void applyAfterFlush() {
    if (!isApplyScheduled && appliedIndex < log.getCommitIndex()) {
      isApplyScheduled = true;
      scheduler.runAfterFlush(applyTask);
    }
  }

  /** Frees the memory of the applied entries up to {@code index}. */
  void evictAppliedEntries(long index) {
    log.evictThrough(Math.min(index, appliedIndex));
  }

  /** Returns the size of the applied entries that are still cached. */
  long getCachedBytes() {
    return log.getEntries().getBytesBetween(0, appliedIndex);
  }

  /** Evicts the oldest applied entries until at most {@code maxBytes} of them remain. */
  void limitCachedBytes(long maxBytes) {
    log.evictThrough(findEvictionIndex(maxBytes));
  }

  /** Returns the index through which {@link #limitCachedBytes} would evict. */
  long findEvictionIndex(long maxBytes) {
    long index = log.getEntries().getBaseIndex();
    while (log.getEntries().getBytesBetween(index, appliedIndex) > maxBytes) {
      index++;
    }
    return index;
  }

  /** Restores {@code checkpoint} into the empty state machine at startup. */
  void restoreBlocking(Checkpoint checkpoint) throws IOException {
    appliedIndex = checkpoint.position().index();
    if (checkpoint.snapshot() != null) {
      new SnapshotReader(disk, checkpoint.snapshot(), stateMachine::restoreChunk).readBlocking();
    }
  }

  /**
   * Replaces the state by the {@code snapshot} at {@code index}, and then resumes applying entries.
   */
  void restoreInBackground(SnapshotFile snapshot, long index, Consumer<IOException> onFailure) {
    clearState();
    appliedIndex = index;
    activeReader = new SnapshotReader(disk, snapshot, stateMachine::restoreChunk);
    activeReader.readInBackground(failure -> {
      activeReader = null;
      if (failure == null) {
        applyCommittedEntries();
      } else {
        onFailure.accept(failure);
      }
    });
  }

  void clearState() {
    if (activeReader != null) {
      activeReader.cancelReading();
      activeReader = null;
    }
    appliedIndex = 0;
    isEntryPartlyApplied = false;
    stateMachine.clearState();
  }

  private void runScheduledApply() {
    isApplyScheduled = false;
    applyEntries(/* isSliced= */ true);
    if (isEntryPartlyApplied) {
      // Unlike an after-flush task, a timer lets the loop read its input in between.
      isApplyScheduled = true;
      scheduler.schedule(0, applyTask);
    }
  }

  private void applyEntries(boolean isSliced) {
    while (appliedIndex < log.getCommitIndex() && !isRestoring()) {
      Entry entry = log.getEntries().getEntry(++appliedIndex);
      isEntryPartlyApplied = false;
      if (entry.isMembership()) {
        continue;
      }
      ByteReader data = new ByteReader(entry.buffer(), entry.offset(), entry.length());
      if (!isSliced) {
        stateMachine.applyEntry(data);
      } else if (!stateMachine.applyEntrySlice(data)) {
        appliedIndex--;
        isEntryPartlyApplied = true;
        return;
      }
    }
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.RecoveredLog;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotReader;
import dev.tenure.core.replication.RaftMessage.RepairEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one replica has lost to damage, and its repair while the group cannot elect a leader.
 *
 * <p>A damaged replica's log ends at the damage. The entries after it are <em>detached</em>: intact
 * on the disk, but without their predecessor. A leader repairs such a replica like any that lags.
 * If {@link Recovery} finds no log that is complete, each damaged replica sends the longest one the
 * entries that follow it, from its files. Each names its predecessor, so the result is a prefix of
 * some leader's log.
 */
final class ReplicaRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int SNAPSHOT_RETRY_TICKS = 10;

  private final RaftGroup group;
  private LogPosition storedPosition = LogPosition.START;
  private Map<String, LogPosition> lastPositionsByFile = Map.of();
  private boolean isSnapshotUnloaded;
  private boolean isReading;
  private int tickCount;

  ReplicaRepair(RaftGroup group) {
    this.group = group;
  }

  /**
   * Records that the replica once held entries up to {@code position}, and the segments that hold
   * the intact ones.
   */
  void recordLoss(LogPosition position, Map<String, LogPosition> positionsByFile) {
    storedPosition = position;
    lastPositionsByFile = positionsByFile;
  }

  /**
   * Returns a bound on every entry that this replica is known to have acknowledged, which is {@link
   * LogPosition#UNBOUNDED} if the end of its log is lost.
   */
  LogPosition getStoredPosition() {
    return group.store.isVerified() ? getLastPosition() : storedPosition.max(getLastPosition());
  }

  boolean isDamaged() {
    return !getStoredPosition().equals(getLastPosition());
  }

  /** Returns whether the state is empty because the checkpoint's snapshot could not be read. */
  boolean isSnapshotUnloaded() {
    return isSnapshotUnloaded;
  }

  /** Continues with an empty state. The checkpoint and its file stay until they are replaced. */
  void unloadSnapshot(IOException cause) {
    LOG.warn("Group {} cannot load its snapshot: {}", group.id, cause.toString());
    group.host.incrementCounter("replication.snapshots_unreadable");
    storedPosition = getStoredPosition();
    isSnapshotUnloaded = true;
    group.restartRecovery();
    group.log.resetTo(new Checkpoint(LogPosition.START, Membership.UNKNOWN, null, 0));
    group.applier.clearState();
  }

  void onCheckpointReplaced() {
    isSnapshotUnloaded = false;
  }

  void onTick() {
    if (isSnapshotUnloaded && isIdle() && ++tickCount % SNAPSHOT_RETRY_TICKS == 0) {
      retrySnapshot();
    }
  }

  /** Sends {@code destination}, which may be this node, stored entries after {@code position}. */
  void sendEntriesAfter(LogPosition position, Address destination) {
    lastPositionsByFile.entrySet().stream()
        .filter(entry -> isIdle() && !position.isAtLeast(entry.getValue()))
        .findFirst()
        .ifPresent(entry -> readEntries(entry.getKey(), position, destination));
  }

  void handleEntries(RepairEntries message) {
    if (group.getLeaderAddress() != null
        || isSnapshotUnloaded
        || group.applier.isRestoring()
        || group.host.sharedLog().isBacklogged()) {
      return;
    }
    for (LogRecord.Append record : message.records()) {
      long index = record.getPosition().index();
      if (!getLastPosition().isAtLeast(record.getPosition()) && group.log.canAppend(record)) {
        if (record.entry().term() > group.store.getTerm()) {
          group.enterTerm(record.entry().term(), null);
        }
        group.host.incrementCounter("replication.entries_repaired");
        group.log.putEntry(index, record.entry());
        group.log.advanceCommitIndex(Math.min(index, record.commitIndex()));
      }
    }
    group.applier.applyCommittedEntries();
  }

  private void readEntries(String file, LogPosition position, Address destination) {
    isReading = true;
    group
        .host
        .disk()
        .readFile(
            file,
            0,
            Integer.MAX_VALUE,
            contents -> {
              try {
                group.sendMessage(destination, collectEntries(file, contents, position));
                isReading = false;
              } catch (IOException failure) {
                handleReadFailure(failure);
              }
            },
            this::handleReadFailure);
  }

  private void handleReadFailure(IOException failure) {
    isReading = false;
    LOG.debug("Group {} cannot read its entries: {}", group.id, failure.toString());
    group.host.incrementCounter("replication.repair_read_failures");
  }

  private RepairEntries collectEntries(String file, byte[] contents, LogPosition position)
      throws IOException {
    List<LogRecord.Append> records = new ArrayList<>();
    RecoveredLog.replayFile(
        file,
        contents,
        (_, sequence, reader) -> {
          while (reader.hasRemaining() && sequence >= group.store.getCheckpoint().firstSequence()) {
            if (LogRecord.readFrom(reader) instanceof LogRecord.Append record
                && record.group() == group.id
                && !position.isAtLeast(record.getPosition())) {
              records.add(record);
            }
          }
        });
    int recordCount = 0;
    for (long batchBytes = 0; recordCount < records.size(); recordCount++) {
      batchBytes += records.get(recordCount).entry().getSizeBytes();
      if (batchBytes > MAX_BATCH_BYTES && recordCount > 0) {
        break;
      }
    }
    return new RepairEntries(records.subList(0, recordCount));
  }

  /** Verifies the whole file first, so that the replica never reports a state that it lacks. */
  private void retrySnapshot() {
    Checkpoint checkpoint = group.store.getCheckpoint();
    SnapshotFile snapshot = Objects.requireNonNull(checkpoint.snapshot());
    isReading = true;
    new SnapshotReader(group.host.disk(), snapshot, _ -> {})
        .readInBackground(failure -> {
          isReading = false;
          if (failure == null && isSnapshotUnloaded && isIdle()) {
            LOG.info("Group {} can read {} again", group.id, snapshot.name());
            isSnapshotUnloaded = false;
            group.log.resetTo(checkpoint);
            group.applier.restoreInBackground(
                snapshot, checkpoint.position().index(), this::unloadSnapshot);
          }
        });
  }

  private boolean isIdle() {
    return !isReading && group.getLeaderAddress() == null;
  }

  private LogPosition getLastPosition() {
    return group.log.getEntries().getLastPosition();
  }
}

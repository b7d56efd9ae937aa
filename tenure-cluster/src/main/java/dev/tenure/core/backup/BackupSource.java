package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.Stage;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.ProcessTally;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.ReplicatedStore;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageMeter;
import dev.tenure.core.unit.ShardLayout;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of a backup, for one term. It serves one stream at a time, in memory only.
 *
 * <p>Every command after {@link #OPEN} starts with the stream's id and the next sequence number, so
 * a late duplicate fails instead of consuming a page.
 */
final class BackupSource {
  /** Takes the backup's id, and returns the id of a new stream. */
  static final String OPEN = "backup-open";

  /** Takes an end position, and returns a {@link BackupPage}. */
  static final String READ = "backup-read";

  /** Pauses appends, unless the shard has a staged plan. Takes the timeout in milliseconds. */
  static final String PAUSE = "backup-pause";

  /** Returns the position of the pause or {@link #PAUSE_EXPIRED}, and the cluster's shard count. */
  static final String RESUME = "backup-resume";

  /** Only restarts the stream's idle timeout. */
  static final String KEEP_ALIVE = "backup-keep-alive";

  static final String CLOSE = "backup-close";
  static final long PAUSE_EXPIRED = -1;
  static final int MAX_PAUSE_MS = 1_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Environment environment;
  private final ReplicatedStore store;
  private final ShardLog log;
  private final PausableReplica replica;
  private final ProcessTally backlogUsage;
  private final boolean isRecovering;
  private long committedCount;
  private @Nullable BackupStream stream;
  private long backupId;
  private long streamId;
  private long nextSequence;
  private boolean areStageEndsCommitted;
  private Scheduler.Cancellable idleTimer = () -> {};
  private String closeReason = "the shard changed its leader";

  BackupSource(
      Environment environment,
      ReplicatedStore store,
      PausableReplica replica,
      ProcessTally backlogUsage,
      boolean isRecovering) {
    this.backlogUsage = backlogUsage;
    this.isRecovering = isRecovering;
    this.environment = environment;
    this.store = store;
    this.log = store.getLog();
    this.replica = replica;
  }

  void onEntryCommitted(ByteReader entry) {
    committedCount++;
    if (stream != null && !stream.offerEntry(entry, getMaxBacklogBytes())) {
      environment.counters().increment("backup.backlog_overflows");
      closeStream(
          "the backup lags behind one node's shards by more than "
              + getMaxBacklogBytes()
              + " bytes");
    }
  }

  /** Returns the limit of all the node's streams together. It shrinks as the replicas grow. */
  private long getMaxBacklogBytes() {
    StorageMeter storage = store.getStore().getMeter();
    long limitBytes = storage.getLimitBytes();
    return limitBytes / 8 + Math.max(0, limitBytes - storage.getUsedBytes()) / 2;
  }

  Message handleOpen(ByteReader arguments) {
    long requestedId = arguments.readLong();
    if (isRecovering) {
      throw new IllegalArgumentException("its recovery is unfinished; run 'tenure recover' again");
    }
    requireNoRestore();
    if (stream != null && requestedId != backupId) {
      throw new IllegalArgumentException(
          "another backup is running; an interrupted one expires after "
              + IDLE_TIMEOUT.toSeconds()
              + " s");
    }
    closeStream("the stream was reopened");
    environment.counters().increment("backup.opened_streams");
    stream = new BackupStream(store.openSnapshot(), committedCount, backlogUsage);
    log.setBackupOpen(true);
    backupId = requestedId;
    streamId = environment.random().nextLong();
    nextSequence = 0;
    areStageEndsCommitted = false;
    restartIdleTimer();
    return encodeLong(streamId);
  }

  Message handleRead(ByteReader arguments) {
    return acceptCommand(arguments).readPage(arguments.readLong());
  }

  Message handlePause(ByteReader arguments) {
    acceptCommand(arguments);
    requireNoRestore();
    if (mayCutIncludeStagedPlan()) {
      // A restore could commit the plan, although this cluster may still withdraw it.
      environment.counters().increment("backup.declined_pauses");
      return _ -> {};
    }
    environment.counters().increment("backup.pauses");
    // The cut must include the writes that ended the last staged plans.
    log.appendOpenEntry();
    replica.pauseAppends(
        TimeUnit.MILLISECONDS.toNanos(Math.min(arguments.readVarInt(), MAX_PAUSE_MS)));
    return _ -> {};
  }

  Message handleResume(ByteReader arguments, ShardLayout layout) {
    acceptCommand(arguments);
    long position = replica.isPaused() ? replica.getAppendedCount() : PAUSE_EXPIRED;
    replica.resumeAppends();
    return writer -> writer.writeLong(position).writeVarInt(layout.shardCount());
  }

  Message handleKeepAlive(ByteReader arguments) {
    acceptCommand(arguments);
    return _ -> {};
  }

  Message handleClose(ByteReader arguments) {
    acceptCommand(arguments);
    closeStream("the stream was closed");
    return _ -> {};
  }

  void closeStream(String reason) {
    if (stream != null) {
      stream.close();
    }
    stream = null;
    log.setBackupOpen(false);
    closeReason = reason;
    idleTimer.cancel();
    replica.resumeAppends();
  }

  /** The writes that ended the last staged plans may still wait behind deferred writes. */
  private boolean mayCutIncludeStagedPlan() {
    if (Stage.hasStagedPlan(store.getStore())) {
      return true;
    }
    long checkedStreamId = streamId;
    log.runAfterLazyCommit(() -> areStageEndsCommitted |= streamId == checkedStreamId);
    return log.hasDeferredWrites() && !areStageEndsCommitted;
  }

  private void requireNoRestore() {
    if (RestoreMarker.readFrom(store.getStore()).isFenced()) {
      throw new IllegalArgumentException(
          "a restore is running or was interrupted, so the cluster has only a part of its data");
    }
  }

  private BackupStream acceptCommand(ByteReader arguments) {
    if (stream == null || arguments.readLong() != streamId) {
      throw new IllegalArgumentException(closeReason);
    }
    long sequence = arguments.readVarLong();
    if (sequence != nextSequence) {
      throw new IllegalArgumentException(
          "expected sequence number " + nextSequence + ", got " + sequence);
    }
    nextSequence++;
    restartIdleTimer();
    return stream;
  }

  private void restartIdleTimer() {
    idleTimer.cancel();
    idleTimer =
        environment
            .scheduler()
            .schedule(IDLE_TIMEOUT.toNanos(), () -> closeStream("the stream expired"));
  }

  private static Message encodeLong(long value) {
    return writer -> writer.writeLong(value);
  }
}

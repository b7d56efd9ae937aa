package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.Stage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.ReplicatedStore;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageMeter;
import dev.tenure.core.unit.ShardLayout;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a backup of one shard. It serves one stream at a time, which only a leader
 * opens. A stream that has its cut outlives the term.
 *
 * <p>Every command after {@link #OPEN} starts with the stream's id and the next sequence number, so
 * a late duplicate fails instead of consuming a page.
 *
 * <p>Nodes and commands of version 8 take the same commands, and ignore trailing bytes. Such a node
 * has no file: it returns its chunks and entries before the cut, and no address.
 */
final class BackupSource {
  /** Takes the backup's id, and returns the id of a new stream and the address that serves it. */
  static final String OPEN = "backup-open";

  /** Takes the position of the cut or {@link #NO_CUT}, and returns a {@link BackupPage}. */
  static final String READ = "backup-read";

  /** Pauses appends, unless the shard has a staged plan. Takes the timeout in milliseconds. */
  static final String PAUSE = "backup-pause";

  /** Returns the position of the pause or {@link #PAUSE_EXPIRED}, and the cluster's shard count. */
  static final String RESUME = "backup-resume";

  /** Restarts the stream's idle timeout. May take a flag that a pause follows, to end staging. */
  static final String KEEP_ALIVE = "backup-keep-alive";

  static final String CLOSE = "backup-close";
  static final long NO_CUT = Long.MAX_VALUE;
  static final long PAUSE_EXPIRED = -1;
  static final int MAX_PAUSE_MS = 1_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_REPLY_DELAY = Duration.ofMillis(250);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
  private static final String LEADER_CHANGE = "the shard changed its leader";

  /** The handles of the term in which this node leads the shard. */
  private record Leadership(ReplicatedStore store, ShardLog log, PausableReplica replica) {}

  private final Environment environment;
  private final BackupSpools spools;
  private final int shard;
  private @Nullable Leadership leadership;
  private long committedCount;
  private @Nullable BackupStream stream;

  /** That of {@link #stream}, until the stream is sealed or the term ends. */
  private @Nullable Leadership recordedLeadership;

  private long backupId;
  private long streamId;
  private long nextSequence;
  private long cutPosition = PAUSE_EXPIRED;
  private boolean areStageEndsCommitted;
  private Scheduler.Cancellable idleTimer = () -> {};
  private String closeReason = LEADER_CHANGE;

  BackupSource(BackupSpools spools, int shard) {
    this.environment = spools.environment;
    this.spools = spools;
    this.shard = shard;
  }

  void onLeadershipAcquired(ReplicatedStore store, PausableReplica replica) {
    leadership = new Leadership(store, store.getLog(), replica);
    committedCount = 0;
  }

  void onLeadershipLost() {
    if (cutPosition == PAUSE_EXPIRED) {
      closeStream(LEADER_CHANGE);
    }
    stopRecording();
    leadership = null;
  }

  void onEntryCommitted(ByteReader entry) {
    committedCount++;
    if (stream != null && recordedLeadership != null) {
      stream.addEntry(entry);
    }
  }

  /** Returns whether this node can answer the commands that need no term. */
  boolean isServing() {
    return leadership != null || stream != null;
  }

  Message handleOpen(ByteReader arguments) {
    long requestedId = arguments.readLong();
    Leadership current = requireLeadership(leadership);
    requireNoRestore(current);
    // An unsealed stream of an earlier term belongs to a cut that has most likely failed.
    if (stream != null
        && requestedId != backupId
        && (stream.isSealed() || recordedLeadership != null)) {
      throw new IllegalArgumentException(
          "another backup is running; an interrupted one expires after "
              + IDLE_TIMEOUT.toSeconds()
              + " s");
    }
    closeStream("the stream was reopened");
    environment.counters().increment("backup.opened_streams");
    StorageMeter storage = current.store.getStore().getMeter();
    stream =
        new BackupStream(
            spools,
            shard,
            current.store.openSnapshot(),
            committedCount,
            () -> computeMaxBacklogBytes(storage),
            this::closeStream);
    recordedLeadership = current;
    backupId = requestedId;
    streamId = environment.random().nextLong();
    nextSequence = 0;
    areStageEndsCommitted = false;
    restartIdleTimer();
    long id = streamId;
    Address address = environment.network().getLocalAddress();
    return writer -> address.writeTo(writer.writeLong(id));
  }

  /** Until the stream is sealed its pages are empty, and complete if it is ready for a cut. */
  void handleRead(ByteReader arguments, Consumer<AdminResult> callback) {
    BackupStream accepted = acceptCommand(arguments);
    long endPosition = arguments.readLong();
    if (endPosition == NO_CUT) {
      requireLeadership(recordedLeadership);
      runWhen(
          accepted::hasAllChunks, () -> callback.accept(createEmptyPage(accepted.hasAllChunks())));
    } else if (accepted.isSealed()) {
      accepted.readPage(callback);
    } else if (endPosition == cutPosition) {
      // An empty page lets the client seal all streams before it waits for any data.
      accepted.sealAt(endPosition);
      stopRecording();
      callback.accept(createEmptyPage(/* isComplete= */ false));
    } else {
      throw new IllegalArgumentException("the stream has no cut at position " + endPosition);
    }
  }

  Message handlePause(ByteReader arguments) {
    BackupStream accepted = acceptCommand(arguments);
    Leadership current = requireLeadership(recordedLeadership);
    requireNoRestore(current);
    current.log.setCutPending(true);
    cutPosition = PAUSE_EXPIRED;
    // A restore could commit a staged plan, although this cluster may still withdraw it.
    if (!accepted.hasAllChunks() || mayCutIncludeStagedPlan(current)) {
      environment.counters().increment("backup.declined_pauses");
      return _ -> {};
    }
    environment.counters().increment("backup.pauses");
    // The cut must include the writes that ended the last staged plans.
    current.log.appendOpenEntry();
    current.replica.pauseAppends(
        TimeUnit.MILLISECONDS.toNanos(Math.min(arguments.readVarInt(), MAX_PAUSE_MS)));
    return _ -> {};
  }

  Message handleResume(ByteReader arguments, ShardLayout layout) {
    acceptCommand(arguments);
    PausableReplica replica = requireLeadership(recordedLeadership).replica;
    long position = replica.isPaused() ? replica.getAppendedCount() : PAUSE_EXPIRED;
    cutPosition = position;
    replica.resumeAppends();
    return writer -> writer.writeLong(position).writeVarInt(layout.shardCount());
  }

  void handleKeepAlive(ByteReader arguments, Consumer<AdminResult> callback) {
    acceptCommand(arguments);
    Runnable reply = () -> callback.accept(AdminResult.ofSuccess(new byte[0]));
    if (arguments.getRemaining() > 0 && arguments.readBoolean()) {
      Leadership current = requireLeadership(recordedLeadership);
      current.log.setCutPending(true);
      runWhen(
          () -> !current.equals(recordedLeadership) || !mayCutIncludeStagedPlan(current), reply);
    } else {
      reply.run();
    }
  }

  void handleClose(ByteReader arguments, Consumer<AdminResult> callback) {
    acceptCommand(arguments);
    closeStream("the stream was closed");
    callback.accept(AdminResult.ofSuccess(new byte[0]));
  }

  private void closeStream(String reason) {
    if (stream != null) {
      stream.close();
    }
    stream = null;
    cutPosition = PAUSE_EXPIRED;
    closeReason = reason;
    idleTimer.cancel();
    stopRecording();
  }

  private void stopRecording() {
    Leadership recorded = recordedLeadership;
    recordedLeadership = null;
    if (recorded != null) {
      recorded.log.setCutPending(false);
      recorded.replica.resumeAppends();
    }
  }

  /** The writes that ended the last staged plans may still wait behind deferred writes. */
  private boolean mayCutIncludeStagedPlan(Leadership current) {
    if (Stage.hasStagedPlan(current.store.getStore())) {
      return true;
    }
    long checkedStreamId = streamId;
    current.log.runAfterLazyCommit(() -> areStageEndsCommitted |= streamId == checkedStreamId);
    return current.log.hasDeferredWrites() && !areStageEndsCommitted;
  }

  /** Runs {@code action} once {@code condition} holds, or after {@link #MAX_REPLY_DELAY}. */
  private void runWhen(BooleanSupplier condition, Runnable action) {
    runWhen(condition, action, environment.scheduler().getNowNs() + MAX_REPLY_DELAY.toNanos());
  }

  private void runWhen(BooleanSupplier condition, Runnable action, long deadlineNs) {
    Scheduler scheduler = environment.scheduler();
    if (condition.getAsBoolean() || scheduler.getNowNs() - deadlineNs >= 0) {
      action.run();
    } else {
      scheduler.schedule(CHECK_INTERVAL.toNanos(), () -> runWhen(condition, action, deadlineNs));
    }
  }

  private BackupStream acceptCommand(ByteReader arguments) {
    if (stream == null) {
      throw new IllegalArgumentException(closeReason);
    } else if (arguments.readLong() != streamId) {
      throw new IllegalArgumentException("the stream was replaced");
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

  /** Returns the limit of all the node's streams together. It shrinks as the replicas grow. */
  private static long computeMaxBacklogBytes(StorageMeter storage) {
    long limitBytes = storage.getLimitBytes();
    return limitBytes / 8 + Math.max(0, limitBytes - storage.getUsedBytes()) / 2;
  }

  private static Leadership requireLeadership(@Nullable Leadership candidate) {
    if (candidate == null) {
      throw new IllegalArgumentException(LEADER_CHANGE + ", or its stream is sealed");
    }
    return candidate;
  }

  private static void requireNoRestore(Leadership current) {
    if (RestoreMarker.readFrom(current.store.getStore()).isFenced()) {
      throw new IllegalArgumentException(
          "a restore is running or was interrupted, so the cluster has only a part of its data");
    }
  }

  private static AdminResult createEmptyPage(boolean isComplete) {
    return AdminResult.ofSuccess(new BackupPage(List.of(), isComplete));
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.log.SharedLog;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotWriter;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the shared log by moving the checkpoint of whichever replica needs the oldest frame, one
 * replica at a time. A replica that has applied nothing since its last snapshot keeps that file.
 * Damaged segments and snapshots are replaced in the same way, from the state in memory.
 */
final class LogCompactor {
  /** The log may grow to this multiple of the snapshots' size, which bounds write amplification. */
  private static final int LOG_TO_SNAPSHOT_RATIO = 3;

  /**
   * Compaction starts by 1.5 times this share of the log's maximum, and so has reached its full
   * speed at three quarters of it.
   */
  private static final int MAX_LOG_TO_LIMIT_RATIO = 4;

  /** A chunk of this size takes the loop about 0.2 ms. */
  private static final int MIN_CHUNK_BYTES = 16 << 10;

  /** The interval between such chunks, which gives 2 MiB/s while the log is just at its limit. */
  private static final long MAX_CHUNK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Shortens that interval while a damaged file is being replaced. */
  private static final double REPAIR_INTERVAL_RATIO = 0.125;

  private static final int RETRY_DELAY_TICKS = 10;

  /** A snapshot in progress, which is valid while the replica still has {@code oldCheckpoint}. */
  private record Job(
      RaftGroup group,
      Checkpoint oldCheckpoint,
      Checkpoint newCheckpoint,
      SnapshotCursor cursor,
      SnapshotWriter writer) {
    boolean isObsolete() {
      return !group.store.getCheckpoint().equals(oldCheckpoint)
          || group.applier.getAppliedIndex() < newCheckpoint.position().index();
    }
  }

  private final HostServices host;
  private final Collection<RaftGroup> groups;
  private final long minLogBytes;
  private final long maxLimitBytes;

  /** Differs between nodes, so that equally loaded ones do not take their snapshots together. */
  private final double limitFactor;

  private @Nullable Job activeJob;
  private @Nullable IOException writeFailure;
  private int ticksSinceFailure;

  /** {@code groups} is a live view of the hosted replicas. */
  LogCompactor(HostServices host, Collection<RaftGroup> groups, ReplicationOptions options) {
    this.host = host;
    this.groups = groups;
    maxLimitBytes = options.getMaxLogBytes() / MAX_LOG_TO_LIMIT_RATIO;
    minLogBytes = Math.min(options.minLogBytes(), maxLimitBytes);
    host.sharedLog().setMaxLiveBytes(options.getMaxLogBytes());
    limitFactor = host.environment().random().nextDouble(1, 1.5);
  }

  void onTick() {
    if (activeJob == null) {
      compactLog();
      host.sharedLog().preallocateIfIdle((long) getLogLimitBytes());
    } else if (activeJob.writer().isClosed() && ++ticksSinceFailure >= RETRY_DELAY_TICKS) {
      ticksSinceFailure = 0;
      writeFailure = activeJob.writer().getFailure();
      activeJob = null;
    }
  }

  /** Returns why a file is not yet replaced or cannot be written, or null if none is. */
  @Nullable String describeProblem() {
    if (writeFailure != null) {
      return "cannot write a snapshot: " + writeFailure.getMessage();
    }
    return host.sharedLog().hasDamage() || findDamagedSnapshot() != null
        ? "a damaged or unreadable data file, which the node's log names, has yet to be replaced"
        : null;
  }

  private void compactLog() {
    SharedLog log = host.sharedLog();
    RaftGroup damagedGroup = findDamagedSnapshot();
    if (damagedGroup != null && canMoveCheckpoint(damagedGroup)) {
      moveCheckpoint(damagedGroup);
    }
    // A group without a leader may have to be repaired from the frames around the damage.
    if (log.hasDamage() && groups.stream().anyMatch(LogCompactor::isAwaitingRecovery)) {
      return;
    }
    while (activeJob == null && (log.hasDamage() || log.getLiveBytes() > minLogBytes)) {
      RaftGroup oldest =
          groups.stream()
              .min(Comparator.comparingLong(LogCompactor::getFirstSequence))
              .orElse(null);
      log.releaseFramesBefore(oldest == null ? log.getOpenSequence() : getFirstSequence(oldest));
      if (oldest == null
          || (getLogFillRatio() <= 1 && getFirstSequence(oldest) >= log.getDamageEndSequence())) {
        writeFailure = null;
        return;
      }
      if (!canMoveCheckpoint(oldest)) {
        return;
      }
      moveCheckpoint(oldest);
    }
  }

  private @Nullable RaftGroup findDamagedSnapshot() {
    return groups.stream()
        .filter(group -> group.store.isSnapshotDamaged())
        .findFirst()
        .orElse(null);
  }

  private static boolean isAwaitingRecovery(RaftGroup group) {
    return group.repair.isDamaged() && group.getLeaderAddress() == null;
  }

  private static boolean canMoveCheckpoint(RaftGroup group) {
    return !group.applier.isRestoring() && !group.repair.isSnapshotUnloaded();
  }

  private static long getFirstSequence(RaftGroup group) {
    return group.store.getCheckpoint().firstSequence();
  }

  private double getLogFillRatio() {
    return host.sharedLog().getLiveBytes() / getLogLimitBytes();
  }

  private double getLogLimitBytes() {
    long snapshotBytes = 0;
    for (RaftGroup group : groups) {
      SnapshotFile snapshot = group.store.getCheckpoint().snapshot();
      snapshotBytes += snapshot == null ? 0 : snapshot.sizeBytes();
    }
    return limitFactor
        * Math.clamp(LOG_TO_SNAPSHOT_RATIO * snapshotBytes, minLogBytes, maxLimitBytes);
  }

  private void moveCheckpoint(RaftGroup group) {
    Checkpoint oldCheckpoint = group.store.getCheckpoint();
    Checkpoint newCheckpoint = group.log.beginCheckpoint(group.applier.getAppliedIndex());
    if (newCheckpoint.position().equals(oldCheckpoint.position())
        && !group.store.isSnapshotDamaged()) {
      host.incrementCounter("replication.snapshots_reused");
      group.store.saveCheckpoint(
          newCheckpoint.withSnapshot(oldCheckpoint.snapshot(), oldCheckpoint.exactPosition()));
    } else {
      activeJob =
          new Job(
              group,
              oldCheckpoint,
              newCheckpoint,
              group.applier.getStateMachine().openSnapshot(),
              new SnapshotWriter(host.environment(), host.disk(), group.id));
      writeNextChunk(activeJob);
    }
  }

  private void writeNextChunk(Job job) {
    if (job.isObsolete() || job.writer().isClosed()) {
      job.writer().abortFile();
      return;
    }
    // A burst of chunks would saturate a busy loop, so the speed settles at what the log requires.
    // The chunks grow first, because a busy loop could not keep a shorter interval.
    double maxRatio =
        host.sharedLog().hasDamage() || job.group().store.isSnapshotDamaged()
            ? REPAIR_INTERVAL_RATIO
            : 1;
    double intervalRatio = Math.clamp(2 - getLogFillRatio(), 0, maxRatio);
    int targetBytes =
        (int) Math.min(MIN_CHUNK_BYTES / intervalRatio, SnapshotCursor.DEFAULT_CHUNK_BYTES);
    long delayNs = (long) (MAX_CHUNK_INTERVAL_NS * intervalRatio * targetBytes / MIN_CHUNK_BYTES);
    ByteReader chunk = job.cursor().viewChunk(targetBytes);
    if (chunk == null) {
      job.writer().finishFile(file -> finishJob(job, file));
    } else {
      job.writer().writeChunk(chunk, () -> scheduleNextChunk(job, delayNs));
    }
  }

  private void scheduleNextChunk(Job job, long delayNs) {
    Scheduler scheduler = host.environment().scheduler();
    scheduler.schedule(delayNs, () -> scheduler.runAfterFlush(() -> writeNextChunk(job)));
  }

  private void finishJob(Job job, SnapshotFile file) {
    if (job.isObsolete()) {
      SnapshotFile.deleteFile(host.disk(), file.name());
    } else {
      host.incrementCounter("replication.snapshots_taken");
      // The state that was copied may itself have come from a snapshot, and not have been exact
      // yet.
      LogPosition exactPosition =
          job.group().applier.getVisiblePosition().max(job.oldCheckpoint().exactPosition());
      job.group().store.saveCheckpoint(job.newCheckpoint().withSnapshot(file, exactPosition));
    }
    activeJob = null;
    writeFailure = null;
    compactLog();
  }
}

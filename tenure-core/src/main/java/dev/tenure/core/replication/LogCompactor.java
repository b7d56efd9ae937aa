package dev.tenure.core.replication;

import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the shared log by moving the checkpoint of whichever replica needs the oldest frame, one
 * replica at a time. A replica that has applied nothing since its last snapshot keeps that file.
 */
final class LogCompactor {
  /** The log may grow to this multiple of the snapshots' size, which bounds write amplification. */
  private static final int LOG_TO_SNAPSHOT_RATIO = 3;

  /** With 64 KiB chunks, a snapshot is written at 2 MiB/s while the log is just at its limit. */
  private static final long MAX_CHUNK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(32);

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

  /** Differs between nodes, so that equally loaded ones do not take their snapshots together. */
  private final double limitFactor;

  private @Nullable Job activeJob;
  private int ticksSinceFailure;

  /** {@code groups} is a live view of the hosted replicas. */
  LogCompactor(HostServices host, Collection<RaftGroup> groups, long minLogBytes) {
    this.host = host;
    this.groups = groups;
    this.minLogBytes = minLogBytes;
    limitFactor = host.environment().random().nextDouble(1, 1.5);
  }

  void onTick() {
    if (activeJob == null) {
      compactLog();
    } else if (activeJob.writer().isClosed() && ++ticksSinceFailure >= RETRY_DELAY_TICKS) {
      ticksSinceFailure = 0;
      activeJob = null;
    }
  }

  private void compactLog() {
    while (activeJob == null && host.sharedLog().getLiveBytes() > minLogBytes) {
      RaftGroup oldest =
          groups.stream()
              .min(Comparator.comparingLong(LogCompactor::getFirstSequence))
              .orElse(null);
      host.sharedLog()
          .releaseFramesBefore(
              oldest == null ? host.sharedLog().getOpenSequence() : getFirstSequence(oldest));
      if (oldest == null || getLogFillRatio() <= 1 || oldest.applier.isRestoring()) {
        return;
      }
      moveCheckpoint(oldest);
    }
  }

  private static long getFirstSequence(RaftGroup group) {
    return group.store.getCheckpoint().firstSequence();
  }

  private double getLogFillRatio() {
    long snapshotBytes = 0;
    for (RaftGroup group : groups) {
      SnapshotFile snapshot = group.store.getCheckpoint().snapshot();
      snapshotBytes += snapshot == null ? 0 : snapshot.sizeBytes();
    }
    return host.sharedLog().getLiveBytes()
        / (limitFactor * Math.max(minLogBytes, LOG_TO_SNAPSHOT_RATIO * snapshotBytes));
  }

  private void moveCheckpoint(RaftGroup group) {
    Checkpoint oldCheckpoint = group.store.getCheckpoint();
    Checkpoint newCheckpoint = group.log.beginCheckpoint(group.applier.getAppliedIndex());
    if (newCheckpoint.position().equals(oldCheckpoint.position())) {
      host.incrementCounter("replication.snapshots_reused");
      group.store.saveCheckpoint(newCheckpoint.withSnapshot(oldCheckpoint.snapshot()));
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
    byte[] chunk = job.cursor().readChunk();
    if (chunk == null) {
      job.writer().finishFile(file -> finishJob(job, file));
    } else {
      // A burst of chunks would saturate a busy loop, so the speed settles at what the log
      // requires.
      long delayNs = (long) (MAX_CHUNK_INTERVAL_NS * Math.clamp(2 - getLogFillRatio(), 0, 1));
      job.writer()
          .writeChunk(
              chunk,
              () -> host.environment().scheduler().schedule(delayNs, () -> writeNextChunk(job)));
    }
  }

  private void finishJob(Job job, SnapshotFile file) {
    if (job.isObsolete()) {
      SnapshotFile.deleteFile(host.disk(), file.name());
    } else {
      host.incrementCounter("replication.snapshots_taken");
      job.group().store.saveCheckpoint(job.newCheckpoint().withSnapshot(file));
    }
    activeJob = null;
    compactLog();
  }
}

package dev.tenure.core.log;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log that all groups of a node share. Event loop only.
 *
 * <p>Records collect in the <em>open</em> batch while at most one <em>sealed</em> batch is being
 * written, as one frame with one sync. The boot marker is updated after the sync and before any
 * callback, so it covers everything that the node has acknowledged. The {@link Witness} follows
 * later. It omits a frame that holds only a summary, whose loss is harmless.
 *
 * <p>A failed sync is never repeated, because the kernel may have dropped the dirty pages. The
 * frame is written again from memory at the start of another segment, and nothing is durable until
 * that succeeds.
 */
public final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
  private static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FAILURE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_BACKLOG_BYTES = 8 << 20;
  private static final int MAX_REUSED_BUFFER_BYTES = 1 << 20;

  private enum WriteState {
    IDLE,
    SCHEDULED,
    AWAITING_SEGMENT,
    WRITING,
    AWAITING_RETRY
  }

  /** The contents of one frame, and the callbacks that wait for it. */
  private static final class Batch {
    final ByteWriter bytes = new ByteWriter().writeRaw(new byte[Frame.HEADER_BYTES]);
    final List<Runnable> callbacks = new ArrayList<>();

    /** Whether the batch must be written. One that holds only a summary can wait. */
    boolean isDue;

    boolean hasRecords;
    boolean hasSummary;
  }

  private final Scheduler scheduler;
  private final Disk disk;
  private final Counters counters;
  private final Counters.Counter syncCount;
  private final Counters.Counter syncedBytes;
  private final SegmentPool segments;
  private final Witness witness;
  private final int logId;

  private WriteState state = WriteState.IDLE;
  private Batch openBatch = new Batch();
  private long firstLiveSequence;
  private @Nullable Segment currentSegment;
  private @Nullable IOException lastFailure;
  private boolean needsSummary;
  private long maxLiveBytes = Long.MAX_VALUE;
  private boolean isFull;

  /**
   * Whether the boot marker and the witness stay as they were found. They may name a frame of a
   * later copy of this directory, which remains complete until this log gets a record that the node
   * acts on.
   */
  private boolean isMarkerPreserved;

  /** The files of the frames before this one are damaged; 0 once they have been released. */
  private long damageEndSequence;

  private Batch sealedBatch = new Batch();
  private long sealedSequence;
  private int sealedChecksum;
  private long sealedFirstLiveSequence;
  private long sealedAtNs;

  /** The part of the time since {@link #sealedAtNs} in which the loop ran late. */
  private long loopDelayNs;

  private long nextSyncNs;

  /** Continues the {@code recovered} log in a new segment, which leaves any torn tail untouched. */
  public SharedLog(Environment environment, Disk disk, int segmentBytes, RecoveredLog recovered) {
    this(
        environment.scheduler(),
        environment.counters(),
        environment.random(),
        disk,
        segmentBytes,
        recovered);
  }

  /** Creates the log of a process that is no node, and so has no {@link Environment}. */
  public SharedLog(
      Scheduler scheduler,
      Counters counters,
      RandomGenerator random,
      Disk disk,
      int segmentBytes,
      RecoveredLog recovered) {
    this.scheduler = scheduler;
    nextSyncNs = scheduler.getNowNs();
    sealedAtNs = nextSyncNs;
    this.disk = disk;
    this.counters = counters;
    syncCount = counters.getCounter("log.syncs");
    syncedBytes = counters.getCounter("log.synced_bytes");
    segments = new SegmentPool(disk, segmentBytes, recovered, counters, this::onSegmentPrepared);
    witness = new Witness(disk, counters, recovered.getWitnessSlots());
    firstLiveSequence = recovered.getInventory().firstLiveSequence;
    Marker lastFrame = recovered.getLastFrame();
    sealedSequence = recovered.getNextSequence() - 1;
    sealedChecksum = lastFrame.checksum();
    isMarkerPreserved = !recovered.hasMarkedFrame();
    logId =
        lastFrame.logId() == Frame.FORMAT_1_LOG_ID
            ? random.nextInt() | Integer.MIN_VALUE
            : lastFrame.logId();
    if (recovered.hasGap() || sealedSequence != lastFrame.sequence()) {
      reportDamage();
    }
  }

  /** Adds a self-delimiting record. All records that one task adds become durable atomically. */
  public void appendRecord(Message record) {
    isMarkerPreserved = false;
    appendStartupRecord(record);
  }

  /** Like {@link #appendRecord}, for a record that no other copy of the directory needs. */
  public void appendStartupRecord(Message record) {
    record.writeTo(openBatch.bytes);
    openBatch.hasRecords = true;
    scheduleWrite();
  }

  /**
   * Follows the frames so far with the record from {@code summary}; call it periodically. The
   * record shares the next frame, and has a sync of its own only if there is none before the next
   * call. So the last frame with other records soon has a successor, which shows that it is not
   * torn. Also updates the witness, which shows that even if the successor is lost too.
   */
  public void summarizeFrames(Supplier<Message> summary) {
    witness.storeFrameIfIdle();
    if (openBatch.hasSummary) {
      scheduleWrite();
    } else if (needsSummary) {
      summary.get().writeTo(openBatch.bytes);
      openBatch.hasSummary = true;
    }
  }

  /** Runs {@code callback} once the witness covers the frames synced so far, or has failed to. */
  public void syncWitness(Runnable callback) {
    witness.storeFrame(callback);
  }

  /** Runs {@code callback} once the open frame, and so everything before it, is durable. */
  public void runWhenDurable(Runnable callback) {
    openBatch.callbacks.add(callback);
    scheduleWrite();
  }

  /** Returns the sequence number of the frame that the next record will be in. */
  public long getOpenSequence() {
    return sealedSequence + 1;
  }

  /** Declares that, given the records so far, recovery needs no frame before {@code sequence}. */
  public void releaseFramesBefore(long sequence) {
    firstLiveSequence = Math.max(firstLiveSequence, sequence);
    updateIsFull();
    if (hasDamage() && firstLiveSequence >= damageEndSequence) {
      scheduleWrite();
    }
  }

  /**
   * Extends an idle log toward {@code workingBytes} of segments; call it periodically. Zeros that
   * are written under load delay the syncs on their device.
   */
  public void preallocateIfIdle(long workingBytes) {
    if (state == WriteState.IDLE && scheduler.getNowNs() - sealedAtNs > IDLE_TIMEOUT_NS) {
      segments.growAhead(workingBytes);
    }
  }

  /** Returns the size of the filled segments that recovery still needs. */
  public long getLiveBytes() {
    return segments.getBytesFrom(firstLiveSequence);
  }

  /** Returns the segments that hold live frames. */
  public List<StoredFile> listLiveFiles() {
    return segments.listLiveFiles();
  }

  /** Continues in another segment, and asks for the release of all frames so far. */
  public void reportDamage() {
    counters.increment("log.damage_found");
    currentSegment = null;
    damageEndSequence = getOpenSequence();
  }

  /** Recreates the deleted segment {@code file}, and reports damage if it held live frames. */
  public void replaceLostSegment(String file) {
    LOG.warn("The log file {} was deleted, and is being replaced", file);
    counters.increment("disk.damaged_files");
    if (segments.reportLoss(file)) {
      reportDamage();
    }
  }

  /** Returns whether a damaged or unreadable segment has yet to be released durably. */
  public boolean hasDamage() {
    return damageEndSequence > 0;
  }

  /** Returns the frame before which all must be released because of damage, or 0. */
  public long getDamageEndSequence() {
    return damageEndSequence;
  }

  /** Returns whether so much awaits the disk that callers should add only what they cannot drop. */
  public boolean isBacklogged() {
    return openBatch.bytes.getSize() > MAX_BACKLOG_BYTES;
  }

  /** Sets the size from which {@link #isFull} holds. */
  public void setMaxLiveBytes(long maxLiveBytes) {
    this.maxLiveBytes = maxLiveBytes;
    updateIsFull();
  }

  /**
   * Returns whether writers must wait for compaction, which would otherwise lose its disk space.
   */
  public boolean isFull() {
    return isFull;
  }

  private void updateIsFull() {
    isFull = getLiveBytes() >= maxLiveBytes;
  }

  /**
   * Exempts the last {@code delayNs}, by which a timer was late, from the disk's timeouts. A
   * completed sync waits in the same queue as that timer.
   */
  public void recordLoopDelay(long delayNs) {
    loopDelayNs = Math.min(loopDelayNs + delayNs, scheduler.getNowNs() - sealedAtNs);
  }

  public DiskHealth getHealth() {
    long pendingNs = getPendingNs();
    if (lastFailure != null || pendingNs > FAILURE_TIMEOUT_NS) {
      return DiskHealth.FAILED;
    }
    return pendingNs > STALL_TIMEOUT_NS ? DiskHealth.STALLED : DiskHealth.HEALTHY;
  }

  /** Returns why the log makes no progress, or null if it does. */
  public @Nullable String describeFailure() {
    if (lastFailure != null) {
      return "cannot write the log: " + lastFailure.getMessage();
    }
    return getHealth() == DiskHealth.HEALTHY
        ? null
        : "the disk has stalled: a log sync has been pending for "
            + TimeUnit.NANOSECONDS.toMillis(getPendingNs())
            + " ms";
  }

  private long getPendingNs() {
    return state == WriteState.IDLE || state == WriteState.SCHEDULED
        ? 0
        : scheduler.getNowNs() - sealedAtNs - loopDelayNs;
  }

  private void scheduleWrite() {
    openBatch.isDue = true;
    if (state == WriteState.IDLE) {
      state = WriteState.SCHEDULED;
      long pauseNs = nextSyncNs - scheduler.getNowNs();
      if (pauseNs > 0) {
        scheduler.schedule(pauseNs, this::sealBeforeFlush);
      } else {
        sealBeforeFlush();
      }
    }
  }

  private void sealBeforeFlush() {
    // State machines close their batches before the flush too. Registering twice runs after them.
    scheduler.runBeforeFlush(() -> scheduler.runBeforeFlush(this::sealBatch));
  }

  private void sealBatch() {
    Batch emptyBatch = sealedBatch;
    sealedBatch = openBatch;
    openBatch = emptyBatch;
    needsSummary = sealedBatch.hasRecords || (needsSummary && !sealedBatch.hasSummary);
    sealedSequence++;
    sealedFirstLiveSequence = firstLiveSequence;
    sealedAtNs = scheduler.getNowNs();
    loopDelayNs = 0;
    ByteWriter bytes = sealedBatch.bytes;
    sealedChecksum =
        Frame.writeHeader(
            bytes.getBuffer(),
            bytes.getSize(),
            sealedSequence,
            firstLiveSequence,
            sealedChecksum,
            logId);
    writeSealedBatch();
  }

  private void writeSealedBatch() {
    ByteWriter bytes = sealedBatch.bytes;
    if (currentSegment == null || !hasSpace(currentSegment, bytes.getSize())) {
      currentSegment = segments.takeSegment();
      updateIsFull();
    }
    Segment segment = currentSegment;
    if (segment == null) {
      state = WriteState.AWAITING_SEGMENT;
      return;
    }
    state = WriteState.WRITING;
    segment.recordFileSize(segment.usedBytes + bytes.getSize());
    disk.writeAndSync(
        segment.file,
        segment.usedBytes,
        bytes.getBuffer(),
        bytes.getSize(),
        failure -> {
          if (failure == null) {
            completeWrite(segment);
          } else {
            currentSegment = null;
            segments.reportFailure(segment);
            scheduleRetry(failure);
          }
        });
  }

  /** A frame that is larger than a segment gets one to itself, and extends the file. */
  private boolean hasSpace(Segment segment, int length) {
    return segment.usedBytes == 0 || segment.usedBytes + length <= segment.capacityBytes;
  }

  private void onSegmentPrepared(@Nullable IOException failure) {
    if (state != WriteState.AWAITING_SEGMENT) {
      return;
    }
    if (failure == null) {
      writeSealedBatch();
    } else {
      scheduleRetry(failure);
    }
  }

  private void completeWrite(Segment segment) {
    if (!isMarkerPreserved) {
      Marker frame = new Marker(sealedSequence, sealedChecksum, logId);
      disk.writeMarker(frame.encode());
      if (sealedBatch.hasRecords) {
        witness.recordSyncedFrame(frame);
      }
    }
    segment.usedBytes += sealedBatch.bytes.getSize();
    segment.lastSequence = sealedSequence;
    segments.recycleSegments(sealedFirstLiveSequence);
    if (hasDamage() && sealedFirstLiveSequence >= damageEndSequence) {
      LOG.info("The damaged part of the log has been replaced");
      damageEndSequence = 0;
    }
    syncCount.increment();
    syncedBytes.add(sealedBatch.bytes.getSize());
    nextSyncNs = scheduler.getNowNs() + disk.getSyncPauseNs();
    if (lastFailure != null) {
      LOG.info("The log is writable again; this node resumes acknowledging");
      counters.increment("log.write_recoveries");
      lastFailure = null;
      segments.retryFailedSegments();
      segments.prepareSegments();
    }
    sealedBatch.callbacks.forEach(Runnable::run);
    clearSealedBatch();
    state = WriteState.IDLE;
    if (openBatch.isDue) {
      scheduleWrite();
    }
  }

  private void clearSealedBatch() {
    if (sealedBatch.bytes.getSize() > MAX_REUSED_BUFFER_BYTES) {
      sealedBatch = new Batch();
    } else {
      sealedBatch.bytes.truncate(Frame.HEADER_BYTES);
      sealedBatch.callbacks.clear();
      sealedBatch.isDue = false;
      sealedBatch.hasRecords = false;
      sealedBatch.hasSummary = false;
    }
  }

  private void scheduleRetry(IOException failure) {
    if (lastFailure == null) {
      LOG.error("Cannot write the log; this node stops acknowledging: {}", failure.toString());
    }
    counters.increment("log.write_failures");
    lastFailure = failure;
    state = WriteState.AWAITING_RETRY;
    scheduler.schedule(RETRY_DELAY_NS, this::writeSealedBatch);
  }
}

package dev.tenure.core.log;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The log's files. A segment is filled with zeros and synced before its first use, and reused once
 * its frames are released, so that a log sync never has to update file system metadata.
 */
final class SegmentPool {
  private static final int SPARE_SEGMENT_COUNT = 2;

  /** Sizes double from here, so that a node that logs little also preallocates little. */
  private static final long FIRST_SEGMENT_BYTES = 128 << 10;

  /** Zeros are synced in pieces, since the device serves a log sync only after a pending piece. */
  private static final int PREALLOCATION_STEP_BYTES = 512 << 10;

  private final Disk disk;
  private final int maxSegmentBytes;
  private final Counters counters;
  private final Disk.Completion onPreparation;
  private final ArrayDeque<Segment> liveSegments;
  private final ArrayDeque<Segment> freeSegments = new ArrayDeque<>();

  /** Recovered files, whose contents a killed process may have left in the page cache only. */
  private final ArrayDeque<Segment> unsyncedSegments;

  private int nextNumber;
  private boolean isPreparing;

  /** Calls {@code onPreparation} whenever a segment may have become available, or failed to. */
  SegmentPool(
      Disk disk,
      int maxSegmentBytes,
      RecoveredLog recovered,
      Counters counters,
      Disk.Completion onPreparation) {
    this.disk = disk;
    this.maxSegmentBytes = maxSegmentBytes;
    this.counters = counters;
    counters.registerGauge("log.size_bytes", this::sumLiveBytes);
    this.onPreparation = onPreparation;
    liveSegments = new ArrayDeque<>(recovered.getLiveSegments());
    unsyncedSegments = new ArrayDeque<>(recovered.getAllSegments());
    for (Segment segment : recovered.getAllSegments()) {
      nextNumber = Math.max(nextNumber, segment.number + 1);
      if (!liveSegments.contains(segment)) {
        freeSegments.add(segment);
      }
    }
  }

  /** Returns an empty segment to continue the log in, or null if one has to be prepared first. */
  @Nullable Segment takeSegment() {
    Segment segment = unsyncedSegments.isEmpty() ? freeSegments.poll() : null;
    if (segment != null) {
      segment.usedBytes = 0;
      liveSegments.add(segment);
    }
    prepareSegments();
    return segment;
  }

  long getCapacity(Segment segment) {
    return Math.min(maxSegmentBytes, FIRST_SEGMENT_BYTES << Math.min(segment.number, Integer.SIZE));
  }

  /**
   * Frees the segments before {@code firstLiveSequence}, which a durable frame must have recorded.
   */
  void recycleSegments(long firstLiveSequence) {
    while (liveSegments.size() > 1 && liveSegments.getFirst().lastSequence < firstLiveSequence) {
      freeSegments.add(liveSegments.removeFirst());
      counters.increment("log.segments_recycled");
    }
  }

  /**
   * Returns the size of the segments, except the current one, with frames from {@code sequence} on.
   */
  long getBytesFrom(long sequence) {
    long bytes = 0;
    for (Segment segment : liveSegments) {
      if (segment.lastSequence >= sequence && !segment.equals(liveSegments.getLast())) {
        bytes += Math.max(segment.usedBytes, getCapacity(segment));
      }
    }
    return bytes;
  }

  private void prepareSegments() {
    if (isPreparing) {
      return;
    }
    if (!unsyncedSegments.isEmpty()) {
      isPreparing = true;
      disk.syncFile(
          unsyncedSegments.getFirst().file,
          continueWith(() -> {
            unsyncedSegments.removeFirst();
            finishPreparation();
          }));
    } else if (freeSegments.size() < SPARE_SEGMENT_COUNT) {
      isPreparing = true;
      writeZeros(new Segment(nextNumber), 0);
    }
  }

  private void writeZeros(Segment segment, long offset) {
    int length = (int) Math.min(PREALLOCATION_STEP_BYTES, getCapacity(segment) - offset);
    if (length == 0) {
      nextNumber++;
      freeSegments.add(segment);
      finishPreparation();
      return;
    }
    Disk.Completion onSynced = continueWith(() -> writeZeros(segment, offset + length));
    disk.writeFile(
        segment.file,
        offset,
        new byte[length],
        continueWith(() -> disk.syncFile(segment.file, onSynced)));
  }

  private void finishPreparation() {
    isPreparing = false;
    prepareSegments();
    onPreparation.onComplete(null);
  }

  private Disk.Completion continueWith(Runnable nextStep) {
    return failure -> {
      if (failure == null) {
        nextStep.run();
      } else {
        isPreparing = false;
        onPreparation.onComplete(failure);
      }
    };
  }

  private long sumLiveBytes() {
    return liveSegments.stream().mapToLong(segment -> segment.usedBytes).sum();
  }
}

package dev.tenure.core.log;

import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log's files. A segment is filled with zeros and synced before its first use, and reused once
 * its frames are released, so that a log sync never has to update file system metadata. A segment
 * that fails is set aside, so that one bad file does not stop the log.
 */
final class SegmentPool {
  private static final int SPARE_SEGMENT_COUNT = 2;

  /** {@link #growAhead} stops at this multiple of the live frames, so a small log stays small. */
  private static final int MAX_CAPACITY_PER_LIVE_BYTE = 4;

  /** Zeros are synced in pieces, since the device serves a log sync only after a pending piece. */
  private static final int PREALLOCATION_STEP_BYTES = 512 << 10;

  private static final byte[] ZEROS = new byte[PREALLOCATION_STEP_BYTES];

  private final Disk disk;
  private final int maxSegmentBytes;
  private final Counters counters;
  private final Disk.Completion onPreparation;
  private final Set<Integer> foreignNumbers;
  private final ArrayDeque<Segment> liveSegments;
  private final ArrayDeque<Segment> freeSegments = new ArrayDeque<>();
  private final ArrayDeque<Segment> unpreparedSegments = new ArrayDeque<>();
  private final List<Segment> failedSegments = new ArrayList<>();

  /** The last recovered file, whose last frame a killed process may have left in the page cache. */
  private @Nullable Segment unsyncedSegment;

  private int nextNumber;
  private boolean isPreparing;
  private boolean hasPreparationFailed;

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
    SegmentInventory inventory = recovered.getInventory();
    foreignNumbers = inventory.foreignNumbers;
    nextNumber = inventory.nextNumber;
    liveSegments = new ArrayDeque<>(inventory.liveSegments);
    unsyncedSegment = recovered.isLastFrameSynced() ? null : liveSegments.peekLast();
    unpreparedSegments.addAll(inventory.freeSegments);
    for (Segment segment : inventory.unreadableSegments) {
      // It is overwritten only once no frame that it may hold is needed.
      segment.lastSequence = recovered.getNextSequence() - 1;
      liveSegments.add(segment);
    }
  }

  /** Returns an empty segment to continue the log in, or null if one has to be prepared first. */
  @Nullable Segment takeSegment() {
    Segment segment = freeSegments.poll();
    if (segment != null) {
      segment.usedBytes = 0;
      segment.useCount++;
      liveSegments.add(segment);
    }
    prepareSegments();
    return segment;
  }

  /** Sets aside {@code segment}, whose write failed, or fills it with zeros before its next use. */
  void reportFailure(Segment segment) {
    segment.isPrepared = false;
    if (segment.usedBytes == 0) {
      liveSegments.remove(segment);
      failedSegments.add(segment);
    }
  }

  /** Prepares {@code file} again before its next use. Returns whether it is a live segment. */
  boolean reportLoss(String file) {
    Predicate<Segment> isLost = segment -> segment.file.equals(file);
    Stream.concat(liveSegments.stream(), freeSegments.stream())
        .filter(isLost)
        .forEach(segment -> segment.isPrepared = false);
    freeSegments.stream().filter(isLost).forEach(unpreparedSegments::add);
    freeSegments.removeIf(isLost);
    prepareSegments();
    return liveSegments.stream().anyMatch(isLost);
  }

  /** Gives the segments that were set aside another attempt. */
  void retryFailedSegments() {
    unpreparedSegments.addAll(failedSegments);
    failedSegments.clear();
  }

  /**
   * Frees the segments before {@code firstLiveSequence}, which a durable frame must have recorded.
   */
  void recycleSegments(long firstLiveSequence) {
    while (liveSegments.size() > 1 && liveSegments.getFirst().lastSequence < firstLiveSequence) {
      Segment segment = liveSegments.removeFirst();
      counters.increment("log.segments_recycled");
      if (segment.isPrepared && !segment.isExtended) {
        freeSegments.add(segment);
      } else {
        unpreparedSegments.add(segment);
        prepareSegments();
      }
    }
  }

  /**
   * Returns the size of the segments, except the current one, with frames from {@code sequence} on.
   */
  long getBytesFrom(long sequence) {
    long bytes = 0;
    for (Segment segment : liveSegments) {
      if (segment.lastSequence >= sequence && !segment.equals(liveSegments.getLast())) {
        bytes += Math.max(segment.usedBytes, segment.capacityBytes);
      }
    }
    return bytes;
  }

  /** Returns the used range of each live segment. */
  List<StoredFile> listLiveFiles() {
    return liveSegments.stream()
        .filter(segment -> segment.usedBytes > 0)
        .map(segment -> {
          int useCount = segment.useCount;
          return new StoredFile(
              segment.file,
              segment.usedBytes,
              () -> segment.useCount == useCount && liveSegments.contains(segment));
        })
        .toList();
  }

  /** Prepares one more segment, unless the files already total {@code workingBytes}. */
  void growAhead(long workingBytes) {
    long capacityBytes =
        Stream.concat(liveSegments.stream(), freeSegments.stream())
            .mapToLong(segment -> segment.capacityBytes)
            .sum();
    if (!isPreparing
        && !hasPreparationFailed
        && capacityBytes < Math.min(workingBytes, MAX_CAPACITY_PER_LIVE_BYTE * sumLiveBytes())
        && freeSegments.size() >= SPARE_SEGMENT_COUNT) {
      prepareNewSegment();
    }
  }

  void prepareSegments() {
    if (isPreparing) {
      return;
    }
    Segment recoveredSegment = unsyncedSegment;
    if (recoveredSegment != null) {
      isPreparing = true;
      disk.syncFile(
          recoveredSegment.file,
          failure -> {
            unsyncedSegment = failure == null ? null : recoveredSegment;
            finishPreparation(failure);
          });
    } else if (!unpreparedSegments.isEmpty()) {
      prepareExistingSegment(unpreparedSegments.removeFirst());
    } else if (freeSegments.size() < SPARE_SEGMENT_COUNT) {
      prepareNewSegment();
    }
  }

  private void prepareExistingSegment(Segment segment) {
    prepareSegment(
        segment,
        failure -> {
          if (failure != null) {
            failedSegments.add(segment);
          }
          finishPreparation(null);
        });
  }

  /** A failure leaves the number to the next attempt, since an absent number is a lost file. */
  private void prepareNewSegment() {
    while (foreignNumbers.contains(nextNumber)) {
      nextNumber++;
    }
    prepareSegment(
        new Segment(nextNumber, maxSegmentBytes),
        failure -> {
          if (failure == null) {
            nextNumber++;
          } else {
            retryFailedSegments();
          }
          finishPreparation(failure);
        });
  }

  private void prepareSegment(Segment segment, Disk.Completion completion) {
    isPreparing = true;
    Disk.Completion onPrepared =
        failure -> {
          segment.isPrepared = failure == null;
          if (segment.isPrepared) {
            freeSegments.add(segment);
          }
          completion.onComplete(failure);
        };
    if (segment.isExtended) {
      truncateSegment(
          segment,
          continueWith(
              () -> {
                segment.isExtended = false;
                writeZeros(segment, 0, onPrepared);
              },
              onPrepared));
    } else if (segment.isPrepared) {
      // A killed process may have left the zeros in the page cache only.
      disk.syncFile(segment.file, onPrepared);
    } else {
      writeZeros(segment, 0, onPrepared);
    }
  }

  /**
   * After a crash, {@link SegmentInventory} recognizes the file by its frame's header, or by its
   * size and a final zero. So the last two are made durable before the header is overwritten.
   */
  private void truncateSegment(Segment segment, Disk.Completion completion) {
    Disk.Completion onWritten =
        continueWith(() -> disk.syncFile(segment.file, completion), completion);
    disk.truncateFile(
        segment.file,
        segment.capacityBytes,
        continueWith(
            () -> disk.writeFile(segment.file, segment.capacityBytes - 1, new byte[1], onWritten),
            completion));
  }

  private void writeZeros(Segment segment, long offset, Disk.Completion completion) {
    int length = (int) Math.min(PREALLOCATION_STEP_BYTES, segment.capacityBytes - offset);
    if (length == 0) {
      completion.onComplete(null);
      return;
    }
    Disk.Completion onSynced =
        continueWith(() -> writeZeros(segment, offset + length, completion), completion);
    disk.writeFile(
        segment.file,
        offset,
        length == ZEROS.length ? ZEROS : new byte[length],
        continueWith(() -> disk.syncFile(segment.file, onSynced), completion));
  }

  private void finishPreparation(@Nullable IOException failure) {
    isPreparing = false;
    hasPreparationFailed = failure != null;
    if (failure == null) {
      prepareSegments();
    }
    onPreparation.onComplete(failure);
  }

  private static Disk.Completion continueWith(Runnable nextStep, Disk.Completion onFailure) {
    return failure -> {
      if (failure == null) {
        nextStep.run();
      } else {
        onFailure.onComplete(failure);
      }
    };
  }

  private long sumLiveBytes() {
    return liveSegments.stream().mapToLong(segment -> segment.usedBytes).sum();
  }
}

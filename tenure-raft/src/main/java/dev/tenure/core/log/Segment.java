package dev.tenure.core.log;

import org.jspecify.annotations.Nullable;

/** One reusable log file, and the frames that it currently holds. */
final class Segment {
  private static final String FILE_PREFIX = "log-";
  private static final int BLOCK_BYTES = 4096;

  /** Sizes double from here, so that a node that logs little also preallocates little. */
  private static final long FIRST_SEGMENT_BYTES = 128 << 10;

  final int number;
  final String file;
  final long capacityBytes;
  long firstSequence;
  long lastSequence;
  long usedBytes;
  int useCount;

  /** Whether the file is known to be readable, writable and at least as long as its capacity. */
  boolean isPrepared;

  /** Whether a frame may have extended the file beyond its capacity. */
  boolean isExtended;

  Segment(int number, int maxSegmentBytes) {
    this.number = number;
    file = FILE_PREFIX + number;
    capacityBytes =
        Math.min(maxSegmentBytes, FIRST_SEGMENT_BYTES << Math.min(number, Integer.SIZE));
  }

  /** Notes that the file may have {@code sizeBytes}. The padding of a write is no extension. */
  void recordFileSize(long sizeBytes) {
    isExtended |= Math.ceilDiv(sizeBytes, BLOCK_BYTES) > Math.ceilDiv(capacityBytes, BLOCK_BYTES);
  }

  /** Returns the segment stored in {@code file}, or null if that is not a segment's name. */
  static @Nullable Segment parseFileName(String file, int maxSegmentBytes) {
    return file.matches(FILE_PREFIX + "(0|[1-9][0-9]{0,8})")
        ? new Segment(Integer.parseInt(file.substring(FILE_PREFIX.length())), maxSegmentBytes)
        : null;
  }
}

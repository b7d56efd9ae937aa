package dev.tenure.core.log;

import org.jspecify.annotations.Nullable;

/** One reusable log file, and the frames that it currently holds. */
final class Segment {
  private static final String FILE_PREFIX = "log-";

  final int number;
  final String file;
  long lastSequence;
  long usedBytes;

  Segment(int number) {
    this.number = number;
    this.file = FILE_PREFIX + number;
  }

  /** Returns the segment stored in {@code file}, or null if that is not a segment's name. */
  static @Nullable Segment parseFileName(String file) {
    return file.matches(FILE_PREFIX + "(0|[1-9][0-9]{0,8})")
        ? new Segment(Integer.parseInt(file.substring(FILE_PREFIX.length())))
        : null;
  }
}

package dev.tenure.core.log;

import dev.tenure.core.environment.Disk;
import java.nio.ByteBuffer;

/** The identity of a {@link Frame}, which the boot marker and the {@link Witness} hold. */
record Marker(long sequence, int checksum, int logId) {
  /** Precedes the first frame of a log. */
  static final Marker NONE = new Marker(0, 0, Frame.FORMAT_1_LOG_ID);

  static Marker readFrom(Disk disk) {
    byte[] bytes = disk.readMarker();
    return bytes == null ? NONE : decode(bytes, 0);
  }

  static Marker decode(byte[] bytes, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(offset);
    return new Marker(buffer.getLong(), buffer.getInt(), buffer.getInt());
  }

  byte[] encode() {
    return ByteBuffer.allocate(Disk.MARKER_BYTES)
        .putLong(sequence)
        .putInt(checksum)
        .putInt(logId)
        .array();
  }

  /** Returns whether this frame is later in the same log. Format 1 does not identify its log. */
  boolean isAheadOf(Marker other) {
    return logId == other.logId && logId != Frame.FORMAT_1_LOG_ID && sequence > other.sequence;
  }
}

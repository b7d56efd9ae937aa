package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unit of writing, syncing and checksumming in the log: all records of one batch. A frame is
 * recovered whole or not at all. It names its predecessor's checksum, so a sequence number and a
 * checksum together identify the entire history up to that frame.
 *
 * @param firstLiveSequence the oldest frame that recovery needs, as of this frame
 * @param bytes the header followed by the records
 */
record Frame(
    long sequence, long firstLiveSequence, int previousChecksum, int checksum, byte[] bytes) {
  /** Checksum (4), length (4), version (1), sequence (8), first live (8), previous checksum (4). */
  static final int HEADER_BYTES = 29;

  private static final byte FORMAT_VERSION = 1;

  /**
   * Fills in the header of the frame in the first {@code length} bytes, and returns its checksum.
   */
  static int writeHeader(
      byte[] bytes, int length, long sequence, long firstLiveSequence, int previousChecksum) {
    ByteBuffer header = ByteBuffer.wrap(bytes).position(Integer.BYTES);
    header
        .putInt(length)
        .put(FORMAT_VERSION)
        .putLong(sequence)
        .putLong(firstLiveSequence)
        .putInt(previousChecksum);
    return Checksums.writeChecksum(bytes, length);
  }

  /**
   * Returns the unverified length, header included, of the frame that starts with {@code header}.
   */
  static int readLength(byte[] header) {
    return ByteBuffer.wrap(header).getInt(Integer.BYTES);
  }

  /**
   * Returns the frame in {@code bytes}, or null if its checksum is wrong.
   *
   * @throws IOException if the frame is intact but has an unknown format version
   */
  static @Nullable Frame parse(byte[] bytes) throws IOException {
    if (!Checksums.hasValidChecksum(bytes, bytes.length)) {
      return null;
    }
    ByteReader header = new ByteReader(bytes);
    int checksum = header.readInt();
    header.skipBytes(Integer.BYTES);
    int version = header.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "the log has format version "
              + version
              + ", but this release reads version "
              + FORMAT_VERSION);
    }
    return new Frame(header.readLong(), header.readLong(), header.readInt(), checksum, bytes);
  }

  /** Returns the boot marker that identifies a frame. */
  static byte[] encodeMarker(long sequence, int checksum) {
    return ByteBuffer.allocate(Disk.MARKER_BYTES)
        .putLong(sequence)
        .putInt(checksum)
        .putInt(FORMAT_VERSION)
        .array();
  }

  boolean isSuccessorOf(Frame previous) {
    return sequence == previous.sequence + 1 && previousChecksum == previous.checksum;
  }

  ByteReader openRecords() {
    return new ByteReader(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
  }
}

package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The unit of writing, syncing and checksumming in the log: all records of one batch. A frame is
 * recovered whole or not at all. It names its predecessor's checksum, so a sequence number and a
 * checksum together identify the entire history up to that frame.
 *
 * @param firstLiveSequence the oldest frame that recovery needs, as of this frame
 * @param logId a random number that all frames of one data directory share
 * @param fileContents the contents of the file, in which the records are the range from {@code
 *     recordsOffset} to {@code endOffset}
 */
record Frame(
    long sequence,
    long firstLiveSequence,
    int previousChecksum,
    int checksum,
    int logId,
    byte[] fileContents,
    int recordsOffset,
    int endOffset) {
  /** The block prefix (9), sequence (8), first live (8), previous checksum (4), log id (4). */
  static final int HEADER_BYTES = 33;

  static final byte FORMAT_VERSION = 2;

  /** The log id of every frame of format 1, whose header has none. */
  static final int FORMAT_1_LOG_ID = 1;

  /** Fills in the header of the frame in the first {@code length} bytes; returns its checksum. */
  static int writeHeader(
      byte[] bytes,
      int length,
      long sequence,
      long firstLiveSequence,
      int previousChecksum,
      int logId) {
    ByteBuffer header = ByteBuffer.wrap(bytes).position(Integer.BYTES);
    header
        .putInt(length)
        .put(FORMAT_VERSION)
        .putLong(sequence)
        .putLong(firstLiveSequence)
        .putInt(previousChecksum)
        .putInt(logId);
    return Checksums.writeChecksum(bytes, length);
  }

  /**
   * Returns the frame at {@code offset}, whose checksum the caller must verify, or null if the
   * bytes there are no plausible header of a known version.
   */
  static @Nullable Frame parseHeader(byte[] bytes, int offset) {
    byte version = Checksums.readVersion(bytes, offset);
    if (version != 1 && version != FORMAT_VERSION) {
      return null;
    }
    int headerBytes = version == 1 ? HEADER_BYTES - Integer.BYTES : HEADER_BYTES;
    int length = Checksums.readLength(bytes, offset);
    if (length < headerBytes || length > bytes.length - offset) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes).position(offset + Checksums.PREFIX_BYTES);
    return new Frame(
        header.getLong(),
        header.getLong(),
        header.getInt(),
        header.getInt(offset),
        version == 1 ? FORMAT_1_LOG_ID : header.getInt(),
        bytes,
        offset + headerBytes,
        offset + length);
  }

  /**
   * Returns the unverified identity in the header at {@code offset}, whose frame may be torn, or
   * {@link Marker#NONE} if there is no header of the current format.
   */
  static Marker parseMarker(byte[] bytes, int offset) {
    if (bytes.length - offset < HEADER_BYTES
        || Checksums.readVersion(bytes, offset) != FORMAT_VERSION) {
      return Marker.NONE;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return new Marker(
        header.getLong(offset + Checksums.PREFIX_BYTES),
        header.getInt(offset),
        header.getInt(offset + HEADER_BYTES - Integer.BYTES));
  }

  Marker getMarker() {
    return new Marker(sequence, checksum, logId);
  }

  ByteReader openRecords() {
    return new ByteReader(fileContents, recordsOffset, endOffset - recordsOffset);
  }
}

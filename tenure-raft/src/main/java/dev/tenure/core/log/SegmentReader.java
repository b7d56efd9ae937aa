package dev.tenure.core.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the intact frames of one segment. After an invalid frame it searches for a later one, which
 * exists only if the invalid frame is damaged: nothing is written after a torn one. What is left
 * from the file's previous use has lower sequence numbers, and is ignored.
 *
 * <p>A stored value may resemble the header of a large frame at every offset. So after the first
 * wrong checksum, the search uses a {@link ChecksumIndex}, which keeps its time linear.
 */
final class SegmentReader {
  private SegmentReader() {}

  /**
   * Returns the frames in {@code bytes}, in ascending order of their sequence numbers.
   *
   * @throws IOException if the segment starts with an intact frame of an unknown format version
   */
  static List<Frame> readFrames(String file, byte[] bytes) throws IOException {
    requireKnownVersion(file, bytes);
    List<Frame> frames = new ArrayList<>();
    ChecksumIndex index = null;
    int offset = 0;
    while (offset <= bytes.length - Checksums.PREFIX_BYTES) {
      Frame frame = Frame.parseHeader(bytes, offset);
      if (frame == null || !isPlausible(frame, frames)) {
        offset++;
      } else if (index == null
          ? Checksums.hasValidChecksum(bytes, offset, frame.endOffset() - offset)
          : index.hasValidChecksum(offset, frame.endOffset() - offset)) {
        frames.add(frame);
        offset = frame.endOffset();
      } else {
        index = index == null ? new ChecksumIndex(bytes) : index;
        offset++;
      }
    }
    return frames;
  }

  /** Clients do not know the log id, so a frame inside a stored value is never accepted. */
  private static boolean isPlausible(Frame frame, List<Frame> earlierFrames) {
    if (earlierFrames.isEmpty()) {
      return frame.firstLiveSequence() > 0 && frame.firstLiveSequence() <= frame.sequence();
    }
    Frame previous = earlierFrames.getLast();
    return frame.logId() == previous.logId() && frame.sequence() > previous.sequence();
  }

  private static void requireKnownVersion(String file, byte[] bytes) throws IOException {
    int length = bytes.length < Checksums.PREFIX_BYTES ? 0 : Checksums.readLength(bytes, 0);
    if (length >= Checksums.PREFIX_BYTES
        && length <= bytes.length
        && Checksums.readVersion(bytes, 0) > Frame.FORMAT_VERSION
        && Checksums.hasValidChecksum(bytes, 0, length)) {
      throw new IOException(
          "%s has format version %d, but this release reads versions 1 to %d"
              .formatted(file, Checksums.readVersion(bytes, 0), Frame.FORMAT_VERSION));
    }
  }
}

package dev.tenure.core.log;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one segment's frames at startup. It stops at the first that is damaged or does not continue
 * the chain, which is also how it ignores what is left from the file's previous use.
 */
final class SegmentReader {
  private static final int BUFFER_BYTES = 64 << 10;

  private final Disk disk;
  private final String file;
  private byte[] buffer = new byte[0];
  private long bufferOffset;
  private long offset;
  private @Nullable Frame previous;

  SegmentReader(Disk disk, Segment segment) {
    this.disk = disk;
    this.file = segment.file;
  }

  /** Returns the next frame, or null after the last. */
  @Nullable Frame readFrame() throws IOException {
    byte[] header = peekBytes(Frame.HEADER_BYTES);
    int length = header == null ? 0 : Frame.readLength(header);
    byte[] bytes = length < Frame.HEADER_BYTES ? null : peekBytes(length);
    Frame frame = bytes == null ? null : Frame.parse(bytes);
    if (frame == null || (previous != null && !frame.isSuccessorOf(previous))) {
      return null;
    }
    offset += length;
    previous = frame;
    return frame;
  }

  private byte @Nullable [] peekBytes(int length) throws IOException {
    if (offset + length > bufferOffset + buffer.length) {
      // A damaged length must not allocate more than the size of the file.
      if (disk.readBlocking(file, offset + length - 1, 1).length == 0) {
        return null;
      }
      buffer = disk.readBlocking(file, offset, Math.max(length, BUFFER_BYTES));
      bufferOffset = offset;
    }
    int start = (int) (offset - bufferOffset);
    return Arrays.copyOfRange(buffer, start, start + length);
  }
}

package dev.tenure.transport;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Channel;

/**
 * A reused buffer for the frames to or from one peer. It keeps more capacity once it has held a
 * replication frame: those are steadily large under load, and a loop has few such peers.
 */
final class FrameBuffer {
  private static final int MAX_RETAINED_BYTES = 32 << 10;
  private static final int MAX_RETAINED_REPLICATION_BYTES = 256 << 10;

  private ByteWriter writer = new ByteWriter();
  private int maxRetainedBytes = MAX_RETAINED_BYTES;

  /** Returns the writer, which is valid until the buffer is cleared, detached or enlarged. */
  ByteWriter getWriter() {
    return writer;
  }

  int getSize() {
    return writer.getSize();
  }

  /**
   * Makes room for {@code size} of a frame's {@code finalSize} bytes. The capacity quadruples, and
   * ends at {@code finalSize}, so a large frame leaves little garbage.
   */
  void ensureCapacity(int size, int finalSize) {
    if (size > writer.getBuffer().length) {
      int capacity = finalSize;
      while (capacity / 4 >= size) {
        capacity /= 4;
      }
      writer = new ByteWriter(capacity).writeRaw(writer.getBuffer(), 0, writer.getSize());
    }
  }

  void recordFrameType(int type) {
    if (type == Channel.REPLICATION.ordinal()) {
      maxRetainedBytes = MAX_RETAINED_REPLICATION_BYTES;
    }
  }

  /** Returns the backing array, and continues with a copy of its first {@code keptSize} bytes. */
  byte[] detachBytes(int keptSize) {
    byte[] bytes = writer.getBuffer();
    writer = new ByteWriter(keptSize).writeRaw(bytes, 0, keptSize);
    return bytes;
  }

  void clear() {
    if (writer.getBuffer().length > maxRetainedBytes) {
      writer = new ByteWriter();
    } else {
      writer.truncate(0);
    }
  }
}

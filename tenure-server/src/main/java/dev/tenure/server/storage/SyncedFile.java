package dev.tenure.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** An open file whose writes are durable when they return. */
interface SyncedFile extends Closeable {
  /** Writes some of the remaining bytes of {@code buffer}, and advances its position past them. */
  void writeBytes(ByteBuffer buffer, long offset) throws IOException;

  /** {@code channel} must have been opened with {@code DSYNC}. */
  static SyncedFile wrapChannel(FileChannel channel) {
    return new SyncedFile() {
      @Override
      public void writeBytes(ByteBuffer buffer, long offset) throws IOException {
        channel.write(buffer, offset);
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }
}

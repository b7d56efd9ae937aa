package dev.tenure.server.storage;

import static dev.tenure.server.storage.DirectIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reads what the device holds, and no more than was asked for. A read through the page cache would
 * hide damage, and its read-ahead of megabytes would delay the log syncs behind it.
 */
final class UncachedReader {
  private static final int BUFFER_BYTES = 132 << 10;

  private final DirectIo directIo = new DirectIo();
  private final ByteBuffer buffer = DirectIo.allocateBuffer(BUFFER_BYTES);

  /** Returns the number of bytes read, which is below {@code length} at the end of the file. */
  int readRange(Path file, long offset, byte[] data, int length) throws IOException {
    try (FileChannel channel = directIo.openFile(file, READ)) {
      int position = 0;
      while (position < length) {
        int skippedBytes = (int) ((offset + position) % BLOCK_BYTES);
        int blockCount = Math.ceilDiv(skippedBytes + length - position, BLOCK_BYTES);
        buffer.clear().limit(Math.min(blockCount * BLOCK_BYTES, BUFFER_BYTES));
        int readBytes = channel.read(buffer, offset + position - skippedBytes);
        int count = Math.min(readBytes - skippedBytes, length - position);
        if (count <= 0) {
          break;
        }
        buffer.get(skippedBytes, data, position, count);
        position += count;
      }
      return position;
    }
  }
}

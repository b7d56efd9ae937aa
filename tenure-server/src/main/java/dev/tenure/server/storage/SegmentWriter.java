package dev.tenure.server.storage;

import static dev.tenure.server.storage.DirectIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Appends durably to one log segment at a time, past the page cache where the file system can.
 *
 * <p>Direct I/O writes whole blocks. So each write repeats the previous one's partial block from
 * memory, and pads its own with zeros.
 */
final class SegmentWriter implements Closeable {
  private static final int BUFFER_BYTES = 512 << 10;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  private final DirectIo directIo = new DirectIo();
  private final @Nullable LinuxAio aio;

  /** Holds the segment's bytes from {@link #blockOffset} on. */
  private final ByteBuffer buffer = DirectIo.allocateBuffer(BUFFER_BYTES);

  private @Nullable SyncedFile openSegment;
  private @Nullable Path openPath;
  private long blockOffset;

  /** Takes ownership of {@code aio}. If it is null, each write is a blocking system call. */
  SegmentWriter(@Nullable LinuxAio aio) {
    this.aio = aio;
  }

  /** See {@link dev.tenure.core.environment.Disk#writeAndSync}. */
  void writeAndSync(Path file, long offset, byte[] data, int length) throws IOException {
    if (offset == 0) {
      // The file may have been recreated since its last use.
      closeSegment();
      openSegment = openFile(file);
      openPath = file;
      blockOffset = 0;
      buffer.clear();
    }
    SyncedFile segment = openSegment;
    if (segment == null || !file.equals(openPath) || offset != blockOffset + buffer.position()) {
      throw new IOException("offset " + offset + " is not the end of the previous write");
    }
    try {
      for (int position = 0; position < length; ) {
        int count = Math.min(length - position, buffer.remaining());
        buffer.put(data, position, count);
        position += count;
        writeBlocks(segment);
      }
    } catch (IOException e) {
      closeSegment();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    closeSegment();
    if (aio != null) {
      aio.close();
    }
  }

  private void closeSegment() throws IOException {
    SyncedFile segment = openSegment;
    openSegment = null;
    if (segment != null) {
      segment.close();
    }
  }

  private SyncedFile openFile(Path file) throws IOException {
    FileChannel channel = directIo.openFile(file, WRITE, DSYNC);
    if (aio == null || !directIo.isSupported()) {
      return SyncedFile.wrapChannel(channel);
    }
    channel.close();
    return aio.openFile(file);
  }

  private void writeBlocks(SyncedFile segment) throws IOException {
    int end = buffer.position();
    buffer.put(ZEROS, 0, -end & (BLOCK_BYTES - 1)).flip();
    while (buffer.hasRemaining()) {
      segment.writeBytes(buffer, blockOffset + buffer.position());
    }
    int completeBytes = end & -BLOCK_BYTES;
    blockOffset += completeBytes;
    buffer.limit(end).position(completeBytes).compact();
  }
}

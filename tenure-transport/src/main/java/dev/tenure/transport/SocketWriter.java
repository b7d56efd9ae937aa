package dev.tenure.transport;

import dev.tenure.core.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the bytes of one connection in order. Netty's pipeline queues what the kernel does not
 * accept at once, and encrypts. A write that needs neither goes straight to the descriptor.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the socket.
final class SocketWriter {
  private static final int MAX_UNCONGESTED_WRITES = 8;

  private final SocketChannel socket;
  private final ByteBuffer transferBuffer;
  private @Nullable FileDescriptor descriptor;
  private int queuedWriteCount;

  /** {@code transferBuffer} is direct, and is shared by the connections of a loop. */
  SocketWriter(SocketChannel socket, ByteBuffer transferBuffer) {
    this.socket = socket;
    this.transferBuffer = transferBuffer;
  }

  /** Declares that no handler of the pipeline changes or adds output from now on. */
  void allowDirectWrites() {
    if (socket instanceof UnixChannel unixSocket) {
      descriptor = unixSocket.fd();
    }
  }

  /**
   * Writes {@code bytes}, and calls {@code onCompletion} with their size once the kernel has
   * accepted all or the write has failed. That may happen before this method returns.
   */
  void writeBytes(ByteWriter bytes, IntConsumer onCompletion) {
    int size = bytes.getSize();
    int offset = writeDirectly(bytes);
    if (offset == size) {
      onCompletion.accept(size);
      return;
    }
    ByteBuf rest = socket.alloc().directBuffer(size - offset);
    rest.writeBytes(bytes.getBuffer(), offset, size - offset);
    queuedWriteCount++;
    socket
        .writeAndFlush(rest)
        .addListener(unused -> {
          queuedWriteCount--;
          onCompletion.accept(size);
        });
  }

  /** Returns whether so many writes are queued that one more would tell the other end nothing. */
  boolean isCongested() {
    return queuedWriteCount >= MAX_UNCONGESTED_WRITES;
  }

  /** Returns how many bytes need not be queued. */
  private int writeDirectly(ByteWriter bytes) {
    int size = bytes.getSize();
    // The number of a closed descriptor may belong to another file.
    if (descriptor == null
        || !descriptor.isOpen()
        || queuedWriteCount > 0
        || size > transferBuffer.capacity()) {
      return 0;
    }
    try {
      return descriptor.write(transferBuffer.put(0, bytes.getBuffer(), 0, size), 0, size);
    } catch (IOException unused) {
      socket.close();
      return size;
    }
  }
}

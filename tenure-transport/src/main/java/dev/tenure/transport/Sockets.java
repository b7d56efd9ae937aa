package dev.tenure.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;

/** Creates and configures sockets: epoll on Linux, and the JDK's selector on other systems. */
final class Sockets {
  /** Short, because a new attempt is faster than TCP's exponential retransmission of SYN. */
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  /**
   * Closes a connection whose data stays unacknowledged. Otherwise retransmission backoff would
   * keep it silent for up to two minutes after a partition has healed.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MS = 3_000;

  /**
   * The same for a client's end. The timeout also expires while the other end's window is zero, and
   * a node may leave a large request unread until it has memory for it. {@link SilenceDetector}
   * closes a dead connection sooner.
   */
  private static final int CLIENT_UNACKNOWLEDGED_TIMEOUT_MS =
      (int) Duration.ofNanos(Session.LARGE_FRAME_TIMEOUT_NS).toMillis() + UNACKNOWLEDGED_TIMEOUT_MS;

  private static final int KEEPALIVE_IDLE_SECONDS = 300;
  private static final int READ_BYTES = 32 << 10;
  private static final int MAX_UNSENT_BYTES = 32 << 10;

  /**
   * A request's timeout starts when the node reads it, and a client sheds only requests that the
   * kernel has not accepted. Linux would grow the two buffers to 4 and 32 MiB, which a busy node
   * takes seconds to read, so that its answers would come after the client's timeout.
   */
  private static final int REQUEST_BUFFER_BYTES = 512 << 10;

  /** One arena with 1 MiB chunks of 8 KiB pages keeps an idle process small. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8 << 10, 7, 16, 4, false);

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static ServerSocketChannel createServerSocket() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static SocketChannel createSocket() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /**
   * Returns the kernel's estimate of the round trip, or 0 if it is not available. That of a new
   * socket is the time of TCP's handshake, which excludes the other process's delays.
   */
  static long readRoundTripNs(SocketChannel socket) {
    return socket instanceof EpollSocketChannel epollSocket && epollSocket.isOpen()
        ? 1_000 * epollSocket.tcpInfo().rtt()
        : 0;
  }

  /** Keeps output in the process, where a small frame can still overtake fragments or segments. */
  static void limitUnsentBytes(SocketChannel socket) {
    if (socket instanceof EpollSocketChannel epollSocket) {
      epollSocket.config().setTcpNotSentLowAt(MAX_UNSENT_BYTES);
    }
  }

  /**
   * Bounds the size and the wait of the requests in the kernel, at one end of a client's
   * connection.
   */
  static void limitRequestBuffer(SocketChannel socket, boolean isClientEnd) {
    if (isClientEnd) {
      socket.config().setSendBufferSize(REQUEST_BUFFER_BYTES);
      if (socket instanceof EpollSocketChannel epollSocket) {
        epollSocket.config().setTcpUserTimeout(CLIENT_UNACKNOWLEDGED_TIMEOUT_MS);
      }
    } else {
      socket.config().setReceiveBufferSize(REQUEST_BUFFER_BYTES);
    }
  }

  static void configureSocket(SocketChannel socket) {
    socket
        .config()
        .setTcpNoDelay(true)
        .setKeepAlive(true)
        .setConnectTimeoutMillis(CONNECT_TIMEOUT_MS)
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(32));
    if (socket instanceof EpollSocketChannel epollSocket) {
      epollSocket
          .config()
          .setTcpUserTimeout(UNACKNOWLEDGED_TIMEOUT_MS)
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS);
    }
  }
}

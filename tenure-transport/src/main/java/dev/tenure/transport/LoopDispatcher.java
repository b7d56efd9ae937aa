package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;

/**
 * Hands an accepted socket to the loop that it is for, which does all its I/O from then on.
 *
 * <p>The initiator names that loop in one byte, ahead of TLS and of the {@link Handshake}, which
 * authenticates the choice. It omits the byte for loop 0. Neither a TLS record nor a frame starts
 * with such a byte.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the socket.
final class LoopDispatcher extends ChannelInboundHandlerAdapter {
  private static final int PREAMBLE_BASE = 0x80;

  private final TcpNetwork acceptor;
  private final SocketChannel socket;
  private final Scheduler.Cancellable timer;

  LoopDispatcher(TcpNetwork acceptor, SocketChannel socket) {
    this.acceptor = acceptor;
    this.socket = socket;
    timer = acceptor.getLoop().schedule(Connection.HANDSHAKE_TIMEOUT_NS, socket::close);
    acceptor.getConnector().addUnauthenticated(socket);
  }

  /** Returns the initiator's handler, which precedes all others and writes the first byte. */
  static ChannelInboundHandlerAdapter createPreambleWriter(int loopIndex) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        context.write(Unpooled.wrappedBuffer(new byte[] {(byte) (PREAMBLE_BASE + loopIndex)}));
        context.fireChannelActive();
        context.pipeline().remove(this);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    int loopIndex = input.getUnsignedByte(input.readerIndex()) - PREAMBLE_BASE;
    TcpNetwork destination = null;
    if (loopIndex > 0 && loopIndex < Address.MAX_LOOP_COUNT) {
      input.skipBytes(1);
      destination = acceptor.getMesh().findNetwork(loopIndex);
    }
    context.pipeline().remove(this);
    if (destination == null) {
      // The handshake reports a loop that does not exist.
      acceptor.getConnector().adoptSocket(socket, input);
    } else {
      moveSocket(destination, input);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    socket.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timer.cancel();
    acceptor.getConnector().removeUnauthenticated(socket);
  }

  private void moveSocket(TcpNetwork destination, ByteBuf input) {
    ByteBuf copy = Unpooled.copiedBuffer(input);
    input.release();
    socket.config().setAutoRead(false);
    socket
        .deregister()
        .addListener(unused ->
            destination
                .getLoop()
                .getNettyLoop()
                .register(socket)
                .addListener(unused2 -> {
                  if (socket.isRegistered()) {
                    socket.config().setAutoRead(true);
                    destination.getConnector().adoptSocket(socket, copy);
                  }
                }));
  }
}

package dev.tenure.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;

/**
 * Closes a connection in two stages (RFC 9112, section 9.6). Closing a socket that has unread
 * input, or receives more, resets it and discards the part of the response that is still unsent.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The caller's timeout covers a failed shutdown.
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private LingeringClose() {}

  /** Ends the output of {@code channel}, and discards its input until the client closes it. */
  static void closeChannel(Channel channel) {
    if (!(channel instanceof DuplexChannel socket) || socket.isInputShutdown()) {
      channel.close();
      return;
    }
    channel.pipeline().addFirst(new LingeringClose());
    channel.config().setAutoRead(true);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      socket.shutdownOutput();
    } else {
      tls.closeOutbound().addListener(_ -> socket.shutdownOutput());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      context.close();
    }
  }
}

package dev.tenure.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Date;

/**
 * Writes one response to a channel.
 *
 * @param onEventsSent runs on the channel's thread whenever the socket has taken server-sent events
 */
record ResponseWriter(
    Channel channel, boolean isKeptAlive, boolean omitsBody, Runnable onEventsSent) {
  private static final int CHUNK_BYTES = 16 << 10;

  /** Starts to write {@code response}. Only a stream and events block. */
  ChannelFuture writeResponse(RouteResponse response) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status().getCode());
    return switch (response.body()) {
      case RouteResponse.Document(byte[] bytes) ->
          writeContent(status, response, Unpooled.wrappedBuffer(bytes));
      case RouteResponse.Chunks(byte[][] chunks) ->
          writeContent(status, response, Unpooled.wrappedBuffer(chunks));
      case RouteResponse.Stream stream -> {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        var _ = channel.write(addHeaders(head, response, stream.length()));
        yield writeStream(response, () -> {});
      }
      case RouteResponse.Events events -> {
        try (events) {
          HttpResponse head =
              addHeaders(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status), response, 0);
          HttpUtil.setTransferEncodingChunked(head, true);
          // Tells nginx not to buffer.
          head.headers().set("X-Accel-Buffering", "no");
          var _ = channel.write(head);
          yield writeStream(response, () -> channel.eventLoop().execute(onEventsSent));
        }
      }
    };
  }

  private ChannelFuture writeContent(
      HttpResponseStatus status, RouteResponse response, ByteBuf content) {
    HttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, omitsBody ? Unpooled.EMPTY_BUFFER : content);
    return channel.writeAndFlush(addHeaders(message, response, content.readableBytes()));
  }

  private ChannelFuture writeStream(RouteResponse response, Runnable onChunkSent) {
    try (OutputStream output =
        new BufferedOutputStream(new ChunkOutput(channel, onChunkSent), CHUNK_BYTES)) {
      response.writeBodyTo(output);
    } catch (IOException e) {
      return channel.newFailedFuture(e);
    }
    return channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
  }

  private HttpResponse addHeaders(HttpResponse message, RouteResponse response, long length) {
    message
        .headers()
        .set("Date", DateFormatter.format(Date.from(Instant.now())))
        .set("Content-Type", response.contentType())
        .set("Content-Length", length)
        .set("Connection", isKeptAlive ? "keep-alive" : "close")
        .set("Cache-Control", "no-store")
        .set("X-Content-Type-Options", "nosniff")
        .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response.headers().forEach(message.headers()::set);
    return message;
  }

  /** Blocks until the socket has taken each chunk, so a slow reader holds only one. */
  private static final class ChunkOutput extends OutputStream {
    private final Channel channel;
    private final Runnable onChunkSent;

    ChunkOutput(Channel channel, Runnable onChunkSent) {
      this.channel = channel;
      this.onChunkSent = onChunkSent;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      ChannelFuture write =
          channel.writeAndFlush(
              new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length)));
      if (!write.awaitUninterruptibly().isSuccess()) {
        throw new IOException("the connection has ended", write.cause());
      }
      onChunkSent.run();
    }
  }
}

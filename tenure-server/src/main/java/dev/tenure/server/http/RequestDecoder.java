package dev.tenure.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundInvoker;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Objects;

/**
 * Decodes one request at a time. While it is paused, a pipelined request stays undecoded, and the
 * socket is not read beyond the buffer in which that request starts.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** An id of 1,024 characters takes up to 9 KiB once it is percent-encoded. */
  static final int MAX_LINE_BYTES = 12 << 10;

  static final int MAX_HEADER_BYTES = 16 << 10;

  /** A parsed header takes over a hundred bytes, however short it is. */
  static final int MAX_HEADER_COUNT = 100;

  private static final class BoundedHeaders extends DefaultHttpHeaders {
    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (size() >= MAX_HEADER_COUNT) {
        throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " headers");
      }
      return super.add(name, value);
    }
  }

  private static final HttpHeadersFactory HEADERS_FACTORY =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new BoundedHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return newHeaders();
        }
      };

  private boolean isPaused;

  RequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(HEADERS_FACTORY)
            .setTrailersFactory(HEADERS_FACTORY));
  }

  void pauseDecoding() {
    isPaused = true;
  }

  /** Must not be called while the decoder is delivering a message. */
  void resumeDecoding(ChannelPipeline pipeline) {
    isPaused = false;
    if (!pipeline.channel().config().isAutoRead()) {
      pipeline.channel().config().setAutoRead(true);
      // An empty buffer makes this decoder go on with its input, but TLS would not pass it on.
      ChannelInboundInvoker source =
          Objects.requireNonNullElse(pipeline.context(SslHandler.class), pipeline);
      source.fireChannelRead(Unpooled.EMPTY_BUFFER);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isPaused) {
      context.channel().config().setAutoRead(false);
    } else {
      super.decode(context, input, output);
    }
  }

  /** A request that the end of its connection cuts short is never completed. */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> output) {}

  /** The superclass would read on whenever a read has produced no message. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!isPaused) {
      super.channelReadComplete(context);
    }
  }
}

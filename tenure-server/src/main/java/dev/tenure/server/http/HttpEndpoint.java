package dev.tenure.server.http;

import dev.tenure.core.environment.Address;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.TcpNetwork;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * A node's HTTP server. It uses TLS whenever the node's own port does.
 *
 * <p>One thread, which is not the node's event loop, reads and writes all connections. A request
 * runs on a virtual thread once its last byte has arrived, so a handler may block, and must go
 * through the event loop for any state of the node. {@link HttpCapacity} bounds what requests hold.
 */
public final class HttpEndpoint implements AutoCloseable {
  /** The time for a load balancer to see that the node is stopping. */
  private static final Duration NOTICE_PERIOD = Duration.ofSeconds(1);

  /** The deadline of a request. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** Netty accepts up to this many connections in each pass over the sockets. */
  private static final int ACCEPTS_PER_PASS = 16;

  /** The connections that queued during a pause are all accepted before its recovery ends. */
  private static final int BACKLOG = ACCEPTS_PER_PASS * (PauseDetector.RECOVERY_TICK_COUNT - 16);

  private static final int READ_BYTES = 16 << 10;

  /** The kernel's buffers count towards a container's memory, and would grow to several MiB. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 10;

  /**
   * Answers one request, or throws {@link HttpException}. An {@link IllegalArgumentException} gives
   * status 400.
   */
  @FunctionalInterface
  public interface Handler {
    RouteResponse handleRequest(RouteRequest request) throws IOException;
  }

  private final Credentials credentials;
  private final RouteTable routes;
  private final HttpCapacity capacity = new HttpCapacity();
  private final EventLoopGroup thread;
  private final PauseDetector pauses;
  private final Channel listener;

  /** Binds {@code address}. Requests are served after {@link #start}. */
  public HttpEndpoint(Address address, Credentials credentials) throws IOException {
    InetSocketAddress listenAddress = TcpNetwork.resolveListenAddress(address, credentials);
    this.credentials = credentials;
    this.routes = new RouteTable(credentials);
    this.thread =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("tenure-http", true), NioIoHandler.newFactory());
    this.pauses = new PauseDetector(thread.next());
    pauses.start();
    ChannelFuture binding = createBootstrap().bind(listenAddress).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    listener = binding.channel();
  }

  /** Adds a route. A segment of {@code pathTemplate} in braces matches any text. */
  public void addRoute(String method, String pathTemplate, Access access, Handler handler) {
    routes.addRoute(method, pathTemplate, access, handler);
  }

  /**
   * Adds a route that needs no credential and no capacity, so it must reveal nothing but whether
   * the node serves. {@code responder} runs on the endpoint's thread, and must not block.
   */
  public void addPublicRoute(String path, Supplier<CompletableFuture<RouteResponse>> responder) {
    routes.addPublicRoute(path, responder);
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public void start() {
    listener.config().setAutoRead(true);
  }

  /** Returns whether {@link #drainRequests} was called. */
  public boolean isStopping() {
    return capacity.isStopping();
  }

  /**
   * Stops serving without losing an answer. During {@code preparation}, and for at least the notice
   * period, requests still run, and each response closes its connection. Then none starts, and this
   * waits for the responses of the others.
   */
  public void drainRequests(Runnable preparation) {
    long noticeEndNs = System.nanoTime() + NOTICE_PERIOD.toNanos();
    capacity.beginShutdown();
    preparation.run();
    try {
      TimeUnit.NANOSECONDS.sleep(noticeEndNs - System.nanoTime());
      capacity.drainRequests(DRAIN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private ServerBootstrap createBootstrap() {
    return new ServerBootstrap()
        .group(thread)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.AUTO_READ, false)
        .option(ChannelOption.SO_BACKLOG, BACKLOG)
        .option(
            ChannelOption.RECVBUF_ALLOCATOR,
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_PASS))
        .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        .childOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                addHandlers(channel);
              }
            });
  }

  private void addHandlers(Channel channel) {
    SSLContext tls = credentials.getServerTlsContext();
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    RequestDecoder decoder = new RequestDecoder();
    channel
        .pipeline()
        .addLast(
            decoder,
            new HttpResponseEncoder(),
            new HttpConnection(channel, decoder, routes, capacity, pauses));
  }
}

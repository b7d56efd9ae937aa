package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens and accepts the sockets of a {@link ConnectionPool}, and gives each a {@link Connection}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its receiver.
final class Connector {
  /** Above this, the oldest is closed, so that idle sockets cannot use up the file descriptors. */
  static final int MAX_UNAUTHENTICATED_CONNECTIONS = ConnectionLimit.computeLimit();

  /**
   * Computes the signatures and keys of TLS handshakes, which take milliseconds each and would
   * delay every open connection. Its one thread ends when it is idle.
   */
  private static final Executor TLS_HANDSHAKE_EXECUTOR =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 0,
          /* maximumPoolSize= */ 1,
          /* keepAliveTime= */ 10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("tenure-tls").daemon().factory());

  private final ConnectionPool pool;
  private final SequencedSet<SocketChannel> unauthenticatedSockets = new LinkedHashSet<>();
  private final Set<Connection> connections = new HashSet<>();
  private final Map<Address, InetAddress> reportedIpAddresses = new HashMap<>();

  /**
   * The nodes whose next attempt goes to their reported IP address, instead of the resolved one.
   */
  private final Set<Address> nodesAtReportedAddress = new HashSet<>();

  Connector(ConnectionPool pool) {
    this.pool = pool;
  }

  /** Binds {@code address} and waits for the result, so it must be called off the loop. */
  void listen(InetSocketAddress address) {
    ChannelFactory<ServerSocketChannel> factory = Sockets::createServerSocket;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(pool.getLoop().getNettyLoop())
            .channelFactory(factory)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    acceptSocket(socket);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  /**
   * Connects to {@code process}. Runs {@code onClose} when the attempt fails or the socket closes.
   */
  void connect(RemoteProcess process, Runnable onClose) {
    chooseSocketAddress(
        process.getAddress(), address -> connectResolved(process, address, onClose));
  }

  /** Opens and closes a socket to {@code node}, and tells {@code callback} whether it connected. */
  void probeListener(Address node, Consumer<Boolean> callback) {
    ChannelHandler handler =
        new ChannelInitializer<SocketChannel>() {
          @Override
          protected void initChannel(SocketChannel socket) {
            Sockets.configureSocket(socket);
          }
        };
    chooseSocketAddress(
        node,
        address -> {
          ChannelFuture attempt = openSocket(address, handler);
          attempt.addListener(unused -> {
            pool.getLoop().execute(() -> callback.accept(attempt.isSuccess()));
            if (attempt.isSuccess()) {
              attempt.channel().close();
            }
          });
        });
  }

  private void chooseSocketAddress(Address address, Consumer<InetSocketAddress> callback) {
    if (NetUtil.isValidIpV4Address(address.host())) {
      callback.accept(resolveAddress(address));
      return;
    }
    InetAddress reported = reportedIpAddresses.get(address);
    if (reported != null && nodesAtReportedAddress.remove(address)) {
      callback.accept(new InetSocketAddress(reported, address.port()));
      return;
    }
    // The JVM caches a name for 30 s, in which a restarted node may lead at another IP address.
    // Attempts alternate, since the reported address may be stale or unreachable too.
    nodesAtReportedAddress.add(address);
    // A name lookup may block for seconds.
    Thread.startVirtualThread(() -> {
      InetSocketAddress resolved = resolveAddress(address);
      pool.getLoop().execute(() -> callback.accept(resolved));
    });
  }

  void setReportedIpAddresses(List<Member> members) {
    reportedIpAddresses.clear();
    for (Member member : members) {
      if (!member.ipAddress().isEmpty()) {
        reportedIpAddresses.put(
            member.address(), NetUtil.createInetAddressFromIpAddressString(member.ipAddress()));
      }
    }
  }

  /** Closes the connections whose handshake began too early to make the check {@code isValid}. */
  void closeInvalidConnections(Predicate<Handshake> isValid) {
    List.copyOf(connections).stream()
        .filter(connection -> !isValid.test(connection.getHandshake()))
        .forEach(Connection::close);
  }

  /** See {@link KeepaliveExchange#answerUnreadRequest}. */
  void answerUnreadRequests() {
    // A failed write removes its connection.
    List.copyOf(connections).forEach(Connection::answerUnreadRequest);
  }

  private void acceptSocket(SocketChannel socket) {
    Sockets.configureSocket(socket);
    SslContext tls = pool.getCredentials().getAcceptorTls();
    if (tls != null) {
      // Plaintext gets as far as the Connection only so that it can be told why it is rejected.
      socket
          .pipeline()
          .addLast(
              new OptionalSslHandler(tls) {
                @Override
                protected SslHandler newSslHandler(
                    ChannelHandlerContext context, SslContext unused) {
                  return tls.newHandler(context.alloc(), selectTlsExecutor());
                }
              });
    }
    addUnauthenticated(socket);
    addConnection(socket, null);
  }

  /** A client often closes its loop amid handshakes, whose results Netty would report as errors. */
  private Executor selectTlsExecutor() {
    return pool.getCredentials().getRole() == Role.NODE
        ? TLS_HANDSHAKE_EXECUTOR
        : ImmediateExecutor.INSTANCE;
  }

  private void addUnauthenticated(SocketChannel socket) {
    unauthenticatedSockets.add(socket);
    if (unauthenticatedSockets.size() > MAX_UNAUTHENTICATED_CONNECTIONS) {
      unauthenticatedSockets.removeFirst().close();
    }
  }

  void removeUnauthenticated(SocketChannel socket) {
    unauthenticatedSockets.remove(socket);
  }

  @SuppressWarnings("AddressSelection") // A node listens on exactly one address.
  static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  private void addConnection(SocketChannel socket, @Nullable RemoteProcess destination) {
    Connection connection = new Connection(pool, socket, destination);
    socket.pipeline().addLast(connection);
    connections.add(connection);
    socket.closeFuture().addListener(unused -> connections.remove(connection));
  }

  private void connectResolved(RemoteProcess process, InetSocketAddress address, Runnable onClose) {
    if (address.isUnresolved()) {
      pool.reportConnectionError(process.getAddress(), "the host name does not resolve");
      onClose.run();
      return;
    }
    ChannelFuture attempt = openSocket(address, new SocketInitializer(process));
    attempt.addListener(unused -> {
      if (attempt.isSuccess()) {
        attempt.channel().closeFuture().addListener(unused2 -> onClose.run());
      } else {
        // A failure to create the socket is reported on another thread.
        pool.getLoop().execute(onClose);
      }
    });
  }

  private ChannelFuture openSocket(InetSocketAddress address, ChannelHandler handler) {
    ChannelFactory<SocketChannel> factory = Sockets::createSocket;
    return new Bootstrap()
        .group(pool.getLoop().getNettyLoop())
        .channelFactory(factory)
        .disableResolver()
        .handler(handler)
        .connect(address);
  }

  private final class SocketInitializer extends ChannelInitializer<SocketChannel> {
    private final RemoteProcess destination;

    SocketInitializer(RemoteProcess destination) {
      this.destination = destination;
    }

    @Override
    protected void initChannel(SocketChannel socket) {
      Sockets.configureSocket(socket);
      Address address = destination.getAddress();
      SslContext tls = pool.getCredentials().getInitiatorTls();
      if (tls != null) {
        socket
            .pipeline()
            .addLast(
                tls.newHandler(
                    socket.alloc(), address.host(), address.port(), selectTlsExecutor()));
      }
      addConnection(socket, destination);
    }
  }
}

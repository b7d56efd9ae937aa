package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens and accepts the sockets of one {@link TcpNetwork}, and gives each a {@link Connection}. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its receiver.
final class Connector {
  /** Above this, the oldest is closed, so that idle sockets cannot use up the file descriptors. */
  static final int MAX_UNAUTHENTICATED_CONNECTIONS = ConnectionLimit.computeLimit();

  private final TcpNetwork network;
  private final SequencedSet<SocketChannel> unauthenticatedSockets = new LinkedHashSet<>();
  private final Set<Connection> connections = new HashSet<>();
  private final Map<Address, InetAddress> reportedIpAddresses = new HashMap<>();

  /**
   * The nodes whose next attempt goes to their reported IP address, instead of the resolved one.
   */
  private final Set<Address> nodesAtReportedAddress = new HashSet<>();

  Connector(TcpNetwork network) {
    this.network = network;
  }

  /** Binds {@code address} and waits for the result, so it must be called off the loop. */
  void listen(InetSocketAddress address) {
    ChannelFactory<ServerSocketChannel> factory = Sockets::createServerSocket;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(network.getLoop().getNettyLoop())
            .channelFactory(factory)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    Sockets.configureSocket(socket);
                    socket.pipeline().addLast(new LoopDispatcher(network, socket));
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

  /** Connects to {@code peer}. Runs {@code onClose} when the attempt fails or the socket closes. */
  void connect(Peer peer, Runnable onClose) {
    chooseSocketAddress(peer.getAddress(), address -> connectResolved(peer, address, onClose));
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
            network.getLoop().execute(() -> callback.accept(attempt.isSuccess()));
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
      network.getLoop().execute(() -> callback.accept(resolved));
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

  /** Closes the connections whose handshake preceded {@code clusterId}, and could not check it. */
  void closeConnectionsOutsideCluster(long clusterId) {
    List.copyOf(connections).stream()
        .filter(connection -> !connection.getHandshake().isValidInCluster(clusterId))
        .forEach(Connection::close);
  }

  /** Takes over the accepted {@code socket}, from which {@code input} has already been read. */
  void adoptSocket(SocketChannel socket, ByteBuf input) {
    SslContext tls = network.getCredentials().getAcceptorTls();
    if (tls != null) {
      // Plaintext gets as far as the Connection only so that it can be told why it is rejected.
      socket.pipeline().addLast(new OptionalSslHandler(tls));
    }
    addUnauthenticated(socket);
    addConnection(socket, null);
    socket.pipeline().fireChannelRead(input).fireChannelReadComplete();
  }

  void addUnauthenticated(SocketChannel socket) {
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

  private void addConnection(SocketChannel socket, @Nullable Peer destination) {
    Connection connection = new Connection(network, socket, destination);
    socket.pipeline().addLast(connection);
    connections.add(connection);
    socket.closeFuture().addListener(unused -> connections.remove(connection));
  }

  private void connectResolved(Peer peer, InetSocketAddress address, Runnable onClose) {
    if (address.isUnresolved()) {
      network.reportConnectionError(peer.getAddress(), "the host name does not resolve");
      onClose.run();
      return;
    }
    ChannelFuture attempt = openSocket(address, new SocketInitializer(peer));
    attempt.addListener(unused -> {
      if (attempt.isSuccess()) {
        attempt.channel().closeFuture().addListener(unused2 -> onClose.run());
      } else {
        // A failure to create the socket is reported on another thread.
        network.getLoop().execute(onClose);
      }
    });
  }

  private ChannelFuture openSocket(InetSocketAddress address, ChannelHandler handler) {
    ChannelFactory<SocketChannel> factory = Sockets::createSocket;
    return new Bootstrap()
        .group(network.getLoop().getNettyLoop())
        .channelFactory(factory)
        .disableResolver()
        .handler(handler)
        .connect(address);
  }

  private final class SocketInitializer extends ChannelInitializer<SocketChannel> {
    private final Peer destination;

    SocketInitializer(Peer destination) {
      this.destination = destination;
    }

    @Override
    protected void initChannel(SocketChannel socket) {
      Sockets.configureSocket(socket);
      Address address = destination.getAddress();
      if (address.loop() > 0) {
        socket.pipeline().addLast(LoopDispatcher.createPreambleWriter(address.loop()));
      }
      SslContext tls = network.getCredentials().getInitiatorTls();
      if (tls != null) {
        socket.pipeline().addLast(tls.newHandler(socket.alloc(), address.host(), address.port()));
      }
      addConnection(socket, destination);
    }
  }
}

package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Opens and accepts the sockets of one {@link TcpNetwork}, and gives each a {@link Connection}. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty's addListener returns its receiver.
final class Connector {
  /** Above this, the oldest is closed, so that idle sockets cannot use up the file descriptors. */
  static final int MAX_UNAUTHENTICATED_CONNECTIONS = 1024;

  private final TcpNetwork network;
  private final SequencedSet<Connection> unauthenticatedConnections = new LinkedHashSet<>();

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
            .childHandler(new SocketInitializer(null))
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
    Address address = peer.getAddress();
    if (NetUtil.isValidIpV4Address(address.host())) {
      connectResolved(peer, resolveAddress(address), onClose);
      return;
    }
    // A name lookup may block for seconds.
    Thread.startVirtualThread(() -> {
      InetSocketAddress resolved = resolveAddress(address);
      network.getLoop().execute(() -> connectResolved(peer, resolved, onClose));
    });
  }

  void removeUnauthenticated(Connection connection) {
    unauthenticatedConnections.remove(connection);
  }

  @SuppressWarnings("AddressSelection") // A node listens on exactly one address.
  static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  private void addUnauthenticated(Connection connection) {
    unauthenticatedConnections.add(connection);
    if (unauthenticatedConnections.size() > MAX_UNAUTHENTICATED_CONNECTIONS) {
      unauthenticatedConnections.removeFirst().close();
    }
  }

  private void connectResolved(Peer peer, InetSocketAddress address, Runnable onClose) {
    if (address.isUnresolved()) {
      network.reportConnectionError(peer.getAddress(), "the host name does not resolve");
      onClose.run();
      return;
    }
    ChannelFactory<SocketChannel> factory = Sockets::createSocket;
    ChannelFuture attempt =
        new Bootstrap()
            .group(network.getLoop().getNettyLoop())
            .channelFactory(factory)
            .disableResolver()
            .handler(new SocketInitializer(peer))
            .connect(address);
    attempt.addListener(_ -> {
      if (attempt.isSuccess()) {
        attempt.channel().closeFuture().addListener(_ -> onClose.run());
      } else {
        // A failure to create the socket is reported on another thread.
        network.getLoop().execute(onClose);
      }
    });
  }

  private final class SocketInitializer extends ChannelInitializer<SocketChannel> {
    private final @Nullable Peer destination;

    SocketInitializer(@Nullable Peer destination) {
      this.destination = destination;
    }

    @Override
    protected void initChannel(SocketChannel socket) {
      Sockets.configureSocket(socket);
      SslContext acceptorTls = network.getCredentials().getAcceptorTls();
      SslContext initiatorTls = network.getCredentials().getInitiatorTls();
      if (destination == null && acceptorTls != null) {
        // Plaintext gets as far as the Connection only so that it can be told why it is rejected.
        socket.pipeline().addLast(new OptionalSslHandler(acceptorTls));
      } else if (destination != null && initiatorTls != null) {
        Address address = destination.getAddress();
        socket
            .pipeline()
            .addLast(initiatorTls.newHandler(socket.alloc(), address.host(), address.port()));
      }
      Connection connection = new Connection(network, socket, destination);
      socket.pipeline().addLast(connection);
      if (destination == null) {
        addUnauthenticated(connection);
      }
    }
  }
}

package dev.tenure.load;

import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nodes on loopback, in this process, that answer every request without executing it. A dry run
 * against them loads and compiles the same classes as a run, down to the sockets, so that a run's
 * first second measures the cluster.
 */
final class DryRunCluster implements AutoCloseable {
  private static final int NODE_COUNT = 8;
  private static final int MAX_BIND_ATTEMPT_COUNT = 10;
  private static final int REQUESTS_PER_REJECTION = 16;
  private static final int REQUESTS_PER_DENIAL = 256;
  private static final byte[] REJECTION = ExceptionCodec.encodeMessage("dry run");
  private static final byte[] RESULT = CounterCodec.encode(1);

  private final Path directory;
  private final EventLoop loop =
      new EventLoop(
          "load-dry-run",
          failure -> {
            throw new AssertionError("the dry run failed", failure);
          });

  DryRunCluster() throws IOException {
    directory = Files.createTempDirectory("tenure-dry-run");
  }

  /** Starts the nodes, and returns a client of them. */
  TenureClient connectClient() throws IOException {
    for (Role role : Role.values()) {
      Files.writeString(directory.resolve(role.getTokenFileName()), UUID.randomUUID().toString());
    }
    Credentials credentials = Credentials.load(directory, Role.NODE);
    List<TcpNetwork> networks = new ArrayList<>();
    while (networks.size() < NODE_COUNT) {
      networks.add(listenOnFreePort(credentials));
    }
    ClusterMap map = createMap(networks.stream().map(TcpNetwork::getLocalAddress).toList());
    loop.execute(() -> networks.forEach(network -> serveShard(network, map)));
    Path descriptorFile = directory.resolve(ClusterDescriptor.FILE_NAME);
    var seed =
        new ClusterDescriptor.NodeEntry(0, networks.getFirst().getLocalAddress(), null, 0, null);
    new ClusterDescriptor(List.of(seed), directory, map.clusterId()).write(descriptorFile);
    return TenureClient.connect(descriptorFile);
  }

  @Override
  public void close() throws IOException {
    loop.close();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(directory);
  }

  /** A node's address must be known before it listens, so another socket may take its port. */
  private TcpNetwork listenOnFreePort(Credentials credentials) throws IOException {
    InetAddress host = InetAddress.ofLiteral("127.0.0.1");
    for (int attempt = 1; ; attempt++) {
      Address address;
      try (ServerSocket socket = new ServerSocket(0, 1, host)) {
        address = new Address(host.getHostAddress(), socket.getLocalPort());
      }
      TcpNetwork network = TcpNetwork.createForNode(loop, address, credentials, new Counters());
      try {
        network.listen(address);
        return network;
      } catch (UncheckedIOException e) {
        if (attempt == MAX_BIND_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private static ClusterMap createMap(List<Address> nodes) {
    return new ClusterMap(
        /* clusterId= */ 1,
        /* version= */ 1,
        PlacementPolicy.SCATTER,
        /* replicationFactor= */ 1,
        nodes.stream().map(node -> new Member(node, "", "", "", Member.State.ACTIVE)).toList(),
        IntStream.range(ClusterMap.METADATA_SHARD, nodes.size())
            .mapToObj(shard -> nodes.get(Math.max(0, shard)))
            .map(node -> new Assignment(List.of(node), List.of(), 1, 1, 0))
            .toList());
  }

  private void serveShard(TcpNetwork network, ClusterMap map) {
    network.updateMap(map);
    RoutingService routing =
        new RoutingService(loop, network, new SplittableRandom(), new Counters());
    routing.updateMap(map);
    map.getHostedShards(network.getLocalAddress())
        .forEach(shard -> routing.onLeadershipAcquired(shard, /* term= */ 1));
    network.registerHandler(
        Channel.CLIENT,
        (client, reader) -> network.send(client, Channel.CLIENT, createReply(reader)));
  }

  /** Mixes the statuses, because compiled code omits the branches that have never been taken. */
  private static Reply createReply(ByteReader reader) {
    Request request = Request.readFrom(reader);
    long sequence = request.id().sequence();
    Reply.Status status = Reply.Status.COMMITTED;
    if (request.kind() == Request.Kind.PROBE) {
      status = Reply.Status.READY;
    } else if (sequence % REQUESTS_PER_DENIAL == 0 && request.copy() == 0) {
      status = Reply.Status.NOT_LEADER;
    } else if (sequence % REQUESTS_PER_REJECTION == 0) {
      status = Reply.Status.REJECTED;
    }
    byte[] body =
        switch (status) {
          case COMMITTED -> RESULT;
          case REJECTED -> REJECTION;
          default -> new byte[0];
        };
    return new Reply(
        status, request.id(), request.copy(), status == Reply.Status.COMMITTED, 1, 1, -1, body);
  }
}

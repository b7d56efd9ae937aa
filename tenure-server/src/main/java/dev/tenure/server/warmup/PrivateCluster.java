package dev.tenure.server.warmup;

import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.replication.ReplicationOptions;
import dev.tenure.server.NodeServer;
import dev.tenure.server.NodeSettings;
import dev.tenure.server.monitor.ClusterInspector;
import dev.tenure.server.monitor.HotReport;
import dev.tenure.server.monitor.ProfileRequest;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.server.storage.BootMarker;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterFounding;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/**
 * Three nodes in this process that run the built-in application. They have their own credentials,
 * ephemeral loopback ports and a {@link ScratchDirectory}, so no real cluster can reach them.
 */
final class PrivateCluster implements Closeable {
  enum Size {
    /** For a node with one loop, whose compiled code keeps the branches that have not run. */
    SMALL(1, 6),

    /** With fewer shards, no burst could fill a node's window of prepares to one of them. */
    LARGE(2, 36);

    private final int loopCount;
    private final int shardCount;

    Size(int loopCount, int shardCount) {
      this.loopCount = loopCount;
      this.shardCount = shardCount;
    }
  }

  private static final String HOST = "127.0.0.1";
  private static final int NODE_COUNT = 3;
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration CACHE_WARMING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final ProfileRequest PROFILE_REQUEST = new ProfileRequest(1_000, 20);

  /** Some events of a burst exceed it, so that the first real slow event finds compiled code. */
  private static final Duration SLOW_EVENT_THRESHOLD = Duration.ofMillis(20);

  /** One node asks for one-phase commits throughout, as a real one does only under load. */
  private static final ProtocolOptions BUSY_NODE_OPTIONS =
      ProtocolOptions.DEFAULT.withOnePhaseBusyPercent(0);

  /** Small, so that the nodes take snapshots and reuse segments within seconds. */
  private static final ReplicationOptions REPLICATION_OPTIONS =
      new ReplicationOptions(256 << 10, 1 << 20, 1 << 20);

  private final ScratchDirectory directory = ScratchDirectory.create();
  private final Path credentialsDirectory = directory.getPath().resolve("credentials");
  private final List<ServerSocket> portReservations = new ArrayList<>();
  private final List<Address> addresses = new ArrayList<>();
  private final List<NodeServer> servers = new ArrayList<>();

  private final Size size;

  PrivateCluster(Size size) throws IOException {
    this.size = size;
  }

  /** Starts the nodes, founds their cluster, and returns a client that the caller must close. */
  TenureClient start(boolean usesTls, Consumer<Throwable> failureHandler)
      throws IOException, InterruptedException {
    CredentialsGenerator.createCredentials(
        credentialsDirectory, usesTls ? List.of(HOST) : List.of());
    Path jarFile = writeApplicationJar();
    for (int index = 0; index < NODE_COUNT; index++) {
      portReservations.add(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)));
      addresses.add(new Address(HOST, portReservations.getLast().getLocalPort()));
    }
    for (int index = 0; index < NODE_COUNT; index++) {
      servers.add(new NodeServer(createSettings(addresses.get(index), jarFile), failureHandler));
      // The node has the marker open, and a killed process must not leave its file behind.
      BootMarker.delete(addresses.get(index));
      portReservations.get(index).close();
      servers.getLast().start();
    }
    foundCluster();
    return new TenureClient(
        Connection.open(addresses.getFirst(), Credentials.load(credentialsDirectory, Role.CLIENT)));
  }

  /**
   * Does what {@code tenure hot} does. A node's first profile takes about a second of CPU, which a
   * loaded machine does not have for all its nodes at once.
   */
  HotReport profileAccess() throws IOException {
    try (AdminSession session = openAdminSession()) {
      return new ClusterInspector(session).profileAccess(PROFILE_REQUEST);
    }
  }

  /** Spreads {@code shard} after its next {@code visitCount} visits. */
  void forceSpreading(int shard, int visitCount) {
    for (NodeServer server : servers) {
      server.runOnLeader(
          shard, leader -> leader.getEventCoordinator().getRelocation().forceSpreading(visitCount));
    }
  }

  /** Waits until an idle node has warmed its cache, or for {@link #CACHE_WARMING_TIMEOUT}. */
  void awaitWarmedCache() throws InterruptedException {
    long startNs = System.nanoTime();
    while (servers.stream().allMatch(server -> server.sumCounter("cache.warmed_contexts") == 0)
        && System.nanoTime() - startNs < CACHE_WARMING_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  List<ClassLoader> listApplicationClassLoaders() {
    return servers.stream().map(server -> server.getApplication().code().getClassLoader()).toList();
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      for (ServerSocket reservation : portReservations) {
        reservation.close();
      }
      for (NodeServer server : servers) {
        server.close();
      }
    }
  }

  private NodeSettings createSettings(Address address, Path jarFile) {
    return new NodeSettings(
        address,
        address,
        /* httpAddress= */ null,
        directory.getPath().resolve("node-" + address.port()),
        size.loopCount,
        jarFile,
        credentialsDirectory,
        /* tracing= */ null,
        SLOW_EVENT_THRESHOLD,
        /* isFaultInjectionEnabled= */ false,
        NodeConfig.builder(List.of(addresses.getFirst()))
            .setInitialNodeCount(NODE_COUNT)
            .setShardCount(size.shardCount)
            .setReplicationOptions(REPLICATION_OPTIONS)
            .setProtocolOptions(
                address.equals(addresses.getFirst()) ? BUSY_NODE_OPTIONS : ProtocolOptions.DEFAULT)
            .build());
  }

  private void foundCluster() throws IOException, InterruptedException {
    try (AdminSession session = openAdminSession()) {
      ClusterFounding founding =
          new ClusterFounding(session, addresses, /* requiresAllNodes= */ true);
      long startNs = System.nanoTime();
      while (founding.tryFoundCluster() == ClusterMap.NO_CLUSTER
          || !servers.stream().allMatch(NodeServer::isReady)) {
        if (System.nanoTime() - startNs > FOUNDING_TIMEOUT.toNanos()) {
          throw new IOException(
              "the private cluster is not ready after %d s: %s"
                  .formatted(FOUNDING_TIMEOUT.toSeconds(), founding.getProblem()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  List<Address> getAddresses() {
    return addresses;
  }

  AdminSession openAdminSession() {
    return new AdminSession(addresses, Credentials.load(credentialsDirectory, Role.ADMIN));
  }

  private Path writeApplicationJar() throws IOException {
    Path jarFile = directory.getPath().resolve("application.jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      for (Class<?> topLevelClass : Workload.APPLICATION_CLASSES) {
        for (Class<?> type : topLevelClass.getNestMembers()) {
          String entryName = type.getName().replace('.', '/') + ".class";
          jar.putNextEntry(new JarEntry(entryName));
          try (InputStream classFile =
              Objects.requireNonNull(type.getResourceAsStream("/" + entryName), entryName)) {
            classFile.transferTo(jar);
          }
        }
      }
    }
    return jarFile;
  }
}

package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import dev.tenure.Ref;
import dev.tenure.chaos.application.Cell;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.faults.FaultInjector;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.load.Retrier;
import dev.tenure.server.fault.Gauge;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.fault.NodeInspection;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.ClusterOperator;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A new local cluster with fault injection enabled, with a client and an admin session. */
public final class ChaosCluster implements AutoCloseable {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(200);

  private final LocalCluster processes;
  private final AdminSession session;
  private final TenureClient client;
  private final ContextLocator locator;

  private ChaosCluster(LocalCluster processes, Path jar) throws IOException {
    this.processes = processes;
    client = TenureClient.connect(processes.getDescriptorFile());
    session = new AdminSession(processes.getDescriptor());
    locator = new ContextLocator(session, ApplicationLoader.loadJar(jar));
  }

  /**
   * Starts a cluster in {@code directory}, and waits until it serves.
   *
   * @param configuration adds node and JVM options to the launch settings
   */
  public static ChaosCluster start(
      Path directory,
      int nodeCount,
      ApplicationJar application,
      UnaryOperator<LaunchSettings> configuration)
      throws IOException {
    Path jar = Files.createDirectories(directory).resolve("application.jar");
    application.writeTo(jar);
    LaunchSettings settings =
        LaunchSettings.of(nodeCount, jar).withNodeOption("--fault-injection", "true");
    LocalCluster processes = LocalCluster.start(directory, configuration.apply(settings));
    try {
      return new ChaosCluster(processes, jar);
    } catch (IOException | RuntimeException e) {
      processes.close();
      throw e;
    }
  }

  public LocalCluster getProcesses() {
    return processes;
  }

  public TenureClient getClient() {
    return client;
  }

  public Retrier getRetrier() {
    return new Retrier(client, RETRY_INTERVAL, Polling.PROGRESS_TIMEOUT);
  }

  public ContextLocator getLocator() {
    return locator;
  }

  public ClusterStatus fetchStatus() throws IOException {
    return new ClusterOperator(session).fetchStatus();
  }

  /** Waits until every node is ready and every shard is settled, and returns that status. */
  public ClusterStatus awaitHealth() throws IOException {
    return awaitStatus(
        "every node is ready and every shard is settled",
        status -> {
          checkNodesRunning();
          return status.getProblems().isEmpty()
              && status.map().getShardIds().stream().allMatch(status::isSettled);
        });
  }

  /** Returns the first status for which {@code condition} holds. */
  public ClusterStatus awaitStatus(String description, Predicate<ClusterStatus> condition)
      throws IOException {
    AtomicReference<ClusterStatus> latest = new AtomicReference<>();
    Polling.waitUntil(
        description,
        STATUS_POLL_INTERVAL,
        () -> {
          ClusterStatus status = fetchStatus();
          latest.set(status);
          return condition.test(status);
        });
    return requireNonNull(latest.get());
  }

  /** Replaces the faults of {@code node}, and delivers the messages that it has held. */
  public void setFaults(LocalNode node, NodeFault... faults) throws IOException {
    FaultInjector.setFaults(session, node, List.of(faults), List.of());
  }

  public void setFaultsOnAllNodes(NodeFault... faults) throws IOException {
    for (LocalNode node : processes.getNodes()) {
      setFaults(node, faults);
    }
  }

  /** Returns the sum of {@code gauge} over all nodes, each of which must answer. */
  public long sumGauge(Gauge gauge) throws IOException {
    Map<LocalNode, Map<Gauge, Long>> samples = sampleGauges(COMMAND_TIMEOUT);
    if (samples.size() < processes.getNodes().size()) {
      throw new IOException("only these nodes reported " + gauge + ": " + samples.keySet());
    }
    return samples.values().stream().mapToLong(sample -> sample.getOrDefault(gauge, 0L)).sum();
  }

  @Override
  public void close() {
    client.close();
    session.close();
    processes.close();
  }

  /** Returns the gauges of each node that answers within {@code timeout}. Thread-safe. */
  Map<LocalNode, Map<Gauge, Long>> sampleGauges(Duration timeout) {
    List<Address> addresses = processes.getDescriptor().getAddresses();
    Map<LocalNode, Map<Gauge, Long>> samples = new LinkedHashMap<>();
    session
        .runOnNodes(addresses, NodeInspection.SAMPLE_GAUGES, AdminClient.NO_ARGUMENTS, timeout)
        .forEach((address, result) -> {
          if (result.isSuccess()) {
            samples.put(processes.getNode(address), readGauges(new ByteReader(result.body())));
          }
        });
    return samples;
  }

  NodeStatus fetchNodeStatus(LocalNode node) throws IOException {
    return NodeStatus.readFrom(runCommand(node, NodeStatus.COMMAND, AdminClient.NO_ARGUMENTS));
  }

  long fetchCounter(LocalNode node, String name) throws IOException {
    return fetchNodeStatus(node).counters().getOrDefault(name, 0L);
  }

  /** Sends an event that writes to {@code shard} and needs no other. */
  CompletableFuture<Outcome<Ref<Cell>>> probeShard(int shard) {
    return client.submitCreate(Cell::new, locator.generateId(Cell.class, shard));
  }

  /** Returns once each of {@code shards} has committed a write. */
  void writeShards(List<Integer> shards) {
    List<String> ids = shards.stream().map(shard -> locator.generateId(Cell.class, shard)).toList();
    getRetrier().callForEach(ids, id -> client.submitCreate(Cell::new, id));
  }

  private ByteReader runCommand(LocalNode node, String name, Message arguments) throws IOException {
    AdminResult result =
        session.sendToNode(node.getAddress(), name, arguments, COMMAND_TIMEOUT).join();
    if (!result.isSuccess()) {
      throw new IOException(result.getText() + "; see " + node.getLogFile());
    }
    return new ByteReader(result.body());
  }

  private void checkNodesRunning() {
    for (LocalNode node : processes.getNodes()) {
      if (!node.isRunning()) {
        throw new Violation("progress", node + " exited by itself; see " + node.getLogFile());
      }
    }
  }

  private static Map<Gauge, Long> readGauges(ByteReader reader) {
    Map<Gauge, Long> values = new EnumMap<>(Gauge.class);
    for (Gauge gauge : Gauge.values()) {
      values.put(gauge, reader.readVarLong());
    }
    return values;
  }
}

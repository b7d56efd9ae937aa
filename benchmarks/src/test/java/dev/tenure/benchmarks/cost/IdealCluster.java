package dev.tenure.benchmarks.cost;

import dev.tenure.client.Connection;
import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.deployment.DeploymentService;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.routing.ClientRelayNetwork;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.core.unit.ShardLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Three real nodes and a client on {@link IdealLoop}s, which take turns in the calling thread. Any
 * thread may submit requests.
 */
final class IdealCluster implements Connection {
  /** The simulated time in which each loop runs one iteration. */
  static final long ROUND_NS = 2_000_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final List<Address> SEEDS =
      Stream.of("node0", "node1", "node2").map(host -> new Address(host, 7000)).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Address, IdealLoop> loopsByAddress = new HashMap<>();
  private final List<IdealLoop> nodeLoops = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final Queue<Runnable> submissions = new ConcurrentLinkedQueue<>();
  private final IdealLoop clientLoop = addLoop(new Address("client", 7000));
  private final ClientProtocol protocol;
  private long nowNs;
  private long nodeCpuNs;

  /** Returns once the cluster serves. */
  IdealCluster(VersionedRunner runner, int loopCount, ProtocolOptions options) {
    NodeConfig config =
        NodeConfig.builder(SEEDS)
            .setInitialNodeCount(SEEDS.size())
            .setProtocolOptions(options)
            .build();
    for (Address seed : SEEDS) {
      ProcessResources process = new ProcessResources(loopCount);
      for (int index = 0; index < loopCount; index++) {
        startNode(addLoop(seed.withLoop(index)), process, config, runner.createSibling());
      }
    }
    runUntil(() -> nodes.getFirst().tryFoundCluster().clusterId() != ClusterMap.NO_CLUSTER);
    runUntil(() -> nodes.stream().allMatch(Node::isReady));
    ClientRelayNetwork network = new ClientRelayNetwork(clientLoop, clientLoop);
    ClusterRouter router = ClusterRouter.connectToSeeds(clientLoop, network, random, SEEDS);
    runUntil(router::isReady);
    network.attachRouter(router);
    int shardCount = router.getMap().shardLayout().hashShardCount();
    protocol =
        new ClientProtocol(
            clientLoop, network, random, clientLoop.counters, router, ShardLayout.of(shardCount));
  }

  /** Runs one round, and then more until {@code condition} holds. */
  void runUntil(BooleanSupplier condition) {
    do {
      runRound();
    } while (!condition.getAsBoolean());
  }

  void runRound() {
    for (Runnable task = submissions.poll(); task != null; task = submissions.poll()) {
      clientLoop.execute(task);
    }
    clientLoop.runIteration();
    long startNs = THREADS.getCurrentThreadCpuTime();
    for (IdealLoop loop : nodeLoops) {
      nowNs += ROUND_NS / nodeLoops.size();
      loop.runIteration();
    }
    nodeCpuNs += THREADS.getCurrentThreadCpuTime() - startNs;
  }

  /** Returns the sums of the nodes' counters, and their CPU time as {@code cpu_ns}. */
  Map<String, Long> sumCounters() {
    Map<String, Long> sums = new TreeMap<>(Map.of("cpu_ns", nodeCpuNs));
    for (IdealLoop loop : nodeLoops) {
      loop.counters.getValues().forEach((name, value) -> sums.merge(name, value, Long::sum));
    }
    return sums;
  }

  IdealLoop getLoop(Address address) {
    return loopsByAddress.get(address);
  }

  @Override
  public long getNowNs() {
    return nowNs;
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    submissions.add(() -> protocol.submit(submission, callback));
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    submissions.add(() -> protocol.lookUpOutcome(id, callback));
  }

  @Override
  public ShardLayout getShardLayout() {
    return protocol.getShardLayout();
  }

  @Override
  public void close() {
    submissions.add(protocol::close);
  }

  private IdealLoop addLoop(Address address) {
    loopsByAddress.put(address, new IdealLoop(this, address));
    return getLoop(address);
  }

  private void startNode(
      IdealLoop loop, ProcessResources process, NodeConfig config, VersionedRunner runner) {
    Environment environment =
        new Environment(loop, loop, loop, random.split(), loop.counters, Tracer.DISABLED, process);
    Node node = new Node(environment, new DiscardingDisk(loop), config, runner);
    DeploymentService.start(environment, node, runner);
    loop.execute(node::start);
    nodeLoops.add(loop);
    nodes.add(node);
  }
}

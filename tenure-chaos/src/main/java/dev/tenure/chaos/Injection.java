package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import dev.tenure.server.topology.ClusterStatus;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The target and the state of one fault while it is injected into a healthy cluster. */
final class Injection {
  final ChaosCluster cluster;
  final FaultSettings settings;
  final RandomGenerator random;

  /** The target shard. */
  final int shard;

  private final FaultSpec spec;
  private ClusterStatus initialStatus;
  private final Set<LocalNode> faultyNodes = new LinkedHashSet<>();
  private long startNs;
  private OptionalLong removedNs = OptionalLong.empty();

  private Injection(
      ChaosCluster cluster, FaultSpec spec, FaultSettings settings, RandomGenerator random)
      throws IOException {
    this.cluster = cluster;
    this.spec = spec;
    this.settings = settings;
    this.random = random;
    shard = spec.selectShard(cluster.getLocator(), random);
    initialStatus = cluster.awaitHealth();
    startNs = System.nanoTime();
  }

  /**
   * Injects a fault, removes it, and waits until the cluster is healthy and every shard commits.
   */
  static FaultRecord injectFault(
      ChaosCluster cluster, FaultSpec spec, FaultSettings settings, RandomGenerator random)
      throws IOException {
    Injection injection = new Injection(cluster, spec, settings, random);
    FaultRecord record = injection.awaitRecovery(spec.kind().injectFault(injection));
    cluster.writeShards(IntStream.range(0, cluster.getLocator().getShardCount()).boxed().toList());
    return record;
  }

  /** Returns the map from before the fault. */
  ClusterMap getMap() {
    return initialStatus.map();
  }

  /** Returns the node that led {@code ledShard} before the fault. */
  LocalNode getLeader(int ledShard) {
    return cluster
        .getProcesses()
        .getNode(requireNonNull(initialStatus.findLeader(ledShard)).node());
  }

  List<LocalNode> getReplicas(int replicatedShard) {
    return getMap().getAssignment(replicatedShard).replicas().stream()
        .map(cluster.getProcesses()::getNode)
        .toList();
  }

  /**
   * Returns whether a majority of the replicas of {@code replicatedShard} meets {@code condition}.
   */
  boolean isMajority(int replicatedShard, Predicate<LocalNode> condition) {
    List<LocalNode> replicas = getReplicas(replicatedShard);
    return 2 * replicas.stream().filter(condition).count() > replicas.size();
  }

  /** Returns the leader of the target shard, and records it as faulty. */
  LocalNode selectLeader() {
    return selectNode(getLeader(shard));
  }

  /** Records {@code node} as faulty, and returns it. */
  LocalNode selectNode(LocalNode node) {
    faultyNodes.add(node);
    return node;
  }

  /** Excludes the preparations so far from the fault's measurements. */
  void markStart() {
    startNs = System.nanoTime();
  }

  /** Waits until the fault has lasted for its duration. */
  void awaitDuration() {
    Polling.sleepUntil(startNs + settings.duration().toNanos());
  }

  /** Starts the processes of {@code nodes}. Recovery is measured from the last such call. */
  void launchNodes(List<LocalNode> nodes) throws IOException {
    cluster.getProcesses().launchNodes(nodes);
    markRemoval();
  }

  /** Records that the fault has ended, although its procedure continues. */
  void markRemoval() {
    removedNs = OptionalLong.of(System.nanoTime());
  }

  /** Reads the leaders and the map again, after lengthy preparations. */
  void refreshStatus() throws IOException {
    initialStatus = cluster.awaitHealth();
  }

  /** Returns the data shards of which {@code node} had a replica before the fault. */
  List<Integer> getDataShards(LocalNode node) {
    return getMap().getLoops(node.getAddress()).stream()
        .flatMap(loop -> getMap().getHostedShards(loop.address()).stream())
        .filter(hosted -> hosted != ClusterMap.METADATA_SHARD)
        .toList();
  }

  /**
   * Applies {@code faults} to the target's leader for the fault's duration, and at least until they
   * have had an effect, which {@code counter} counts. Returns its increase.
   */
  long applyNodeFaults(String counter, NodeFault... faults) throws IOException {
    LocalNode node = selectLeader();
    long initialCount = cluster.fetchCounter(node, counter);
    cluster.setFaults(node, faults);
    awaitDuration();
    Polling.waitUntil(
        counter + " increases on " + node,
        () -> cluster.fetchCounter(node, counter) > initialCount);
    cluster.setFaults(node);
    return cluster.fetchCounter(node, counter) - initialCount;
  }

  private FaultRecord awaitRecovery(String observation) throws IOException {
    long endNs = removedNs.orElseGet(System::nanoTime);
    ClusterStatus finalStatus = cluster.awaitHealth();
    long healthyNs = System.nanoTime();
    List<Integer> shards = getMap().getShardIds();
    Set<Integer> affectedShards =
        shards.stream().filter(this::isAffected).collect(Collectors.toSet());
    long otherElectionCount =
        shards.stream()
            .filter(id ->
                !affectedShards.contains(id)
                    && getTerm(initialStatus, id) != getTerm(finalStatus, id))
            .count();
    List<Integer> nodeIds = faultyNodes.stream().map(LocalNode::getId).toList();
    return new FaultRecord(
        spec, nodeIds, affectedShards, startNs, endNs, healthyNs, otherElectionCount, observation);
  }

  private boolean isAffected(int candidateShard) {
    return faultyNodes.contains(getLeader(candidateShard))
        || isMajority(candidateShard, faultyNodes::contains);
  }

  private static long getTerm(ClusterStatus status, int shard) {
    return requireNonNull(status.findLeader(shard)).term();
  }
}

package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedLoop;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with several event loops. */
class LoopsTest {
  @Test
  void foundsTwoShardsPerLoopAndSurvivesTheLossOfAnyProcess() {
    SimulatedCluster cluster = startCluster(3, 4);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);

    assertThat(cluster.getShardCount()).isEqualTo(24);
    assertThat(cluster.getLoops()).allMatch(loop -> loop.getNode().getLeaders().size() == 2);
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      cluster.runFor(Duration.ofSeconds(3));
      node.forEachDisk(SimulatedDisk::eraseFiles);
      node.restart();
      awaitHealth(cluster);
    }

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void rebuildsNoReplicaBesideAnotherWhileANodeIsMissing() {
    SimulatedCluster cluster = startCluster(3, 3);
    ClusterMap initialMap = Clusters.getMap(cluster);

    cluster.getNodes().getLast().crash();
    cluster.runFor(Clusters.FAILURE_TIMEOUT.multipliedBy(3));

    assertThat(Clusters.getMap(cluster).getActiveMembers()).hasSize(6);
    assertThat(Clusters.getMap(cluster).assignments()).isEqualTo(initialMap.assignments());

    SimulatedNode replacement = cluster.addNode();
    Clusters.waitUntil(
        cluster,
        "every shard has a replica on the new node",
        () ->
            Clusters.isFullyReplicated(cluster)
                && Clusters.getMap(cluster).assignments().stream()
                    .allMatch(
                        assignment -> assignment.findReplicaIn(replacement.getAddress()) != null));
    cluster.checkInvariants();
  }

  @Test
  void drainsAllLoopsOfANodeAndCountsNodesAgainstTheReplicas() {
    SimulatedCluster cluster = startCluster(4, 2);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);

    assertThat(drainNode(cluster, 0).isSuccess()).isTrue();
    assertThat(drainNode(cluster, 1).getText())
        .contains("2 active nodes would remain for 3 replicas");
    Clusters.waitUntil(
        cluster, "the node has left", () -> Clusters.getMap(cluster).members().size() == 6);

    assertThat(Clusters.getMap(cluster).getProcesses())
        .doesNotContain(cluster.getNodes().getFirst().getAddress());
    load.verifyAllCommitted(Clusters.HANDOVER_LATENCY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void spreadsReplicasAndLeadersOverAddedLoops(int nodeCount) {
    SimulatedCluster cluster =
        Clusters.createBuilder(nodeCount)
            .configureNodes(config -> config.setShardCount(3 * nodeCount))
            .start();
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);

    for (SimulatedNode node : cluster.getNodes()) {
      node.restartWithLoops(3);
      awaitHealth(cluster);
    }
    Clusters.waitUntil(
        cluster,
        "each loop leads one shard and has an equal share of the replicas",
        () ->
            cluster.getLoops().stream()
                .allMatch(loop ->
                    loop.getNode().getLeaders().size() == 1
                        && loop.getShardHost().getStores().size() == Math.min(3, nodeCount)));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void movesReplicasOffTheLoopsThatAReplacedNodeLacks() {
    SimulatedCluster cluster = startCluster(3, 4);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    SimulatedNode node = cluster.getNodes().getFirst();

    node.losePower();
    node.forEachDisk(SimulatedDisk::eraseFiles);
    node.restartWithLoops(2);
    Clusters.waitUntil(
        cluster,
        "the map lists two loops of the node",
        () -> Clusters.getMap(cluster).getLoops(node.getAddress()).size() == 2);
    awaitHealth(cluster);
    cluster.getNodes().getLast().crash();
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 2, 1})
  void resumesAfterAPowerLossInWhichANodeWasReplaced(int loopCount) {
    SimulatedCluster cluster = startCluster(3, 4);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode replaced = cluster.getNodes().getFirst();

    cluster.getNodes().forEach(SimulatedNode::losePower);
    replaced.forEachDisk(SimulatedDisk::eraseFiles);
    cluster.getNodes().forEach(node -> node.restartWithLoops(node == replaced ? loopCount : 4));
    cluster.runFor(Duration.ofSeconds(5));

    Clusters.waitUntil(
        cluster,
        "the map lists the loops of the new node",
        () -> Clusters.getMap(cluster).getLoops(replaced.getAddress()).size() == loopCount);
    awaitHealth(cluster);
    load.verifyAllCommitted(Duration.ofSeconds(10));
  }

  @Test
  void absentLoopsCountTowardAnEmptyMajority() {
    SimulatedCluster cluster = startCluster(3, 4);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode survivor = cluster.getNodes().getLast();

    cluster.getNodes().forEach(SimulatedNode::losePower);
    survivor.restart();
    for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
      node.forEachDisk(SimulatedDisk::eraseFiles);
      node.restartWithLoops(1);
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getLoops()).allMatch(loop -> loop.getNode().getLeaders().isEmpty());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void survivesTheLossOfAnyNodeAtEachStepOfAMoveWithinAProcess(int seed) {
    SimulatedCluster cluster =
        Clusters.createBuilder(3)
            .setSeed(seed)
            .setLoopCount(2)
            .configureNodes(config -> config.setShardCount(1).setBalancerEnabled(false))
            .start();
    cluster.runFor(Duration.ofSeconds(3));
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    Address source = Clusters.getMap(cluster).getAssignment(0).replicas().get(seed % 2);
    Address destination = source.withLoop(1);
    long targetStepCount = countMembershipSteps(cluster) + 1 + seed / 2 % 3;
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD,
            MapEditRequest.COMMAND,
            new MapEditRequest.MoveReplica(0, source, destination),
            _ -> {});

    cluster.runUntil(
        () -> countMembershipSteps(cluster) >= targetStepCount, "the step has started");
    cluster.getNodes().get(seed / 6 % 3).losePower();
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  /** Returns a seed for each of two sources, three steps and three lost nodes. */
  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("tenure.loopMoveSeeds", 18));
  }

  @Test
  void avoidsAllLoopsOfOneThrottledNodeAmongThree() {
    SimulatedCluster cluster = startCluster(3, 3);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    SimulatedNode node = cluster.getNodes().getLast();

    Runnable repair = node.throttle(Duration.ofMillis(10), Duration.ofMillis(90));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(node.getLoops()).allMatch(loop -> loop.getNode().getLeaders().isEmpty());
    assertThat(cluster.getCounters()).containsEntry("placement.avoidances", 1L);
    repair.run();
    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @Test
  void avoidsOneEndOfACutLinkAsAWhole() {
    SimulatedCluster cluster = startCluster(3, 3);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    List<SimulatedNode> ends = cluster.getNodes().subList(1, 3);

    cluster
        .getNetwork()
        .partition(List.of(ends.getFirst().getAddress()), List.of(ends.getLast().getAddress()));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(ends)
        .filteredOn(node ->
            node.getLoops().stream().allMatch(loop -> loop.getNode().getLeaders().isEmpty()))
        .hasSize(1);
    cluster.healPartitions();
    load.verifyCounts();
  }

  @Test
  void takesOtherShardsOffAHotLoopWithinSecondsAndReturnsThemOnlyAfterItCools() {
    SimulatedCluster cluster = startCluster(3, 2);
    cluster.runFor(Duration.ofSeconds(30));
    Ref<TreeNode> root = Clusters.createOnShard(cluster, 4);
    cluster.getClient().call(root, TreeNode::addChildren, 25);
    SimulatedLoop hotLoop = cluster.findLeaderLoop(4).orElseThrow();
    List<IncrementLoad> loads =
        IntStream.range(0, 25)
            .mapToObj(index ->
                new IncrementLoad(
                    cluster, List.of(Ref.of(TreeNode.class, root.getId() + "." + index))))
            .toList();

    cluster.runFor(Duration.ofSeconds(4));
    assertThat(hotLoop.getNode().getLeaders()).hasSize(1);
    cluster.runFor(Duration.ofSeconds(32));
    loads.forEach(IncrementLoad::stop);

    assertThat(cluster.findLeaderLoop(4)).contains(hotLoop);
    assertThat(cluster.getCounters()).containsEntry("replication.leadership_transfers", 1L);
    Clusters.waitUntil(
        cluster, "the loop leads two shards", () -> hotLoop.getNode().getLeaders().size() == 2);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.HANDOVER_LATENCY));
  }

  @Test
  void countsTheReplicasOfAllLoopsAgainstOneStorageLimit() {
    SimulatedCluster cluster = startCluster(1, 4);
    cluster.getClient().call(Clusters.createOnShard(cluster, 1), TreeNode::addChildren, 5_000);
    cluster.runUntilSettled();
    long usedBytes =
        cluster.findLeaderLoop(1).orElseThrow().getShardHost().getStore(1).getHeapBytes();

    assertThat(usedBytes).isGreaterThan(512 << 10);
    assertThat(cluster.getLoops())
        .extracting(loop -> loop.getShardHost().getStorage())
        .allMatch(storage -> storage.getUsedBytes() > usedBytes - (128 << 10));
  }

  @Test
  void countsTheClockOfAProcessOnce() {
    SimulatedCluster cluster =
        Clusters.createBuilder(3).configureNodes(config -> config.setShardCount(12)).start();
    SimulatedNode skewedNode = cluster.getNodes().getLast();
    skewedNode.restartWithLoops(6);
    Clusters.waitUntil(
        cluster,
        "every loop has a replica",
        () ->
            skewedNode.getLoops().stream()
                .allMatch(loop ->
                    loop.getNode().getShardHost() != null
                        && !loop.getShardHost().getStores().isEmpty()));

    skewedNode.setClockSkew(Duration.ofHours(1));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getNodes())
        .extracting(node -> node.getCounters().readGauges().get(ClusterClock.SKEW_GAUGE) > 0)
        .containsExactly(false, false, true);
  }

  private static SimulatedCluster startCluster(int nodeCount, int loopCount) {
    SimulatedCluster cluster = Clusters.createBuilder(nodeCount).setLoopCount(loopCount).start();
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static void awaitHealth(SimulatedCluster cluster) {
    Clusters.waitUntil(
        cluster,
        "every loop is ready",
        () -> cluster.getLoops().stream().allMatch(loop -> loop.getNode().isReady()));
  }

  private static long countMembershipSteps(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getCounters().getCounter("replication.membership_steps").getValue())
        .sum();
  }

  private static AdminResult drainNode(SimulatedCluster cluster, int index) {
    Address node = cluster.getNodes().get(index).getAddress();
    return Clusters.editMap(cluster, new MapEditRequest.SetDraining(List.of(node), true));
  }
}

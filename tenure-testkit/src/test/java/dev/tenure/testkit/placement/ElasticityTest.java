package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ElasticityTest {
  @ParameterizedTest
  @MethodSource("getHandoverSeeds")
  void growsRestartsEveryNodeAndDrainsUnderLoad(int seed) {
    SimulatedCluster cluster = Clusters.createBuilder(4).setSeed(seed).start();
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    List<SimulatedNode> nodes = cluster.getNodes();

    IntStream.range(0, 4).forEach(_ -> cluster.addNode());
    Clusters.waitUntil(cluster, "eight nodes are balanced", () -> Clusters.isBalanced(nodes, 8));
    for (SimulatedNode node : nodes) {
      restartGracefully(cluster, node);
    }
    drainNodes(cluster, nodes.subList(0, 3));
    Clusters.waitUntil(
        cluster,
        "five nodes are balanced",
        () ->
            Clusters.getMap(cluster).members().size() == 5
                && Clusters.isBalanced(nodes.subList(3, 8), 8));

    load.verifyAllCommitted(Clusters.HANDOVER_LATENCY);
    assertThat(nodes.getFirst().getNode().getStatus().replicas()).isEmpty();
    assertThat(nodes.getFirst().getNode().getStatus().problem()).contains("drained");
  }

  static IntStream getHandoverSeeds() {
    return IntStream.range(0, Integer.getInteger("tenure.handoverSeeds", 12));
  }

  @Test
  void growsFromOneNodeToFullReplication() {
    SimulatedCluster cluster = Clusters.startCluster(1);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);

    cluster.addNode();
    cluster.addNode();
    Clusters.waitUntil(
        cluster, "every shard has three replicas", () -> Clusters.isFullyReplicated(cluster));
    cluster.runFor(Duration.ofSeconds(15));
    cluster.getNodes().getFirst().crash();
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void finishesADrainAlthoughANodeFailsDuringIt(int seed) {
    SimulatedCluster cluster =
        Clusters.createBuilder(6)
            .setSeed(seed)
            .configureNodes(config -> config.setShardCount(6))
            .start();
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedNode failingNode = cluster.getNodes().get(seed % 6);

    drainNodes(cluster, cluster.getNodes().subList(0, 1));
    cluster.runUntil(
        () ->
            Clusters.getMap(cluster).assignments().stream()
                .anyMatch(assignment -> !assignment.retiring().isEmpty()),
        "a move has started");
    cluster.runFor(Duration.ofMillis(random.nextLong(1L << random.nextInt(2, 11))));
    failingNode.losePower();
    switch (seed / 6 % 3) {
      case 0 -> failingNode.restart();
      case 1 -> Clusters.restartEmpty(failingNode);
      default -> {}
    }
    Clusters.waitUntil(
        cluster,
        "the drain has finished",
        () ->
            Clusters.getMap(cluster).members().size() == 5 && Clusters.isFullyReplicated(cluster));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
  }

  /** Returns enough seeds for each of six nodes to fail in each of three ways. */
  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("tenure.drainSeeds", 18));
  }

  @Test
  void takesOtherShardsOffTheLeaderOfAHotShard() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    SimulatedNode leader = cluster.awaitLeader(0);
    List<IncrementLoad> loads = startHotShard(cluster);

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(Clusters.getLedShards(leader)).containsExactly(0);
    assertThat(cluster.getCounters()).containsEntry("replication.leadership_transfers", 1L);
    loads.forEach(IncrementLoad::stop);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.HANDOVER_LATENCY));
  }

  @Test
  void keepsAHotShardOffRestartedNodes() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    List<IncrementLoad> loads = startHotShard(cluster);
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode leader = cluster.awaitLeader(0);
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();

    restartGracefully(cluster, followers.getFirst());
    restartGracefully(cluster, leader);
    Clusters.waitUntil(
        cluster,
        "the node that was not restarted leads only the hot shard",
        () -> {
          assertThat(cluster.findLeader(0)).contains(followers.getLast());
          return Clusters.getLedShards(followers.getLast()).size() == 1;
        });
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(Clusters.getLedShards(followers.getLast())).containsExactly(0);

    loads.forEach(IncrementLoad::stop);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.HANDOVER_LATENCY));
  }

  @Test
  void handsAHotShardToItsRestartedPreferredLeaderOnRequest() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    List<IncrementLoad> loads = startHotShard(cluster);
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode leader = cluster.awaitLeader(0);
    restartGracefully(cluster, leader);
    assertThat(cluster.awaitLeader(0)).isNotEqualTo(leader);
    assertThat(Clusters.getMap(cluster).getAssignment(0).getPreferredLeader())
        .isEqualTo(leader.getAddress());

    AdminResult result =
        Clusters.editMap(cluster, new MapEditRequest.MoveLeader(0, leader.getAddress()));

    cluster.runFor(Duration.ofSeconds(2));
    assertThat(new ByteReader(result.body()).readVarLong())
        .isEqualTo(Clusters.getMap(cluster).getAssignment(0).handoverVersion());
    assertThat(cluster.findLeader(0)).contains(leader);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).contains(leader);
    loads.forEach(IncrementLoad::stop);
    loads.forEach(load -> load.verifyAllCommitted(Clusters.HANDOVER_LATENCY));
  }

  @Test
  void balancerUndoesAnUnevenMoveOnlyAfterItHasTakenEffect() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    SimulatedNode destination = Clusters.getFollowers(cluster, 0).getFirst();

    Clusters.editMap(cluster, new MapEditRequest.MoveLeader(0, destination.getAddress()));
    cluster.runFor(Duration.ofSeconds(9));

    assertThat(Clusters.getLedShards(destination)).hasSize(3).contains(0);
    Clusters.waitUntil(
        cluster, "the move is undone", () -> Clusters.isBalanced(cluster.getNodes(), 6));
  }

  @Test
  void returnsAHotShardToItsPreferredLeaderWithoutTheBalancer() {
    SimulatedCluster cluster =
        Clusters.createBuilder(3)
            .configureNodes(config -> config.setBalancerEnabled(false))
            .start();
    startHotShard(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode leader = cluster.awaitLeader(0);

    restartGracefully(cluster, leader);
    assertThat(cluster.awaitLeader(0)).isNotEqualTo(leader);
    cluster.runFor(Duration.ofSeconds(12));

    assertThat(cluster.awaitLeader(0)).isEqualTo(leader);
  }

  @Test
  void splitsASubtreeThatOutgrowsItsShardAtItsBranches() {
    SimulatedCluster cluster =
        Clusters.createBuilder(3)
            .configureNodes(config -> config.setSplitThresholdBytes(10_000))
            .start();
    Ref<TreeNode> root = Clusters.createOnShard(cluster, 0);
    cluster.getClient().call(root, TreeNode::addChildren, 60);
    List<Ref<TreeNode>> branches = getChildren(root, 60);
    branches.forEach(branch -> cluster.getClient().call(branch, TreeNode::addChildren, 10));
    IncrementLoad load = new IncrementLoad(cluster, branches);

    cluster.runFor(Duration.ofSeconds(20));
    long movedCount = cluster.getCounters().get("placement.contexts_split_off");
    cluster.runFor(Duration.ofSeconds(5));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
    assertThat(cluster.getCounters()).containsEntry("placement.contexts_split_off", movedCount);
    assertThat(branches)
        .filteredOn(branch -> cluster.findHomeShard(branch) == 0)
        .hasSizeBetween(10, 25);
    for (Ref<TreeNode> branch : branches) {
      assertThat(getChildren(branch, 10))
          .extracting(cluster::findHomeShard)
          .containsOnly(cluster.findHomeShard(branch));
    }
  }

  @Test
  void movesAContextOnRequestAndNamesAMissingOne() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Ref<TreeNode> root = Clusters.createOnShard(cluster, 0);
    cluster.getClient().call(root, TreeNode::addChildren, 2);

    cluster.runUntilSettled();
    AdminResult result = moveContext(cluster, root, 4);
    cluster.runUntilSettled();

    assertThat(SystemEvents.decodeMovedCount(result.body())).isEqualTo(3);
    assertThat(getChildren(root, 2)).extracting(cluster::findHomeShard).containsOnly(4);
    assertThat(moveContext(cluster, Ref.of(TreeNode.class, "absent"), 4).getText())
        .contains("absent");
  }

  private static AdminResult moveContext(
      SimulatedCluster cluster, Ref<TreeNode> context, int shard) {
    return Clusters.runOnLeader(
        cluster,
        shard,
        ContextMoveRequest.COMMAND,
        new ContextMoveRequest(StoredNames.getContextKey(context), shard, 100));
  }

  private static List<Ref<TreeNode>> getChildren(Ref<TreeNode> parent, int childCount) {
    return IntStream.range(0, childCount)
        .mapToObj(index -> Ref.of(TreeNode.class, parent.getId() + "." + index))
        .toList();
  }

  /** Sends 2,500 increments per second to shard 0. */
  private static List<IncrementLoad> startHotShard(SimulatedCluster cluster) {
    Ref<TreeNode> root = Clusters.createOnShard(cluster, 0);
    cluster.getClient().call(root, TreeNode::addChildren, 25);
    return getChildren(root, 25).stream()
        .map(child -> new IncrementLoad(cluster, List.of(child)))
        .toList();
  }

  private static void restartGracefully(SimulatedCluster cluster, SimulatedNode node) {
    node.execute(() -> node.getNode().handOverLeadership(node::crash));
    cluster.runFor(Duration.ofSeconds(3));
    node.restart();
    cluster.runUntil(() -> node.getNode().isReady(), node + " is ready");
  }

  private static void drainNodes(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    AdminResult result =
        Clusters.editMap(
            cluster,
            new MapEditRequest.SetDraining(
                nodes.stream().map(SimulatedNode::getAddress).toList(), true));
    assertThat(result.isSuccess()).as(result.getText()).isTrue();
  }
}

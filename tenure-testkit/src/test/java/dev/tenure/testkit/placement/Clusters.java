package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.ClusterCommands;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.placement.ReplicaReport;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Starts simulated clusters of {@link TreeNode}s, and observes their placement. */
final class Clusters {
  static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(8);

  /** The longest latency that the failure of a node may cause. */
  static final Duration FAILOVER_LATENCY = Duration.ofSeconds(1);

  /** The longest latency that a planned change may cause. It leaves no room for a timeout. */
  static final Duration HANDOVER_LATENCY = Duration.ofMillis(100);

  static final ApplicationCode APPLICATION = ApplicationLoader.loadClasses(TreeNode.class);

  private Clusters() {}

  static SimulatedCluster.Builder createBuilder(int nodeCount) {
    return SimulatedCluster.builder(APPLICATION)
        .setNodeCount(nodeCount)
        .configureNodes(config -> config.setFailureTimeout(FAILURE_TIMEOUT));
  }

  /** Returns a cluster whose controller has seen every shard start. */
  static SimulatedCluster startCluster(int nodeCount) {
    SimulatedCluster cluster = createBuilder(nodeCount).start();
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  static Ref<TreeNode> createOnShard(SimulatedCluster cluster, int shard) {
    Ref<TreeNode> ref =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Ref.of(TreeNode.class, "root" + index))
            .filter(candidate ->
                StoredNames.getContextKey(candidate).getHashShard(cluster.getShardCount()) == shard)
            .findFirst()
            .orElseThrow();
    cluster.getClient().create(TreeNode::new, ref.getId());
    return ref;
  }

  /** Returns the newest map that any node has. */
  static ClusterMap getMap(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> node.getNode().getMap())
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElseThrow();
  }

  static List<SimulatedNode> getReplicas(SimulatedCluster cluster, int shard) {
    List<Address> replicas = getMap(cluster).getAssignment(shard).replicas();
    return cluster.getNodes().stream()
        .filter(node -> replicas.contains(node.getAddress()))
        .toList();
  }

  static List<SimulatedNode> getFollowers(SimulatedCluster cluster, int shard) {
    SimulatedNode leader = cluster.awaitLeader(shard);
    return getReplicas(cluster, shard).stream().filter(node -> !node.equals(leader)).toList();
  }

  /** Returns the shards of which {@code node} really has a replica, without the metadata group. */
  static List<Integer> getHostedShards(SimulatedNode node) {
    return node.getNode().getStatus().replicas().stream()
        .map(ReplicaReport::shard)
        .filter(shard -> shard >= 0)
        .toList();
  }

  static List<Integer> getLedShards(SimulatedNode node) {
    return getHostedShards(node).stream()
        .filter(shard -> node.getReplicaStatus(shard).isLeader())
        .toList();
  }

  /** Returns whether every Raft group has three voters, which are the ones that the map assigns. */
  static boolean isFullyReplicated(SimulatedCluster cluster) {
    ClusterMap map = getMap(cluster);
    return map.getShardIds().stream()
        .allMatch(shard ->
            cluster
                .findLeader(shard)
                .map(leader -> leader.getReplicaStatus(shard).voters())
                .filter(voters ->
                    voters.size() == 3 && voters.containsAll(map.getAssignment(shard).getHosts()))
                .isPresent());
  }

  static boolean isBalanced(List<SimulatedNode> nodes, int shardCount) {
    return nodes.stream()
        .allMatch(node ->
            isFairShare(getHostedShards(node).size(), 3 * shardCount, nodes.size())
                && isFairShare(getLedShards(node).size(), shardCount, nodes.size()));
  }

  static void restartEmpty(SimulatedNode node) {
    node.losePower();
    node.getDisk().eraseFiles();
    node.restart();
  }

  static AdminResult recoverShard(SimulatedCluster cluster, SimulatedNode node, int shard) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    byte[] arguments = new ByteWriter().writeInt(shard).toByteArray();
    node.execute(() ->
        node.getNode()
            .getAdminRegistry()
            .executeCommand(ClusterCommands.RECOVER_SHARD, arguments, result::complete));
    return cluster.await(result);
  }

  static AdminResult editMap(SimulatedCluster cluster, MapEditRequest edit) {
    return runOnLeader(cluster, ClusterMap.METADATA_SHARD, MapEditRequest.COMMAND, edit);
  }

  static AdminResult runOnLeader(
      SimulatedCluster cluster, int shard, String command, Message arguments) {
    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    cluster.getClients().getFirst().sendAdminCommand(shard, command, arguments, result::complete);
    return cluster.await(result);
  }

  /** Runs for up to two simulated minutes, until {@code condition} holds. */
  static void waitUntil(SimulatedCluster cluster, String description, BooleanSupplier condition) {
    for (int count = 0; count < 1200 && !condition.getAsBoolean(); count++) {
      cluster.runFor(Duration.ofMillis(100));
    }
    assertThat(condition.getAsBoolean()).as("%s, in %s", description, getMap(cluster)).isTrue();
  }

  private static boolean isFairShare(int share, int total, int nodeCount) {
    return share == total / nodeCount || share == Math.ceilDiv(total, nodeCount);
  }
}

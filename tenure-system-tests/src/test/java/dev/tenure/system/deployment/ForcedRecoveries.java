package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Makes a shard of a simulated cluster lose the end of its log, and recovers it. */
public final class ForcedRecoveries {
  private ForcedRecoveries() {}

  /** Returns the settings of a cluster whose two shards share no node. */
  public static SimulatedCluster.Builder createBuilder(CodeBundle bundle) {
    return SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
        .setNodeCount(6)
        .configureNodes(config -> config.setShardCount(2).setBalancerEnabled(false));
  }

  /**
   * Returns the first id with {@code prefix} of a context of {@code className} on {@code
   * hashShard}.
   */
  public static String findId(String className, String prefix, int hashShard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> prefix + index)
        .filter(
            id -> new ContextKey(StoredNames.computeId(className), id).getHashShard(2) == hashShard)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Runs {@code events} while one replica of {@code shard} is down, and recovers the shard from
   * that replica, or from an empty one if {@code isSurvivorEmpty}. Returns the reported damage.
   */
  public static Map<ContextKey, Damage> recoverWithout(
      SimulatedCluster cluster, int shard, boolean isSurvivorEmpty, Runnable events) {
    rollBackShard(cluster, shard, isSurvivorEmpty, events);
    return new AdminConnection(cluster).reconcileShards();
  }

  /** Moves {@code context} to {@code shard}, without its members. */
  public static void moveContext(SimulatedCluster cluster, ContextKey context, int shard) {
    AdminResult result =
        cluster.await(
            ApplicationJars.createCommandSender(cluster)
                .sendToLeader(
                    shard, ContextMoveRequest.COMMAND, new ContextMoveRequest(context, shard, 0)));
    assertThat(result.isSuccess()).as(result.getText()).isTrue();
  }

  /** Like {@link #recoverWithout}, but leaves {@code shard} fenced. */
  public static void rollBackShard(
      SimulatedCluster cluster, int shard, boolean isSurvivorEmpty, Runnable events) {
    cluster.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> replicas =
        cluster.getNodes().stream().filter(node -> node.getReplicaStatus(shard) != null).toList();
    SimulatedNode survivor = replicas.getLast();
    survivor.crash();
    events.run();
    cluster.runUntilSettled();
    for (SimulatedNode node : isSurvivorEmpty ? replicas : replicas.subList(0, 2)) {
      node.losePower();
      node.getDisk().eraseFiles();
    }
    survivor.restart();
    cluster.runFor(Duration.ofSeconds(5));
    ReplicationHost replication = survivor.getNode().getReplicationHost();
    survivor.execute(() -> replication.getGroups().forEach(replication::forceSoleMembership));
    cluster.awaitLeader(shard);
    replicas.subList(0, 2).forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(1));
  }
}

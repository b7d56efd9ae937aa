package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.client.Till;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four nodes that are too full to take over the replicas of one of them. */
class RebuildStorageTest {
  private static final long HEAP_BYTES = 4 << 20;
  private static final long LIMIT_BYTES = HEAP_BYTES / 4;

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Till.class))
          .setNodeCount(4)
          .configureNodes(config ->
              config
                  .setShardCount(4)
                  .setPlacement(PlacementPolicy.SCATTER)
                  .setBalancerEnabled(false)
                  .setFailureTimeout(Duration.ofSeconds(5))
                  .setProtocolOptions(ProtocolOptions.DEFAULT.withHeapBytes(HEAP_BYTES)))
          .start();
  private final TenureClient client = cluster.getClient();
  private final List<Ref<Till>> tills =
      IntStream.range(0, 200).mapToObj(index -> client.create(Till::new, "till" + index)).toList();

  @BeforeEach
  void fillNodes() {
    for (int index = 0; getMaxUsedBytes() < LIMIT_BYTES * 95 / 100; index++) {
      Ref<Till> till = tills.get(index % tills.size());
      client.call(till, Till::addReceipts, asContext(till), 1);
    }
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void rebuildWaitsForANodeWithStorage() {
    SimulatedNode lostNode = cluster.getNodes().getLast();
    lostNode.crash();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(getMaxUsedBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
    assertThat(Clusters.getMap(cluster).getHostedShards(lostNode.getAddress()))
        .anyMatch(shard -> shard != ClusterMap.METADATA_SHARD);
    tills.forEach(till -> assertThat(client.call(till, Till::deposit, 1L)).isEqualTo(1));

    cluster.addNode();
    Clusters.waitUntil(
        cluster,
        "the lost node has no replica",
        () -> Clusters.getMap(cluster).getHostedShards(lostNode.getAddress()).isEmpty());
    tills.forEach(till -> assertThat(client.call(till, Till::getBalance)).isEqualTo(1));
  }

  @Test
  void operatorCannotMoveAReplicaThatDoesNotFit() {
    List<Address> replicas = Clusters.getMap(cluster).getAssignment(0).replicas();
    Address destination =
        cluster.getNodes().stream()
            .map(SimulatedNode::getAddress)
            .filter(node -> !replicas.contains(node))
            .findFirst()
            .orElseThrow();

    CompletableFuture<AdminResult> result = new CompletableFuture<>();
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD,
            MapEditRequest.COMMAND,
            new MapEditRequest.MoveReplica(0, replicas.getLast(), destination),
            result::complete);

    assertThat(cluster.await(result).getText()).contains("does not fit within the storage limit");
  }

  private long getMaxUsedBytes() {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .mapToLong(node -> node.getCounters().readGauges().get("store.used_bytes"))
        .max()
        .orElseThrow();
  }
}

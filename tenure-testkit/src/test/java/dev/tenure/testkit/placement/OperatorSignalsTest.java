package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.testkit.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node tells its operator without being asked. */
class OperatorSignalsTest {
  @Test
  void countersForAlertsStartAtZero() {
    assertThat(Clusters.startCluster(3).getNodes().getFirst().getNode().getStatus().counters())
        .containsEntry("outbox.refused_events", 0L)
        .containsEntry("disk.damaged_files", 0L)
        .containsKeys("reply.refused", "routing.no_majority_replies");
  }

  @Test
  void nodeReportsFoundingOptionsThatDifferFromItsCluster() {
    List<NodeConfig.Builder> configs = new ArrayList<>();
    SimulatedCluster cluster =
        Clusters.createBuilder(3)
            .configureNodes(config -> configs.add(config.setShardCount(4)))
            .start();
    assertThat(cluster.getCounters()).doesNotContainKey("placement.ignored_options");

    configs.getFirst().setShardCount(8).setReplicationFactor(5);
    Node node = cluster.addNode().getNode();
    cluster.runUntil(node::isReady, "the node has joined");

    assertThat(cluster.getCounters()).containsEntry("placement.ignored_options", 2L);
  }
}

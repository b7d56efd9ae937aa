package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.server.topology.ClusterStatus;
import dev.tenure.system.deployment.ApplicationJars;
import dev.tenure.system.deployment.first.Journal;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What {@code drain} reports when it times out. */
class DrainBlockersTest {
  @Test
  void namesTheShardAndWhatItWaitsFor() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(
                ApplicationLoader.loadClassFiles(ApplicationJars.readClassFiles(Journal.class)))
            .configureNodes(config -> config.setShardCount(1).setBalancerEnabled(false))
            .start();
    SimulatedNode source = cluster.getNodes().getLast();
    SimulatedNode destination = cluster.addNode();
    cluster.runFor(Duration.ofSeconds(3));
    destination.pause();
    cluster.runFor(Duration.ofSeconds(2));
    cluster
        .getClients()
        .getFirst()
        .sendAdminCommand(
            ClusterMap.METADATA_SHARD,
            MapEditRequest.COMMAND,
            new MapEditRequest.SetDraining(List.of(source.getAddress()), true),
            _ -> {});
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(describeBlockers(cluster, source))
        .anyMatch(line -> line.startsWith("shard 0 on node2:7000 has no destination yet"));

    cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.channel() == Channel.REPLICATION
                && packet.destination().equals(destination.getAddress()));
    destination.resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(describeBlockers(cluster, source))
        .contains("shard 0 on node2:7000 waits for [node3:7000] to answer and catch up");
  }

  private static List<String> describeBlockers(SimulatedCluster cluster, SimulatedNode source) {
    Map<Address, NodeStatus> statuses =
        cluster.getNodes().stream()
            .filter(SimulatedNode::isRunning)
            .collect(
                Collectors.toMap(SimulatedNode::getAddress, node -> node.getNode().getStatus()));
    return new ClusterStatus(
            cluster.awaitLeader(ClusterMap.METADATA_SHARD).getNode().getMap(), statuses, Map.of())
        .describeDrainBlockers(source.getAddress());
  }
}

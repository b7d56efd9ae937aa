package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.node.Node;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BootstrapTest {
  private static final Address SEED = new Address("seed", 1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "7, 3", "7, 5"})
  void foundsOneClusterThatServes(int nodeCount, int replicationFactor) {
    SimulatedCluster cluster =
        Clusters.createBuilder(nodeCount)
            .configureNodes(config -> config.setReplicationFactor(replicationFactor))
            .start();
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);
    cluster.runFor(Duration.ofSeconds(3));

    load.verifyAllCommitted(Clusters.HANDOVER_LATENCY);
    assertThat(cluster.getCounters()).containsEntry("placement.clusters_founded", 1L);
    assertThat(cluster.getNodes()).allMatch(node -> Clusters.getLedShards(node).size() == 2);
    assertThat(cluster.awaitLeader(0).getReplicaStatus(0).voters())
        .hasSize(Math.min(nodeCount, replicationFactor));
  }

  @Test
  void survivesAPowerLossAtAnyMomentOfFounding() {
    for (int delayMs = 0; delayMs < 1500; delayMs += 1 + delayMs / 4) {
      Simulation attempt = new Simulation(delayMs);
      SimulatedNetwork attemptNetwork = new SimulatedNetwork(attempt);
      NodeConfig config = NodeConfig.builder(List.of(SEED)).setInitialNodeCount(3).build();
      List<Node> restartedNodes = new ArrayList<>();
      for (Address address : List.of(SEED, new Address("second", 1), new Address("third", 1))) {
        StandaloneNode node =
            new StandaloneNode(attempt, attemptNetwork, address, config).foundCluster();
        attempt.schedule(
            TimeUnit.MILLISECONDS.toNanos(delayMs), () -> restartedNodes.add(node.cyclePower()));
      }

      attempt.runFor(Duration.ofSeconds(10));

      assertThat(restartedNodes)
          .as("power loss after %d ms", delayMs)
          .extracting(node -> node.getStatus().problem())
          .containsExactly("", "", "");
    }
  }

  @Test
  void explainsWhyItCannotFound() {
    Node seed = startNode(SEED, NodeConfig.builder(List.of(SEED)).setInitialNodeCount(2));
    Node other =
        startNode(
            new Address("other", 1),
            NodeConfig.builder(List.of(SEED)).setInitialNodeCount(2).setShardCount(9));
    Node joiner = startNode(new Address("joiner", 1), NodeConfig.builder(List.of(SEED)));

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(seed.getStatus().problem())
        .contains("other:1 has 9 shards", "seed:1 has 2 shards per loop");
    assertThat(seed.tryFoundCluster().isRefused()).isTrue();
    assertThat(other.getStatus().problem()).contains("9 shards", "differ", "2 shards per loop");
    assertThat(joiner.getMap()).isNull();
  }

  @Test
  void foundsOnlyWhenAskedAndAllInitialNodesRun() {
    NodeConfig.Builder config = NodeConfig.builder(List.of(SEED)).setInitialNodeCount(2);
    Node seed = startNode(SEED, config);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(seed.tryFoundCluster().problem()).contains("1 of 2 initial nodes");

    Node other = startNode(new Address("other", 1), config);
    other.tryFoundCluster();
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(List.of(seed, other))
        .allMatch(
            node -> node.getMap() == null && node.getStatus().problem().contains("tenure found"));

    seed.tryFoundCluster();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(List.of(seed, other)).allMatch(Node::isReady);
  }

  @Test
  void refusesToFoundWithDifferentApplications() {
    NodeConfig config = NodeConfig.builder(List.of(SEED)).setInitialNodeCount(2).build();
    Node seed =
        new StandaloneNode(simulation, network, SEED, config.withApplicationDigest("old"))
            .foundCluster()
            .getNode();
    Node other =
        new StandaloneNode(
                simulation, network, new Address("other", 1), config.withApplicationDigest("new"))
            .getNode();

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(seed.getMap()).isNull();
    assertThat(other.getStatus().problem())
        .contains("other:1 has application jar new", "seed:1 has application jar old");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void soleNodeAdmitsNoOtherUntilItsSeedsWouldExposeAnOldDisk(int replicationFactor) {
    List<Address> seeds =
        List.of(SEED, new Address("second", 1), new Address("third", 1))
            .subList(0, replicationFactor / 2 + 1);
    NodeConfig.Builder config =
        NodeConfig.builder(List.of(SEED))
            .setInitialNodeCount(1)
            .setReplicationFactor(replicationFactor);
    StandaloneNode founder =
        new StandaloneNode(simulation, network, SEED, config.build()).foundCluster();
    simulation.runFor(Duration.ofSeconds(5));
    founder.restart(SEED, NodeConfig.builder(seeds.subList(0, seeds.size() - 1)).build());
    Node joiner = startNode(seeds.get(1), NodeConfig.builder(List.of(SEED)));

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(joiner.getMap()).isNull();

    founder.restart(SEED, NodeConfig.builder(seeds).build());
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(joiner.isReady()).isTrue();
  }

  @Test
  void twoFoundersOfFiveReplicasAdmitNoNodeUntilTheirSeedsNameOne() {
    List<Address> founders = List.of(SEED, new Address("second", 1));
    Address third = new Address("third", 1);
    NodeConfig.Builder config =
        NodeConfig.builder(founders).setInitialNodeCount(2).setReplicationFactor(5);
    StandaloneNode first =
        new StandaloneNode(simulation, network, SEED, config.build()).foundCluster();
    startNode(founders.getLast(), config);
    simulation.runFor(Duration.ofSeconds(5));
    Node joiner = startNode(third, NodeConfig.builder(founders));

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(joiner.getMap()).isNull();

    first.restart(SEED, NodeConfig.builder(List.of(SEED, third)).build());
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(joiner.isReady()).isTrue();
  }

  @Test
  void replacementWithoutSeedsRejoins() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    Address address = cluster.getNodes().getLast().getAddress();
    cluster.getNodes().getLast().crash();
    NodeConfig config = NodeConfig.builder(List.of(address)).setInitialNodeCount(1).build();
    Node replacement =
        new StandaloneNode(cluster.getSimulation(), cluster.getNetwork(), address, config)
            .getNode();

    cluster.runUntil(replacement::isReady, "the replacement is ready");

    assertThat(replacement.getMap().clusterId()).isEqualTo(Clusters.getMap(cluster).clusterId());
  }

  @Test
  void stopsOnTheDirectoryOfAnotherClusterThanThatOfItsSeeds() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    List<Address> seeds = cluster.getNodes().stream().map(SimulatedNode::getAddress).toList();
    cluster.getNodes().getLast().crash();
    NodeConfig config = NodeConfig.builder(List.of(seeds.getLast())).setInitialNodeCount(1).build();
    StandaloneNode node =
        new StandaloneNode(cluster.getSimulation(), cluster.getNetwork(), seeds.getLast(), config)
            .foundCluster();
    cluster.runUntil(node.getNode()::isReady, "the second cluster is founded");
    long foreignId = node.getNode().getMap().clusterId();

    node.restart(seeds.getLast(), NodeConfig.builder(seeds).build());

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(5)))
        .hasStackTraceContaining(ClusterMap.formatClusterId(foreignId))
        .hasStackTraceContaining(ClusterMap.formatClusterId(Clusters.getMap(cluster).clusterId()));
  }

  @Test
  void wipedFirstSeedRejoinsWhileAsManyNewNodesStart() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    IncrementLoad load = IncrementLoad.startOnAllShards(cluster);

    Clusters.restartEmpty(cluster.getNodes().getFirst());
    IntStream.range(0, 3).forEach(_ -> cluster.addNode());
    Clusters.waitUntil(
        cluster,
        "every node is ready",
        () -> cluster.getNodes().stream().allMatch(node -> node.getNode().isReady()));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
    assertThat(cluster.getCounters()).containsEntry("placement.clusters_founded", 1L);
  }

  @Test
  void wipedOnlySeedLearnsOfItsClusterFromItsPeers() {
    NodeConfig config = NodeConfig.builder(List.of(SEED)).setInitialNodeCount(3).build();
    StandaloneNode seed = new StandaloneNode(simulation, network, SEED, config).foundCluster();
    Node peer = new StandaloneNode(simulation, network, new Address("second", 1), config).getNode();
    Node otherPeer =
        new StandaloneNode(simulation, network, new Address("third", 1), config).getNode();
    simulation.runFor(Duration.ofSeconds(5));

    seed.crash();
    Node replacement = new StandaloneNode(simulation, network, SEED, config).getNode();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(List.of(replacement, otherPeer))
        .allMatch(node -> node.isReady() && node.getMap().clusterId() == peer.getMap().clusterId());
  }

  @Test
  void ignoresANodeOfAnotherClusterAtAMembersAddress() {
    SimulatedCluster cluster = Clusters.startCluster(3);
    SimulatedNode member = cluster.getNodes().getLast();
    member.crash();
    NodeConfig config =
        NodeConfig.builder(List.of(member.getAddress())).setInitialNodeCount(1).build();
    Node foreignNode =
        new StandaloneNode(
                cluster.getSimulation(), cluster.getNetwork(), member.getAddress(), config)
            .foundCluster()
            .getNode();
    IncrementLoad load = IncrementLoad.startOnShards(cluster, IntStream.of(0, 1));

    cluster.runFor(Duration.ofSeconds(5));

    load.verifyAllCommitted(Clusters.FAILOVER_LATENCY);
    assertThat(foreignNode.getStatus().counters().get("node.foreign_messages")).isPositive();
    assertThat(foreignNode.getStatus().replicas())
        .allMatch(replica -> replica.isLeader() && replica.sizeBytes() == 0);
  }

  private Node startNode(Address address, NodeConfig.Builder config) {
    return new StandaloneNode(simulation, network, address, config.build()).getNode();
  }
}

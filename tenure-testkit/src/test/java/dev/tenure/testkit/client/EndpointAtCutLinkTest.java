package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's HTTP endpoint is a client, which reaches the nodes that its machine reaches. */
class EndpointAtCutLinkTest {
  private SimulatedCluster cluster;
  private List<Ref<Till>> tills;

  @Test
  void endpointOfTheDegradedEndServesEveryShard() {
    startCluster(3);
    List<Address> leadingEnds = cutFirstLink();

    cluster
        .getNetwork()
        .partition(List.of(cluster.getClients().getFirst().getAddress()), leadingEnds);
    readRepeatedly();

    readAllTills().forEach(Outcome::getOrThrow);
  }

  /** Each side has the only majority of some shard, so no handover helps. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void endpointOnOneSideOfABridgeServesEveryShardUntilTheLinksHeal(int bridgeIndex) {
    startCluster(5);
    List<Address> nodes =
        new ArrayList<>(cluster.getNodes().stream().map(SimulatedNode::getAddress).toList());
    nodes.remove(bridgeIndex);
    nodes.add(cluster.getClients().getFirst().getAddress());
    cluster.getNetwork().partition(nodes.subList(0, 2), nodes.subList(2, 5));
    readRepeatedly();

    readAllTills().forEach(Outcome::getOrThrow);

    cluster.healPartitions();
    readRepeatedly();
    long relayedCount = cluster.getCounters().get("network.relayed_messages");
    readAllTills().forEach(Outcome::getOrThrow);
    assertThat(cluster.getCounters()).containsEntry("network.relayed_messages", relayedCount);
  }

  /** The links form a chain: the client, the degraded end, the third node, the leading end. */
  @Test
  void leaderBehindTwoRelaysIsNotReportedAsALostMajority() {
    startCluster(3);
    List<Address> unreachableNodes = new ArrayList<>(cutFirstLink());
    unreachableNodes.add(cluster.getNodes().get(2).getAddress());
    cluster
        .getNetwork()
        .partition(List.of(cluster.getClients().getFirst().getAddress()), unreachableNodes);
    readRepeatedly();

    assertThat(readAllTills())
        .filteredOn(Outcome.Refused.class::isInstance)
        .map(outcome -> ((Outcome.Refused<Long>) outcome).reason())
        .isNotEmpty()
        .allMatch(reason -> reason.startsWith("deadline exceeded"));
  }

  /** The links form a chain: the client, node 0, node 1, and the three other nodes. */
  @Test
  void replicasBehindTwoRelaysAreNotReportedAsALostMajority() {
    startCluster(5);
    List<Address> nodes = cluster.getNodes().stream().map(SimulatedNode::getAddress).toList();
    List<Address> distantNodes = nodes.subList(2, 5);
    ClusterMap map = cluster.getNodes().getFirst().getNode().getMap();
    Ref<Till> distantTill =
        tills.stream()
            .filter(till ->
                distantNodes.containsAll(map.getAssignment(cluster.findHomeShard(till)).getHosts()))
            .findFirst()
            .orElseThrow();
    cluster
        .getNetwork()
        .partition(List.of(cluster.getClients().getFirst().getAddress()), nodes.subList(1, 5));
    cluster.getNetwork().partition(nodes.subList(0, 1), distantNodes);
    cluster.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> cluster.getClient().call(distantTill, Till::getBalance))
        .isInstanceOf(RefusedException.class)
        .hasMessageStartingWith("deadline exceeded");
    new TenureClient(cluster.addClient()).call(distantTill, Till::getBalance);
  }

  /** Cuts the link between the first two nodes, and returns the end that remains a leader. */
  private List<Address> cutFirstLink() {
    List<SimulatedNode> ends = cluster.getNodes().subList(0, 2);
    cluster
        .getNetwork()
        .partition(List.of(ends.get(0).getAddress()), List.of(ends.get(1).getAddress()));
    readRepeatedly();
    List<Address> leadingEnds =
        ends.stream()
            .filter(node -> node.getNode().getStatus().degradation().isEmpty())
            .map(SimulatedNode::getAddress)
            .toList();
    assertThat(leadingEnds).hasSize(1);
    return leadingEnds;
  }

  private void startCluster(int nodeCount) {
    cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Till.class))
            .setNodeCount(nodeCount)
            .start();
    tills =
        IntStream.range(0, 30)
            .mapToObj(index -> cluster.getClient().create(Till::new, "v" + index))
            .toList();
  }

  private void readRepeatedly() {
    for (int count = 0; count < 10; count++) {
      readAllTills();
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  private List<Outcome<Long>> readAllTills() {
    List<CompletableFuture<Outcome<Long>>> reads =
        tills.stream().map(till -> cluster.getClient().submit(till, Till::getBalance)).toList();
    return reads.stream().map(cluster::awaitOutcome).toList();
  }
}

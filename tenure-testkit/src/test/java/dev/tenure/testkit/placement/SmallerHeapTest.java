package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.client.Till;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallerHeapTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeThatReturnsWithASmallerHeapKeepsOnlyTheReplicasThatFit(boolean isDiskEmpty) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Till.class))
            .setNodeCount(4)
            .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
            .start();
    TenureClient client = cluster.getClient();
    List<Ref<Till>> tills =
        IntStream.range(0, 200).mapToObj(index -> client.create(Till::new, "t" + index)).toList();
    tills.forEach(till -> client.call(till, Till::addReceipts, asContext(till), 10));
    SimulatedNode node = cluster.getNodes().getLast();
    long limitBytes = getUsedBytes(node) * 2 / 3;

    node.setHeapBytes(4 * limitBytes);
    if (isDiskEmpty) {
      Clusters.restartEmpty(node);
    } else {
      node.restart();
    }
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(getUsedBytes(node)).isBetween(limitBytes / 2, limitBytes);
    assertThat(Clusters.isFullyReplicated(cluster)).isTrue();
    long mapVersion = Clusters.getMap(cluster).version();
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(Clusters.getMap(cluster).version()).as("no replica returns").isEqualTo(mapVersion);
    client.call(tills.getFirst(), Till::addReceipts, asContext(tills.getFirst()), 1);
    cluster.checkInvariants();
  }

  private static long getUsedBytes(SimulatedNode node) {
    return node.getCounters().readGauges().get("store.used_bytes");
  }
}

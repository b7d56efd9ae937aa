package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.system.issues.StarvedNodesTest.Tally;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages, timers and completed syncs wait for seconds in a node's queue, and nothing fails. */
@TenureTest(value = Tally.class, nodeCount = 6)
class SlowNodeTest {
  @Test
  void longQueuesAreNoStalledDisks(SimulatedCluster cluster) {
    runSlowly(cluster, cluster.getNodes(), Duration.ofMillis(30));

    assertThat(cluster.getCounters())
        .doesNotContainKeys(
            "replication.disk_handovers",
            "replication.disk_resignations",
            "replication.leader_timeouts",
            "replication.majorities_lost");
  }

  @Test
  void aLongQueueIsNoCutLink(SimulatedCluster cluster) {
    PacketFilter relayed =
        cluster.getNetwork().copyPackets(packet -> packet.channel() == Channel.RELAY);

    runSlowly(cluster, List.of(cluster.getNodes().getLast()), Duration.ofMillis(20));

    assertThat(relayed.hasPackets()).isFalse();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The requests are only load.
  private static void runSlowly(
      SimulatedCluster cluster, List<SimulatedNode> nodes, Duration messageCost) {
    TenureClient client = cluster.getClient();
    List<Ref<Tally>> tallies =
        IntStream.range(0, 200).mapToObj(index -> client.create(Tally::new, "t" + index)).toList();
    cluster.runFor(Duration.ofSeconds(3));
    nodes.forEach(node -> node.setMessageCost(messageCost));
    for (int index = 0; index < 20_000; index++) {
      client.submit(tallies.get(index % tallies.size()), Tally::incrementCount);
      cluster.runFor(Duration.ofMillis(1));
    }
    nodes.forEach(node -> node.setMessageCost(Duration.ZERO));
  }
}

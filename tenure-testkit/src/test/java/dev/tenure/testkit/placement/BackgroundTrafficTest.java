package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BackgroundTrafficTest {
  @Test
  void busiestIdleNodeSendsNoMoreInAClusterOfTenTimesTheSize() {
    assertThat((double) countMessagesOfBusiestNode(120))
        .isLessThan(1.2 * countMessagesOfBusiestNode(12));
  }

  private static long countMessagesOfBusiestNode(int nodeCount) {
    SimulatedCluster cluster = Clusters.startCluster(nodeCount);
    cluster.runFor(Duration.ofSeconds(15));
    PacketFilter traffic = cluster.getNetwork().copyPackets(_ -> true);
    cluster.runFor(Duration.ofSeconds(12));
    Map<Address, Long> counts =
        traffic.getPackets().stream()
            .collect(Collectors.groupingBy(Packet::sender, Collectors.counting()));
    return Collections.max(counts.values());
  }
}

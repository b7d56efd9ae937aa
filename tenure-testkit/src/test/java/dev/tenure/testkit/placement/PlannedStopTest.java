package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Channel;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.client.Till;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is asked to stop must lead no shard when it exits. */
class PlannedStopTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Till.class)).setNodeCount(3).start();
  private final SimulatedNode stopping = cluster.getNodes().get(2);

  /** A node drains its HTTP requests for longer than a preferred leader waits for its shards. */
  @Test
  void noShardReturnsToANodeThatIsStopping() {
    long electionCount = countElectionsWon();
    stopping.execute(() -> stopping.getNode().handOverLeadership(() -> {}));
    cluster.runFor(Duration.ofSeconds(13));

    assertThat(countElectionsWon()).isEqualTo(electionCount);
    assertThat(listLedShards()).isEmpty();
  }

  /** Otherwise 'tenure upgrade wait' would let a second node stop before this one has exited. */
  @Test
  void nodeThatIsStoppingIsNotReady() {
    stopping.execute(() -> stopping.getNode().handOverLeadership(() -> {}));
    cluster.runFor(Duration.ofMillis(1));

    assertThat(stopping.getNode().getStatus().problem()).isEqualTo("this node is stopping");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void handoverSkipsASuccessorThatLags(int peerIndex) {
    SimulatedNode peer = cluster.getNodes().get(peerIndex);
    IntStream.range(0, 30).forEach(index -> cluster.getClient().create(Till::new, "t" + index));
    cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.channel() == Channel.REPLICATION
                && packet.sender().equals(peer.getAddress())
                && packet.destination().equals(stopping.getAddress()));
    cluster.runFor(Duration.ofMillis(400));
    assertThat(listLedShards()).isNotEmpty();
    stopping.execute(() -> stopping.getNode().handOverLeadership(() -> {}));
    cluster.runFor(Duration.ofMillis(700));

    assertThat(listLedShards()).isEmpty();
  }

  private long countElectionsWon() {
    return stopping.getCounters().getCounter("replication.elections_won").getValue();
  }

  private List<Integer> listLedShards() {
    return IntStream.range(0, cluster.getShardCount())
        .filter(shard -> cluster.findLeader(shard).filter(stopping::equals).isPresent())
        .boxed()
        .toList();
  }
}

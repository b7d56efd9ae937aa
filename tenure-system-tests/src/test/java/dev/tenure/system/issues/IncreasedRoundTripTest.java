package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lasting increase of a client's round-trip time is no overload. */
@TenureTest(IncreasedRoundTripTest.Counter.class)
class IncreasedRoundTripTest {
  @Context
  public static class Counter {
    @Id final String id;
    private long count;

    public Counter(String id) {
      this.id = id;
    }

    public long incrementCount() {
      return ++count;
    }
  }

  @Test
  void requestsCommitAfterTheRoundTripRisesTo2500Ms(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, Duration.ofMillis(2_500));
  }

  @Test
  void requestsCommitAfterTheRoundTripRisesTo1500Ms(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, Duration.ofMillis(1_500));
  }

  @Test
  void requestsCommitAfterTheRoundTripRisesTo700Ms(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, Duration.ofMillis(700));
  }

  @Test
  void requestsCommitAfterTheRoundTripRisesTo200Ms(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, Duration.ofMillis(200));
  }

  /** Sends 1,000 requests/s for 15 s, with {@code roundTrip} after the first 3 s. */
  private static void assertRequestsCommit(SimulatedCluster cluster, Duration roundTrip) {
    TenureClient client = cluster.getClient();
    List<Ref<Counter>> counters =
        IntStream.range(0, 120)
            .mapToObj(index -> client.create(Counter::new, "c" + index))
            .toList();
    List<CompletableFuture<Outcome<Long>>> outcomes = new ArrayList<>();
    for (int index = 0; index < 15_000; index++) {
      if (index == 3_000) {
        delayClientPackets(cluster, roundTrip.dividedBy(2));
      }
      outcomes.add(client.submit(counters.get(index % counters.size()), Counter::incrementCount));
      cluster.runFor(Duration.ofMillis(1));
    }
    outcomes.forEach(
        outcome -> assertThat(cluster.await(outcome)).isInstanceOf(Outcome.Committed.class));
  }

  private static void delayClientPackets(SimulatedCluster cluster, Duration delay) {
    Address address = cluster.getClients().getFirst().getAddress();
    cluster
        .getNetwork()
        .holdPackets(packet -> {
          if (!packet.sender().equals(address) && !packet.destination().equals(address)) {
            return false;
          }
          cluster
              .getSimulation()
              .schedule(delay.toNanos(), () -> cluster.getNetwork().injectPacket(packet));
          return true;
        });
  }
}

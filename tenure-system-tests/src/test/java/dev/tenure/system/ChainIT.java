package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.chaos.Polling;
import dev.tenure.client.Outcome;
import dev.tenure.server.fault.Gauge;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Advances a call chain across servers one step at a time, by holding messages at the nodes. */
@ExtendWith(SharedCluster.class)
final class ChainIT {
  private final ChaosCluster cluster;
  private final VertexFixture fixture;

  ChainIT(ChaosCluster cluster) {
    this.cluster = cluster;
    fixture = new VertexFixture(cluster);
  }

  @AfterEach
  void clearFaults() throws IOException {
    cluster.setFaultsOnAllNodes();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void chainTakesTwoReplicationRounds(int serverCount) throws IOException {
    List<Ref<Vertex>> chain = fixture.createChain(serverCount);
    LocalNode coordinator = fixture.findLeader(chain.getFirst());

    // Round 1: all participants log their grants before the coordinator hears from any.
    cluster.setFaultsOnAllNodes(NodeFault.HOLD_GRANTS);
    CompletableFuture<Outcome<Integer>> event = submitChainEvent(chain);
    Polling.waitUntil(
        "all grants are logged",
        () -> event.isDone() || cluster.sumGauge(Gauge.LOGGED_GRANTS) == serverCount - 1);
    assertThat(event).isNotDone();

    // Round 2: the coordinator acknowledges from its own log, while participants hear nothing.
    cluster.setFaultsOnAllNodes(NodeFault.HOLD_GRANTS, NodeFault.HOLD_PREPARES_AND_COMMITS);
    cluster.setFaults(coordinator, NodeFault.HOLD_PREPARES_AND_COMMITS);
    assertThat(event.join().getOrThrow()).isEqualTo(serverCount);
    assertThat(cluster.sumGauge(Gauge.LOGGED_GRANTS)).isEqualTo(serverCount - 1);
    assertThat(cluster.sumGauge(Gauge.DECISION_RECORDS)).isEqualTo(1);

    cluster.setFaultsOnAllNodes();
    assertThat(fixture.readValues(chain)).containsOnly(1L);
  }

  @Test
  void chainHoldsNoAccessWhileItHops() throws IOException {
    List<Ref<Vertex>> chain = fixture.createChainAndHoldFetches(TestCluster.NODE_COUNT);
    long initialRunCount = fixture.sumCounter("event.runs");
    CompletableFuture<Outcome<Integer>> event = submitChainEvent(chain);

    for (int hop = 1; hop < chain.size(); hop++) {
      long runCount = initialRunCount + hop;
      Polling.waitUntil(
          "the event is suspended in hop " + hop,
          () ->
              event.isDone()
                  || (fixture.sumCounter("event.runs") >= runCount && hasHeldMessages()));
      assertThat(event).isNotDone();
      assertThat(cluster.sumGauge(Gauge.ACCESSED_CONTEXTS)).as("access in hop %d", hop).isZero();
      cluster.setFaultsOnAllNodes(NodeFault.HOLD_FETCH_RESULTS);
    }

    cluster.setFaultsOnAllNodes();
    assertThat(event.join().getOrThrow()).isEqualTo(chain.size());
    assertThat(fixture.readValues(chain)).containsOnly(1L);
  }

  private boolean hasHeldMessages() throws IOException {
    return fixture.sumCounter("fault.held_messages")
        > fixture.sumCounter("fault.released_messages");
  }

  private CompletableFuture<Outcome<Integer>> submitChainEvent(List<Ref<Vertex>> chain) {
    return cluster.getClient().submit(chain.getFirst(), Vertex::incrementChain);
  }
}

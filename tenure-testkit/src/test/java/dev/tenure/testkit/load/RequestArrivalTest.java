package dev.tenure.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@TenureTest(value = CounterGroup.class, nodeCount = 1)
class RequestArrivalTest {
  /** With a fresh timeout, the event could commit after its client has given up. */
  @Test
  void requestThatOutwaitsItsTimeoutInTheNodesInputIsRefused(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<CounterGroup> group = client.create(CounterGroup::new, "group", 1);
    CounterGroup.Counter counter = OpenLoad.getCounter(0);
    client.call(group, CounterGroup::incrementBoth, counter, counter);
    SimulatedNode node = cluster.getNodes().getFirst();

    node.pause();
    CompletableFuture<Outcome<Void>> outcome =
        client.submit(group, CounterGroup::incrementBoth, counter, counter);
    cluster.runFor(Duration.ofSeconds(7));
    node.resume();

    assertThat(cluster.await(outcome)).isInstanceOf(Outcome.Refused.class);
  }
}

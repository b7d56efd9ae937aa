package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@TenureTest(Till.class)
class OutageRetryTest {
  @Test
  void retriesOutlastAnOutageAndRunEachEventOnce(SimulatedCluster cluster) {
    Ref<Till> till = cluster.getClient().create(Till::new, "till");
    List<String> reports = new ArrayList<>();
    TenureClient client =
        cluster
            .getClient()
            .withRetries(Duration.ofMinutes(1))
            .withListener((method, outcome, duration) ->
                reports.add(
                    "%s %s %s"
                        .formatted(
                            method.getName(),
                            outcome instanceof Outcome.Committed<?>,
                            duration.toSeconds() >= 20)));
    assertThat(client.checkHealth().isHealthy()).isTrue();
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(client.checkHealth().availableShardCount()).isZero();

    var unkeyed = client.submit(till, Till::deposit, 1L);
    var keyed = client.withIdempotencyKey("order-1").submit(till, Till::deposit, 10L);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.await(unkeyed).getOrThrow();
    cluster.await(keyed).getOrThrow();

    assertThat(cluster.getClient().call(till, Till::getBalance)).isEqualTo(11);
    assertThat(reports).containsExactly("deposit true true", "deposit true true");
  }
}

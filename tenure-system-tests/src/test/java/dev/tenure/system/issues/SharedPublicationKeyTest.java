package dev.tenure.system.issues;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two contended contexts on different shards publish 2,000 messages a second in total. */
@TenureTest(SharedPublicationKeyTest.Sequence.class)
class SharedPublicationKeyTest {
  private static final int RATE = 2_000;

  @Context
  public static class Sequence {
    @Id final String id;
    private int lastNumber;

    public Sequence(String id) {
      this.id = id;
    }

    public void publishNextNumber(String key) {
      Tenure.publish("numbers", key, ++lastNumber);
    }
  }

  @Test
  void contendedContextsPublishDifferentKeys(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, List.of("first", "second"));
  }

  @Test
  @ExpectedFailure(message = "receives more events than it can finish")
  void contendedContextsPublishOneKey(SimulatedCluster cluster) {
    assertRequestsCommit(cluster, List.of("first", "first"));
  }

  /** The context on shard {@code n} publishes {@code keys.get(n)}. */
  private static void assertRequestsCommit(SimulatedCluster cluster, List<String> keys) {
    TenureClient client = cluster.getClient();
    List<Ref<Sequence>> sequences =
        IntStream.range(0, keys.size())
            .mapToObj(shard ->
                client.create(Sequence::new, ContextIds.findId(client, Sequence.class, shard)))
            .toList();
    List<CompletableFuture<? extends Outcome<?>>> outcomes = new ArrayList<>();
    for (int index = 0; index < 2 * RATE; index++) {
      int shard = index % keys.size();
      outcomes.add(
          client.submit(sequences.get(shard), Sequence::publishNextNumber, keys.get(shard)));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(RATE));
    }

    outcomes.forEach(outcome -> cluster.await(outcome).getOrThrow());
  }
}

package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TenureTest(value = Vertex.class, placement = PlacementPolicy.SCATTER)
class SilentShardReasonTest {
  /** The events wait for a prepare if {@code isMemberCached}, and else for a fetch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWhoseLeaderAnswersQueriesIsNotSaidToLackAMajority(
      boolean isMemberCached, SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Vertex> owner = createVertex(client, shard -> shard == 0);
    Ref<Vertex> member =
        createVertex(client, shard -> !cluster.awaitLeader(shard).equals(cluster.awaitLeader(0)));
    client.call(owner, Vertex::setNext, asContext(member));
    if (isMemberCached) {
      client.call(owner, Vertex::incrementChain);
    }
    cluster.runFor(Duration.ofMillis(100));
    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);

    List<CompletableFuture<Outcome<Integer>>> events = new ArrayList<>();
    for (int index = 0; index < 3_000; index++) {
      events.add(client.submit(owner, Vertex::incrementChain));
      cluster.runFor(index == 0 ? Duration.ofSeconds(2) : Duration.ofNanos(200_000));
    }

    assertThat(
            events.stream()
                .map(event -> ((Outcome.Refused<?>) cluster.await(event)).reason())
                .distinct())
        .anyMatch(reason -> reason.contains("more prepares than it can answer"))
        .noneMatch(reason -> reason.startsWith("no majority"));
    filter.stopCapture();
  }

  private static Ref<Vertex> createVertex(TenureClient client, IntPredicate acceptsShard) {
    String id =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "vertex" + index)
            .filter(candidate ->
                acceptsShard.test(client.getHashShard(Ref.of(Vertex.class, candidate))))
            .findFirst()
            .orElseThrow();
    return client.create(Vertex::new, id);
  }
}

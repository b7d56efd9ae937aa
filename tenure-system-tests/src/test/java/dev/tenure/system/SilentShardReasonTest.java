package dev.tenure.system;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        .anyMatch(reason -> reason.contains("is silent"))
        .noneMatch(reason -> reason.startsWith("no majority") || reason.contains("more prepares"));
    filter.stopCapture();
  }

  /** The followers of the member's shard keep answering the coordinator's leader queries. */
  @Test
  void leaderThatNoRelayReachesIsNotSaidToLackAMajority(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Vertex> owner = createVertex(client, shard -> shard == 0);
    Ref<Vertex> member =
        createVertex(client, shard -> !cluster.awaitLeader(shard).equals(cluster.awaitLeader(0)));
    client.call(owner, Vertex::setNext, asContext(member));
    cluster.runUntilSettled();
    Address memberLeader = cluster.awaitLeader(member).getAddress();
    Set<Channel> heldChannels = Set.of(Channel.COMMIT, Channel.ROUTING, Channel.RELAY);
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.destination().equals(memberLeader)
                    && heldChannels.contains(packet.channel()));

    assertThatThrownBy(() -> client.call(owner, Vertex::incrementChain))
        .isInstanceOf(RefusedException.class)
        .hasMessageMatching("deadline exceeded: shard \\d+ has no reachable leader");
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

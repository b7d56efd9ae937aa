package dev.tenure.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.routing.ClusterRouter;
import dev.tenure.core.routing.RoutingService;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.SimulatedProcess;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests a client's router against routing services whose leadership the test decides. */
class RoutingTest {
  private static final List<Address> NODES =
      IntStream.range(0, 6).mapToObj(index -> new Address("node" + index, 1)).toList();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final List<RoutingService> services = new ArrayList<>();
  private final List<Address> announcedLeaders = new ArrayList<>();
  private Environment client;
  private ClusterRouter router;

  @BeforeEach
  void connectRouter() {
    for (Address node : NODES) {
      services.add(new RoutingService(createEnvironment(node)));
      services.getLast().updateMap(createMap(1, NODES.subList(0, 3)));
    }
    client = createEnvironment(new Address("client", 0));
    router =
        ClusterRouter.connectToSeeds(
            client.scheduler(),
            client.network(),
            client.random(),
            List.of(new Address("absent", 1), NODES.getFirst()));
    router.addLeaderListener(shard -> announcedLeaders.add(router.getLeader(shard)));
    assertThat(simulation.runUntil(router::isReady, Duration.ofSeconds(1))).isTrue();
  }

  @Test
  void onlyRefreshesItsMapOnceTheLeaderIsConfirmed() {
    services.getFirst().onLeadershipAcquired(0, 1);
    router.suspectLeader(0);
    simulation.runFor(Duration.ofSeconds(1));
    PacketFilter traffic = network.copyPackets(_ -> true);

    simulation.runFor(Duration.ofMinutes(1));

    assertThat(traffic.getPackets()).hasSize(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 290, 5010})
  void learnsOfAnElectionWithoutWaitingForItsNextQuery(int electionDelayMs) {
    router.suspectLeader(0);
    simulation.runFor(Duration.ofMillis(electionDelayMs));

    services.get(2).onLeadershipAcquired(0, 2);
    simulation.runFor(Duration.ofMillis(2));

    assertThat(announcedLeaders).containsExactly(NODES.get(2));
  }

  @Test
  void boundsItsQueriesHoweverOftenTheLeaderIsSuspected() {
    PacketFilter queries =
        network.copyPackets(packet -> packet.destination().equals(NODES.getFirst()));

    for (int count = 0; count < 1000; count++) {
      router.suspectLeader(0);
      simulation.runFor(Duration.ofMillis(1));
    }

    assertThat(queries.getPackets()).hasSize(5);
  }

  @Test
  void sendsFewQueriesToALiveReplicaThatHasNotAnswered() {
    Address silent = NODES.getFirst();
    createEnvironment(silent).network().registerHandler(Channel.ROUTING, (_, _) -> {});
    PacketFilter queries = network.copyPackets(packet -> packet.destination().equals(silent));

    router.suspectLeader(0);
    simulation.runFor(Duration.ofMillis(2_500));

    assertThat(queries.getPackets()).hasSize(4);
    assertThat(router.isLeaderMissing(0)).isFalse();
  }

  /** The shard may have recovered since the last query. */
  @Test
  void shardIsUnreachableForARequestOnlyOnceItsReplicasWereQueriedAgain() {
    ShardLinks links = new ShardLinks(client, router, /* shardCount= */ 1);
    awaitUnreachable(links, client.scheduler().getNowNs());
    PacketFilter queries = network.copyPackets(packet -> packet.destination().equals(NODES.get(2)));

    awaitUnreachable(links, client.scheduler().getNowNs());

    assertThat(queries.getPackets().size()).isGreaterThanOrEqualTo(2);
  }

  private void awaitUnreachable(ShardLinks links, long sinceNs) {
    long nowNs;
    do {
      simulation.runFor(Duration.ofMillis(20));
      nowNs = client.scheduler().getNowNs();
      assertThat(Duration.ofNanos(nowNs - sinceNs)).isLessThan(Duration.ofSeconds(5));
      links.checkSilence(0, /* sinceNs= */ nowNs - Duration.ofSeconds(1).toNanos(), nowNs);
    } while (!links.isUnreachable(0, sinceNs, nowNs));
  }

  @Test
  void ignoresADeposedLeaderUnlessNoOtherAnswers() {
    services.get(1).onLeadershipAcquired(0, 5);
    router.suspectLeader(0);
    simulation.runFor(Duration.ofMillis(100));
    services.get(1).onLeadershipLost(0);
    services.get(0).onLeadershipAcquired(0, 4);

    router.suspectLeader(0);
    simulation.runFor(Duration.ofMillis(900));
    assertThat(router.getLeader(0)).isEqualTo(NODES.get(1));

    simulation.runFor(Duration.ofMillis(500));
    assertThat(router.getLeader(0)).isEqualTo(NODES.get(0));
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "true, 5000"})
  void findsAShardWhoseReplicasHaveAllMoved(boolean areOldReplicasGone, int timeoutMs) {
    services.forEach(service -> service.updateMap(createMap(2, NODES.subList(3, 6))));
    services.get(4).onLeadershipAcquired(0, 3);
    network.holdPackets(
        packet -> areOldReplicasGone && NODES.subList(0, 3).contains(packet.sender()));

    router.suspectLeader(0);
    simulation.runFor(Duration.ofMillis(timeoutMs));

    assertThat(router.getLeader(0)).isEqualTo(NODES.get(4));
  }

  private Environment createEnvironment(Address address) {
    return network.attachProcess(new SimulatedProcess(simulation), address);
  }

  private static ClusterMap createMap(long version, List<Address> replicas) {
    List<Member> members =
        NODES.stream()
            .map(node -> new Member(node, "", node.host(), "", Member.State.ACTIVE))
            .toList();
    Assignment assignment = new Assignment(replicas, List.of(), version, version, 0);
    return new ClusterMap(
        7, version, PlacementPolicy.OWNERSHIP, 3, members, List.of(assignment, assignment));
  }
}

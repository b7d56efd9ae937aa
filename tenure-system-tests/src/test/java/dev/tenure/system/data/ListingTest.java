package dev.tenure.system.data;

import static dev.tenure.system.data.Folders.ROOT;
import static dev.tenure.system.data.Folders.createIds;
import static dev.tenure.system.data.Folders.listIds;
import static dev.tenure.system.data.Folders.startCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.ContextLister;
import dev.tenure.client.ContextPage;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.system.backup.Bank;
import dev.tenure.testkit.FaultInjector;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class ListingTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("listing.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void listingHasEachLastingContextOnceDespiteFaultsMovesAndChurn(long seed) {
    SimulatedCluster cluster = startCluster(seed, Folders.selectPolicy(seed), 300);
    TenureClient client = cluster.getClient();
    FaultInjector faults = new FaultInjector(cluster, Duration.ofSeconds(2));
    RandomGenerator random = cluster.getSimulation().splitRandom();
    List<String> ids = new ArrayList<>();
    String cursor = null;
    for (int pageIndex = 0; pageIndex == 0 || cursor != null; pageIndex++) {
      var _ = client.submit(ROOT, Folder::addChildren, "new" + pageIndex + "-", 10);
      var _ =
          client.submit(ROOT, Folder::deleteChild, "new" + random.nextInt(pageIndex + 1) + "-0");
      if (random.nextInt(3) == 0) {
        faults.injectFault(Folders.FAULTS[random.nextInt(Folders.FAULTS.length)]);
      }
      ContextPage<Folder> page = client.listContexts(Folder.class, cursor, 25);
      assertThat(page.refs()).hasSizeLessThanOrEqualTo(25);
      page.refs().forEach(ref -> ids.add(ref.getId()));
      cursor = page.nextCursor();
      cluster.runFor(Duration.ofMillis(random.nextInt(100)));
    }

    assertThat(ids).doesNotHaveDuplicates().containsAll(createIds(300));
  }

  @Test
  void acknowledgedCreationsAndDeletionsCountBeforeTheirShardsApplyThem() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 0);
    TenureClient client = cluster.getClient();
    client.call(ROOT, Folder::addChildren, "old", 20);
    cluster.runUntilSettled();
    PacketFilter commits =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
    client.call(ROOT, Folder::addChildren, "f", 20);
    for (int index = 0; index < 20; index++) {
      client.call(ROOT, Folder::deleteChild, "old" + index);
    }
    assertThat(commits.hasPackets()).isTrue();
    cluster.getSimulation().schedule(Duration.ofMillis(300).toNanos(), commits::releasePackets);

    assertThat(listIds(cluster)).containsExactlyInAnyOrderElementsOf(createIds(20));
  }

  @Test
  void deposedLeaderAnswersNoScan() {
    SimulatedCluster cluster = startCluster(1, PlacementPolicy.SCATTER, 0);
    SimulatedNode leader = cluster.awaitLeader(1);
    ContextLister lister =
        ContextLister.of(cluster.getClients().getFirst(), ContextFilter.of(Folder.class, false));
    lister.scanShard(1, ScanPosition.START, 10);
    List<Address> others =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .map(SimulatedNode::getAddress)
            .toList();
    cluster.getNetwork().partition(List.of(leader.getAddress()), others);

    lister.scanShard(1, ScanPosition.START, 10);

    assertThat(cluster.findLeader(1).orElseThrow()).isNotEqualTo(leader);
  }

  @ParameterizedTest
  @EnumSource(PlacementPolicy.class)
  void listingSelectsBySubclassAndByOwners(PlacementPolicy policy) {
    SimulatedCluster cluster = startCluster(1, policy, 8_000);
    TenureClient client = cluster.getClient();
    client.call(ROOT, Folder::releaseChild, "f3");
    client.call(ROOT, Folder::releaseChild, "f19");

    assertThat(listIds(cluster).stream().sorted())
        .isEqualTo(createIds(8_000).stream().sorted().toList());
    assertThat(client.listContexts(Folder.Archive.class).map(Ref::getId))
        .hasSize(800)
        .allMatch(id -> id.endsWith("9"));
    assertThat(client.listUnownedContexts(Folder.class).map(Ref::getId))
        .containsExactlyInAnyOrder("root", "f3", "f19");
    assertThat(client.listUnownedContexts(Folder.Archive.class).map(Ref::getId))
        .containsExactly("f19");
  }

  @Test
  void badInputIsNamed() {
    TenureClient client = startCluster(1, PlacementPolicy.SCATTER, 5).getClient();
    String cursor = client.listContexts(Folder.class, null, 1).nextCursor();

    assertThatThrownBy(() -> client.listContexts(String.class))
        .hasMessageContaining("not a @Context class");
    assertThatThrownBy(() -> client.listContexts(Bank.class))
        .hasMessageContaining("has no context class");
    assertThatThrownBy(() -> client.listContexts(Bank.class, cursor, 1))
        .hasMessageContaining("cursor is not from");
    for (String malformed : List.of("", "!", "AAAA", cursor + "AAAA")) {
      assertThatThrownBy(() -> client.listContexts(Folder.class, malformed, 1))
          .hasMessageContaining("cursor is not from");
    }
    assertThatThrownBy(() -> client.listContexts(Folder.class, null, 10_001))
        .hasMessage("limit must be from 1 to 10000, got 10001");
  }
}

package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TestIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has lost its majority, and events that use none of its contexts commit. */
@ParameterizedClass
@ValueSource(longs = {256, 1 << 24})
class UnneededShardTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Cell.class);

  @Context
  public static class Cell {
    @Id final String id;
    private final List<Cell> members = new ArrayList<>();
    private int count;

    public Cell(String id) {
      this.id = id;
    }

    public void createMember(String memberId) {
      members.add(new Cell(memberId));
    }

    public void addMember(Cell member) {
      members.add(member);
    }

    public int incrementCount() {
      return ++count;
    }

    public int getLastMemberCount() {
      return members.getLast().count;
    }

    public int incrementLastMember() {
      Cell last = this;
      for (Cell member : members) {
        last = member;
      }
      return last.incrementCount();
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final List<SimulatedNode> lostNodes;

  /** Shards that keep their majority and their leader, each led by another node. */
  private final List<Integer> healthyShards;

  private final Ref<Cell> owner;

  /** A cache of 256 bytes is not warmed, and keeps only what running events have fetched. */
  UnneededShardTest(long cacheBytes) {
    ProtocolOptions options =
        new ProtocolOptions(
            Set.of(),
            ProtocolOptions.DEFAULT.outcomeEpochNs(),
            ProtocolOptions.DEFAULT.standingReadThreshold(),
            cacheBytes,
            ProtocolOptions.DEFAULT.heapBytes(),
            ProtocolOptions.DEFAULT.returnPeriodNs(),
            StoreLayout.DEFAULT,
            ProtocolOptions.DEFAULT.onePhaseBusyPercent());
    this.cluster =
        SimulatedCluster.builder(CODE)
            .setNodeCount(6)
            .configureNodes(config -> config.setProtocolOptions(options))
            .start();
    this.client = cluster.getClient();
    this.lostNodes = Clusters.getReplicas(cluster, 0).subList(0, 2);
    Map<SimulatedNode, Integer> shardsByLeader = new LinkedHashMap<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      SimulatedNode leader = cluster.awaitLeader(shard);
      if (!lostNodes.contains(leader)
          && !Clusters.getReplicas(cluster, shard).containsAll(lostNodes)) {
        shardsByLeader.putIfAbsent(leader, shard);
      }
    }
    this.healthyShards = List.copyOf(shardsByLeader.values());
    this.owner = createCell("owner", healthyShards.getFirst());
  }

  @Test
  void coordinatorFindsAContextWhoseDirectoryEntryIsThere() {
    Ref<Cell> member = Ref.of(Cell.class, createId("member", 0));
    client.call(owner, Cell::createMember, member.getId());
    loseMajority();

    assertThat(client.withShard(healthyShards.getLast()).call(member, Cell::incrementCount))
        .isOne();
  }

  @Test
  void clientFindsAContextWhoseDirectoryEntryIsThere() {
    Ref<Cell> member = Ref.of(Cell.class, createId("member", 0));
    client.call(owner, Cell::createMember, member.getId());
    loseMajority();

    assertThat(new TenureClient(cluster.addClient()).call(member, Cell::incrementCount)).isOne();
  }

  /** Refusals come sooner once the loss of the majority is confirmed. */
  @Test
  void contextsAreFoundWhileOtherRequestsAreRefused() {
    Ref<Cell> lost = createCell("lost", 0);
    List<Ref<Cell>> members =
        IntStream.range(0, 20)
            .mapToObj(index -> Ref.of(Cell.class, createId(index + "-", 0)))
            .toList();
    members.forEach(member -> client.call(owner, Cell::createMember, member.getId()));
    loseMajority();
    TenureClient newClient = new TenureClient(cluster.addClient());
    TenureClient remoteClient = client.withShard(healthyShards.getLast());

    for (Ref<Cell> member : members) {
      for (TenureClient caller : List.of(newClient, remoteClient)) {
        assertThatThrownBy(() -> caller.call(lost, Cell::incrementCount))
            .hasMessageContaining("no majority: shard 0");
        caller.call(member, Cell::incrementCount);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorFindsAContextThatHasMovedFromThere(boolean movesToCoordinatorNode) {
    int coordinator = healthyShards.getLast();
    int destination = movesToCoordinatorNode ? coordinator : healthyShards.getFirst();
    Ref<Cell> member = createCell("member", 0);
    Ref<Cell> reader = createCell("reader", coordinator);
    client.call(reader, Cell::addMember, asContext(member));
    cluster.runFor(Duration.ofSeconds(3));
    client.call(reader, Cell::getLastMemberCount);
    moveContext(member, destination);
    loseMajority();

    assertThat(client.call(reader, Cell::incrementLastMember)).isOne();
  }

  @Test
  void eventDoesNotWaitForAPrefetchFromThere() {
    client.call(owner, Cell::addMember, asContext(createCell("unused", 0)));
    client.call(owner, Cell::addMember, asContext(createCell("used", healthyShards.get(1))));
    loseMajority();

    assertThat(client.withShard(healthyShards.getLast()).call(owner, Cell::incrementLastMember))
        .isOne();
  }

  @Test
  void exclusiveEventDoesNotWaitForItsTurnThere() {
    Cell shared = asContext(createCell("shared", healthyShards.getFirst()));
    client.call(owner, Cell::addMember, shared);
    client.call(createCell("other", healthyShards.getFirst()), Cell::addMember, shared);
    loseMajority();

    assertThat(client.withExclusiveAdmission().call(owner, Cell::incrementCount)).isOne();
  }

  @Test
  void writerDoesNotWaitForAnEarlierReaderThere() {
    Ref<Cell> reader = createCell("reader", 0);
    client.call(reader, Cell::addMember, asContext(owner));
    for (int count = 0; count < 100; count++) {
      client.call(reader, Cell::getLastMemberCount);
    }
    assertThat(cluster.getCounters()).containsKey("standing.grants");
    cluster.runFor(Duration.ofMillis(2_500));
    loseMajority();

    assertThat(client.call(owner, Cell::incrementCount)).isOne();
  }

  private void moveContext(Ref<Cell> cell, int shard) {
    Clusters.runOnLeader(
        cluster,
        shard,
        ContextMoveRequest.COMMAND,
        new ContextMoveRequest(StoredNames.getContextKey(cell), shard, 0));
    cluster.runUntilSettled();
    assertThat(cluster.findHomeShard(cell)).isEqualTo(shard);
  }

  private void loseMajority() {
    cluster.runUntil(
        () ->
            cluster.getLoops().stream()
                .flatMap(loop -> loop.getShardHost().getLeaders().stream())
                .allMatch(ShardLeader::isIdle),
        "all events have ended");
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private Ref<Cell> createCell(String prefix, int shard) {
    return client.create(Cell::new, createId(prefix, shard));
  }

  private String createId(String prefix, int shard) {
    return TestIds.createId(client, Cell.class, prefix, shard);
  }
}

package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.execution.Relocation;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Events that take numbers from sequences on different shards. */
class GatheringTest {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final int CALLER_COUNT = 200;
  private static final Duration RETURN_PERIOD =
      Duration.ofNanos(ProtocolOptions.DEFAULT.returnPeriodNs());
  private static final Ref<Issuer> ISSUER = Ref.of(Issuer.class, "issuer");
  private static final Ref<Sequence> FIRST = Ref.of(Sequence.class, "first");
  private static final Ref<Sequence> SECOND = Ref.of(Sequence.class, "other");
  private static final int ISSUER_SHARD = 7;
  private static final int FIRST_SHARD = 2;
  private static final int SECOND_SHARD = 4;

  /** A counter whose exact value every event reads. */
  @Context
  public static class Sequence {
    @Id final String id;
    final List<byte[]> blocks = new ArrayList<>();
    final Map<Long, String> callersByNumber = new TreeMap<>();
    final List<Sequence> members = new ArrayList<>();
    long count;
    long visitCount;

    Sequence(String id) {
      this.id = id;
    }

    public void addBlock() {
      blocks.add(new byte[BLOCK_BYTES]);
    }

    public void addMember(String memberId) {
      members.add(new Sequence(memberId));
    }

    public long takeNumber() {
      return ++count;
    }

    public long getCount() {
      return count;
    }
  }

  /** The owner of both sequences, and of one for each caller. */
  @Context
  public static class Issuer {
    @Id final String id;
    private final Sequence first = new Sequence("first");
    private final Sequence second = new Sequence("other");
    private final List<Sequence> callers = new ArrayList<>();

    public Issuer(String id) {
      this.id = id;
      second.callersByNumber.put(0L, id);
      IntStream.range(0, CALLER_COUNT).forEach(index -> callers.add(new Sequence("c" + index)));
    }

    public long takeNumbers() {
      return ++first.count + ++second.count;
    }

    public long takeNumber(Sequence caller, boolean isFirst) {
      return ++caller.count + (isFirst ? ++first.count : ++second.count);
    }

    /** Takes numbers from the first sequence's first two members. */
    public long takeMemberNumbers() {
      return ++first.members.get(0).count + ++first.members.get(1).count;
    }

    public long readNumbers(Sequence caller) {
      return caller.count + first.count + second.count;
    }

    public long takeBothNumbers(Sequence caller) {
      return ++caller.count + takeNumbers();
    }

    public long takeNumbersAndCount(Sequence caller, Sequence total) {
      total.count++;
      return takeBothNumbers(caller);
    }

    public void addToFirst(Sequence caller) {
      caller.count++;
      first.visitCount++;
    }

    public long takeNumberAndReadEntry(Sequence caller) {
      return second.callersByNumber.get(0L).length() + takeNumber(caller, true);
    }

    /** No two events write the same unit of the second sequence. */
    public long recordNumber(Sequence caller) {
      long number = ++first.count;
      second.callersByNumber.put(number, caller.id);
      return number;
    }
  }

  @Test
  void contendedSequencesMoveToTheShardOfTheirOwnerAndReturn() {
    SimulatedCluster cluster = startCluster(_ -> {});

    assertThat(takeNumbers(cluster, 2_000, Duration.ofMillis(1)))
        .doesNotHaveDuplicates()
        .contains(4_000L);
    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);

    cluster.runFor(RETURN_PERIOD.multipliedBy(2));
    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
    assertThat(cluster.getClient().call(ISSUER, Issuer::takeNumbers)).isEqualTo(4_002);
  }

  @Test
  void contextsGatherAtTheirNearestCommonAncestorAndNotAtTheTarget() {
    SimulatedCluster cluster = startCluster(_ -> {});
    List<Ref<Sequence>> members = List.of(Ref.of(Sequence.class, "a"), Ref.of(Sequence.class, "b"));
    for (int shard = 0; shard < members.size(); shard++) {
      cluster.getClient().call(FIRST, Sequence::addMember, members.get(shard).getId());
      moveContext(cluster, members.get(shard), shard);
    }

    runEvents(
        cluster,
        500,
        Duration.ofMillis(1),
        _ -> cluster.getClient().submit(ISSUER, Issuer::takeMemberNumbers));

    assertThat(members).extracting(cluster::findHomeShard).containsOnly(FIRST_SHARD);
  }

  @Test
  void failedMoveIsRetriedOnlyAfterADelay() {
    SimulatedCluster cluster = startCluster(_ -> {});
    PacketFilter moves =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Prepare prepare
                    && prepare.demand().contexts().stream()
                        .anyMatch(claims -> claims.context().equals(SystemContexts.DISPLACEMENTS)));
    submitEvents(cluster, 50, Duration.ofMillis(1), _ -> submitTakeNumbers(cluster));
    cluster.runUntil(
        () -> cluster.getCounters().getOrDefault("relocation.failed_moves", 0L) == 2,
        "the moves of both sequences have failed");
    moves.stopCapture();

    takeNumbers(cluster, 50, Duration.ofMillis(1));
    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);

    cluster.runFor(Duration.ofSeconds(10));
    takeNumbers(cluster, 100, Duration.ofMillis(1));
    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);
  }

  @Test
  void gatheredSequencesStayWhileTheyAreWrittenButNotWhileTheyAreRead() {
    SimulatedCluster cluster = startCluster(_ -> {});
    takeNumbers(cluster, 500, Duration.ofMillis(1));

    takeNumbers(cluster, 400, RETURN_PERIOD.dividedBy(150));
    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);

    runEvents(
        cluster,
        400,
        RETURN_PERIOD.dividedBy(150),
        _ -> cluster.getClient().submit(FIRST, Sequence::getCount));
    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
  }

  @Test
  void membersMoveAndReturnWithTheirOwnerEvenIfCreatedMeanwhile() {
    SimulatedCluster cluster = startCluster(_ -> {});
    List<Ref<Sequence>> members =
        List.of(Ref.of(Sequence.class, "earlier"), Ref.of(Sequence.class, "later"));
    cluster.getClient().call(FIRST, Sequence::addMember, "earlier");

    takeNumbers(cluster, 500, Duration.ofMillis(1));
    cluster.getClient().call(FIRST, Sequence::addMember, "later");
    takeNumbers(cluster, 400, RETURN_PERIOD.dividedBy(150));
    assertThat(members).extracting(cluster::findHomeShard).containsOnly(ISSUER_SHARD);

    cluster.runFor(RETURN_PERIOD.multipliedBy(2));
    assertThat(members).extracting(cluster::findHomeShard).containsOnly(FIRST_SHARD);
  }

  @Test
  void contextStaysWhereAnOperatorHasMovedIt() {
    SimulatedCluster cluster = startCluster(_ -> {});
    takeNumbers(cluster, 500, Duration.ofMillis(1));

    moveContext(cluster, FIRST, 0);
    moveContext(cluster, SECOND, ISSUER_SHARD);
    cluster.runFor(RETURN_PERIOD.multipliedBy(3));

    assertHomeShards(cluster, 0, ISSUER_SHARD);
  }

  @Test
  void sequenceMovesIfItsNumbersAreKeysOnAnotherShard() {
    SimulatedCluster cluster = startCluster(_ -> {});

    List<Long> numbers =
        runEvents(
            cluster,
            2_000,
            Duration.ofMillis(1),
            index -> cluster.getClient().submit(ISSUER, Issuer::recordNumber, getCaller(index)));

    assertThat(numbers).doesNotHaveDuplicates().contains(2_000L);
    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);
  }

  @Test
  void busySequencesStayApartIfFewEventsWaitForBoth() {
    SimulatedCluster cluster = startCluster(_ -> {});

    runEvents(
        cluster,
        10_000,
        Duration.ofNanos(500_000),
        index ->
            index > 1_000 && index % 41 == 0
                ? cluster.getClient().submit(ISSUER, Issuer::takeBothNumbers, getCaller(index))
                : cluster
                    .getClient()
                    .submit(ISSUER, Issuer::takeNumber, getCaller(index), index % 2 == 0));

    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
  }

  @Test
  void counterThatTheEventsOnlyAddToStaysWhereItIs() {
    SimulatedCluster cluster = startCluster(_ -> {});
    Ref<Sequence> total = Ref.of(Sequence.class, "c0");
    moveContext(cluster, total, SECOND_SHARD);

    runEvents(
        cluster,
        500,
        Duration.ofMillis(1),
        index ->
            cluster
                .getClient()
                .submit(
                    ISSUER, Issuer::takeNumbersAndCount, getCaller(1 + index % 100), getCaller(0)));

    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);
    assertThat(cluster.findHomeShard(total)).isEqualTo(SECOND_SHARD);
  }

  @Test
  void additionToAGatheredSequenceIsNotHandedDown() {
    SimulatedCluster cluster = startCluster(_ -> {});
    gatherSequences(cluster);
    cluster.runUntilSettled();
    long previousCount = cluster.getCounters().get("admission.hand_downs");

    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      cluster
          .getClient()
          .call(ISSUER, Issuer::addToFirst, listCallersOnShard(cluster, shard).getFirst());
    }

    assertThat(cluster.getCounters().get("admission.hand_downs")).isEqualTo(previousCount);
  }

  @Test
  void everyNodeHandsDownTheWritersOfGatheredSequences() {
    SimulatedCluster cluster = startCluster(_ -> {});
    gatherSequences(cluster);

    assertWritersAreHandedDown(cluster, ISSUER_SHARD);
  }

  @Test
  void nodeThatHasCachedTheSequencesSendsNothingToTheirFormerShards() {
    SimulatedCluster cluster = startCluster(_ -> {});
    preventCacheWarming(cluster);
    Sequence caller = listCallersOnShard(cluster, 3).getFirst();
    cluster.getClient().call(ISSUER, Issuer::readNumbers, caller);
    gatherSequences(cluster);
    cluster.runUntilSettled();
    assertHomeShards(cluster, ISSUER_SHARD, ISSUER_SHARD);
    long fetchCount = cluster.getCounters().get("cache.fetches");
    Address reader = cluster.awaitLeader(3).getAddress();
    Address home = cluster.awaitLeader(ISSUER_SHARD).getAddress();
    var _ =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Prepare
                    && packet.sender().equals(reader)
                    && !packet.destination().equals(home));

    cluster.getClient().call(ISSUER, Issuer::readNumbers, caller);

    assertThat(cluster.getCounters()).containsEntry("cache.fetches", fetchCount);
  }

  @Test
  void everyNodeHandsDownTheWritersOfASequenceForWhichSeveralHaveQueued() {
    SimulatedCluster cluster = startCluster(_ -> {});
    contendForFirstSequence(cluster);

    assertWritersAreHandedDown(cluster, FIRST_SHARD);
  }

  @Test
  void anchorDoesNotRepeatTheFetchesOfTheSender() {
    SimulatedCluster cluster = startCluster(_ -> {});
    contendForFirstSequence(cluster);
    Sequence caller = listCallersOnShard(cluster, 0).getFirst();
    SimulatedNode anchor = cluster.awaitLeader(FIRST_SHARD);
    assertThat(anchor).isNotIn(cluster.awaitLeader(0), cluster.awaitLeader(SECOND_SHARD));
    long anchorFetchCount = anchor.getCounters().getCounter("cache.fetches").getValue();
    Map<String, Long> previous = cluster.getCounters();

    cluster.getClient().call(ISSUER, Issuer::takeNumberAndReadEntry, caller);

    assertThat(cluster.getCounters())
        .containsEntry("admission.hand_downs", previous.get("admission.hand_downs") + 1)
        .doesNotContainEntry("cache.fetches", previous.get("cache.fetches"));
    assertThat(anchor.getCounters().getCounter("cache.fetches").getValue())
        .isEqualTo(anchorFetchCount);
  }

  @Test
  void clientLearnsTheNewHomeFromARequestThatWasHandedDown() {
    SimulatedCluster cluster = startCluster(_ -> {});
    assertThat(cluster.getClient().getHashShard(FIRST)).isNotEqualTo(ISSUER_SHARD);
    gatherSequences(cluster);
    cluster.runUntilSettled();
    long previousCount = cluster.getCounters().get("admission.hand_downs");

    for (int count = 0; count < 10; count++) {
      cluster.getClient().call(FIRST, Sequence::takeNumber);
    }

    assertThat(cluster.getCounters().get("admission.hand_downs") - previousCount).isBetween(1L, 2L);
  }

  @Test
  void uncontendedSequencesStayApart() {
    SimulatedCluster cluster = startCluster(_ -> {});
    takeNumbers(cluster, 100, Duration.ofMillis(50));
    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
  }

  @Test
  void contendedSequencesStayApartWithoutTheBalancer() {
    SimulatedCluster cluster = startCluster(config -> config.setBalancerEnabled(false));

    submitEvents(cluster, 500, Duration.ofMillis(1), _ -> submitTakeNumbers(cluster))
        .forEach(cluster::await);

    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
  }

  @Test
  void largeSequenceAttractsTheOther() {
    SimulatedCluster cluster = startCluster(_ -> {});
    addBlocks(cluster, SECOND, 5);

    takeNumbers(cluster, 1_000, Duration.ofMillis(1));

    assertHomeShards(cluster, SECOND_SHARD, SECOND_SHARD);
  }

  @Test
  void oneOfTwoLargeSequencesMovesToTheOther() {
    SimulatedCluster cluster = startCluster(_ -> {});
    addBlocks(cluster, FIRST, 5);
    addBlocks(cluster, SECOND, 5);

    takeNumbers(cluster, 300, Duration.ofMillis(1));

    assertHomeShards(cluster, FIRST_SHARD, FIRST_SHARD);
  }

  @Test
  void contextsReturnAlthoughTheirHostStillCachesThemAtTheirOrigin() {
    SimulatedCluster cluster = startCluster(_ -> {});
    preventCacheWarming(cluster);
    List<Ref<Sequence>> contexts =
        IntStream.range(0, CALLER_COUNT)
            .mapToObj(index -> Ref.of(Sequence.class, "c" + index))
            .filter(caller -> cluster.findHomeShard(caller) == 0)
            .limit(4)
            .toList();
    SimulatedNode origin = cluster.awaitLeader(0);
    assertThat(origin).isNotEqualTo(cluster.awaitLeader(ISSUER_SHARD));
    for (Ref<Sequence> context : contexts) {
      cluster.getClient().withShard(ISSUER_SHARD).call(context, Sequence::getCount);
    }
    cluster.getClient().call(ISSUER, Issuer::takeNumbers);
    // Unlike the controller, this move announces no new home.
    byte[] move =
        SystemEvents.encodeRelocation(
            new Relocation(ISSUER_SHARD, new Displacement.Cause(1, 1)),
            contexts.stream().map(StoredNames::getContextKey).toList());
    cluster.runUntilSettled();
    origin.execute(() -> origin.getShardHost().submitSystemEvent(0, move, _ -> {}));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(contexts).extracting(cluster::findHomeShard).containsOnly(ISSUER_SHARD);

    cluster.runFor(RETURN_PERIOD.multipliedBy(2));

    cluster.checkInvariants();
    assertThat(contexts).extracting(cluster::findHomeShard).containsOnly(0);
  }

  @Test
  void noMoveStartsIfBothSequencesAreTooLarge() {
    SimulatedCluster cluster = startCluster(_ -> {});
    addBlocks(cluster, FIRST, 13);
    addBlocks(cluster, SECOND, 13);

    takeNumbers(cluster, 300, Duration.ofMillis(1));

    assertHomeShards(cluster, FIRST_SHARD, SECOND_SHARD);
    assertThat(cluster.getCounters())
        .containsKey("relocation.obstacles")
        .doesNotContainKeys("relocation.gathered_contexts", "relocation.failed_moves");
  }

  private static SimulatedCluster startCluster(Consumer<NodeConfig.Builder> configuration) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Issuer.class, Sequence.class))
            .setNodeCount(5)
            .configureNodes(configuration)
            .start();
    cluster.getClient().create(Issuer::new, ISSUER.getId());
    moveContext(cluster, ISSUER, ISSUER_SHARD);
    moveContext(cluster, FIRST, FIRST_SHARD);
    moveContext(cluster, SECOND, SECOND_SHARD);
    for (int index = 0; index < CALLER_COUNT; index++) {
      Ref<Sequence> caller = Ref.of(Sequence.class, "c" + index);
      moveContext(cluster, caller, cluster.getClient().getHashShard(caller));
    }
    return cluster;
  }

  /** An idle node would refresh its stale copies. */
  private static void preventCacheWarming(SimulatedCluster cluster) {
    var _ =
        cluster
            .getNetwork()
            .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.FetchedPage);
  }

  private static void moveContext(SimulatedCluster cluster, Ref<?> context, int shard) {
    ContextMoveRequest move = new ContextMoveRequest(StoredNames.getContextKey(context), shard, 0);
    assertThat(Clusters.runOnLeader(cluster, shard, ContextMoveRequest.COMMAND, move).isSuccess())
        .isTrue();
  }

  private static void addBlocks(SimulatedCluster cluster, Ref<Sequence> sequence, int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      cluster.getClient().call(sequence, Sequence::addBlock);
    }
  }

  private static void assertHomeShards(SimulatedCluster cluster, int firstShard, int secondShard) {
    cluster.checkInvariants();
    assertThat(List.of(FIRST, SECOND))
        .extracting(cluster::findHomeShard)
        .containsExactly(firstShard, secondShard);
  }

  /** Stops the load as soon as the first sequence has moved. */
  private static void gatherSequences(SimulatedCluster cluster) {
    for (int index = 0; cluster.findHomeShard(FIRST) != ISSUER_SHARD; index++) {
      assertThat(index).isLessThan(1_000);
      var _ = submitTakeNumbers(cluster);
      cluster.runFor(Duration.ofMillis(1));
    }
  }

  private static void contendForFirstSequence(SimulatedCluster cluster) {
    List<List<Sequence>> callers =
        IntStream.of(0, 1, 3).mapToObj(shard -> listCallersOnShard(cluster, shard)).toList();
    runEvents(
        cluster,
        200,
        Duration.ofMillis(1),
        index ->
            cluster
                .getClient()
                .submit(ISSUER, Issuer::takeNumber, callers.get(index % 3).get(index % 10), true));
  }

  /** Writes the first sequence from each other shard in turn, so that no event waits. */
  private static void assertWritersAreHandedDown(SimulatedCluster cluster, int homeShard) {
    cluster.runUntilSettled();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      long previousCount = cluster.getCounters().get("admission.hand_downs");
      Sequence caller = listCallersOnShard(cluster, shard).getFirst();
      cluster.getClient().call(ISSUER, Issuer::takeNumber, caller, true);
      if (shard != homeShard) {
        assertThat(cluster.getCounters().get("admission.hand_downs"))
            .as("hand-downs after a write from shard %d", shard)
            .isGreaterThan(previousCount);
      }
    }
  }

  private static List<Sequence> listCallersOnShard(SimulatedCluster cluster, int shard) {
    return IntStream.range(0, CALLER_COUNT)
        .filter(index -> cluster.findHomeShard(Ref.of(Sequence.class, "c" + index)) == shard)
        .mapToObj(GatheringTest::getCaller)
        .toList();
  }

  private static Sequence getCaller(int index) {
    return asContext(Ref.of(Sequence.class, "c" + index % CALLER_COUNT));
  }

  private static CompletableFuture<Outcome<Long>> submitTakeNumbers(SimulatedCluster cluster) {
    return cluster.getClient().submit(ISSUER, Issuer::takeNumbers);
  }

  private static List<Long> takeNumbers(
      SimulatedCluster cluster, int eventCount, Duration interval) {
    return runEvents(cluster, eventCount, interval, _ -> submitTakeNumbers(cluster));
  }

  /** Returns the results, and fails if any event is refused. */
  private static List<Long> runEvents(
      SimulatedCluster cluster,
      int eventCount,
      Duration interval,
      IntFunction<CompletableFuture<Outcome<Long>>> submitEvent) {
    return submitEvents(cluster, eventCount, interval, submitEvent).stream()
        .map(outcome -> cluster.await(outcome).getOrThrow())
        .toList();
  }

  private static List<CompletableFuture<Outcome<Long>>> submitEvents(
      SimulatedCluster cluster,
      int eventCount,
      Duration interval,
      IntFunction<CompletableFuture<Outcome<Long>>> submitEvent) {
    List<CompletableFuture<Outcome<Long>>> outcomes = new ArrayList<>();
    for (int index = 0; index < eventCount; index++) {
      outcomes.add(submitEvent.apply(index));
      cluster.runFor(interval);
    }
    return outcomes;
  }
}

package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.relocation.ResidentTree;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.scenario.SplitCounters;
import dev.tenure.testkit.simulation.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events of other shards, each of which needs the root and one of 40 branches on shard 0. */
class SpreadingTest {
  private static final int NODE_COUNT = 6;
  private static final int FEW_VISITORS = 5;

  /** Shard 0 then has enough visits for each event of another shard to spread without a delay. */
  private static final int MANY_VISITORS = 47;

  private static final int BRANCH_COUNT = 40;
  private static final int EVENTS_PER_MS = 11;

  /** A prepare and a commit for each event then take nearly all of the loop's time. */
  private static final Duration SATURATING_MESSAGE_COST = Duration.ofNanos(40_000);

  /** Shard 0 can serve about half of these. */
  private static final int STEP_EVENTS_PER_MS = 30;

  private SimulatedCluster cluster;
  private TenureClient client;
  private Ref<TreeNode> root;
  private List<Ref<TreeNode>> visitors;
  private List<Ref<TreeNode>> branches;

  private void createTree(int visitorCount, boolean commitsInOnePhase) {
    createTree(NODE_COUNT, visitorCount, commitsInOnePhase);
  }

  private void createTree(int nodeCount, int visitorCount, boolean commitsInOnePhase) {
    createTreeWithNewLeaders(nodeCount, visitorCount, commitsInOnePhase);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void createTreeWithNewLeaders(
      int nodeCount, int visitorCount, boolean commitsInOnePhase) {
    ProtocolOptions options =
        ProtocolOptions.parse(commitsInOnePhase ? List.of() : List.of("one-phase-commit"));
    cluster =
        Clusters.createBuilder(nodeCount)
            .configureNodes(
                config -> config.setShardCount(visitorCount + 1).setProtocolOptions(options))
            .start();
    client = cluster.getClient();
    root = Clusters.createOnShard(cluster, 0);
    visitors = listChildren(root, 0, visitorCount);
    branches = listChildren(root, visitorCount, visitorCount + BRANCH_COUNT);
    client.call(root, TreeNode::addChildren, visitorCount + BRANCH_COUNT);
    branches.forEach(branch -> client.call(branch, TreeNode::addChildren, 1));
    for (int shard = 1; shard <= visitorCount; shard++) {
      ContextMoveRequest move =
          new ContextMoveRequest(StoredNames.getContextKey(visitors.get(shard - 1)), shard, 0);
      Clusters.runOnLeader(cluster, shard, ContextMoveRequest.COMMAND, move);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saturatedShardSpreadsItsBusySubtreesWithoutRefusalsUntilTheLoadEnds(
      boolean commitsInOnePhase) {
    createTree(FEW_VISITORS, commitsInOnePhase);
    cluster
        .awaitLeader(0)
        .setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(commitsInOnePhase ? 2 : 1));
    int eventCount = runEvents(8_000);

    assertThat(cluster.findHomeShard(root)).isZero();
    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));

    cluster.runFor(Duration.ofNanos(2 * ProtocolOptions.DEFAULT.returnPeriodNs()));
    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
    assertThat(branches.stream().mapToInt(branch -> client.call(branch, TreeNode::getCount)).sum())
        .isEqualTo(eventCount);
    cluster.checkInvariants();
  }

  @Test
  void overloadedShardLeavesThePathOfItsCommonCounterUntilTheLoadEnds() {
    createTree(MANY_VISITORS, /* commitsInOnePhase= */ false);
    // The other shards of the same loop add the overload.
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);
    long onsetCount =
        sendEvents(2_000, this::submitIncrement).stream()
            .filter(Outcome.Committed.class::isInstance)
            .count();
    long messageCount = countMessagesOfRootShard();
    int laterCount = runEvents(500);

    // Only the events of the branches that hash to this shard send it two messages each.
    assertThat(countMessagesOfRootShard() - messageCount).isLessThan(laterCount * 3L / 10);
    assertThat(cluster.getCounters()).containsEntry("shares.splits", 1L);
    assertThat(cluster.getCounters().getOrDefault("admission.hand_downs", 0L)).isZero();
    assertThat(SplitCounters.checkMerges(cluster, ProtocolOptions.DEFAULT)).isOne();
    assertThat((long) client.call(root, TreeNode::getCount)).isEqualTo(onsetCount + laterCount);
  }

  @Test
  void stepFarBeyondTheCapacityOfOneShardRefusesNothing() {
    // With few other shards, the slow loop has enough time once shard 0 is relieved.
    createTree(3 * NODE_COUNT, MANY_VISITORS, /* commitsInOnePhase= */ true);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);
    runEvents(200);
    long fetchCount = cluster.getCounters().get("cache.fetches");

    sendEvents(STEP_EVENTS_PER_MS, 1_400, this::submitIncrement).forEach(Outcome::getOrThrow);

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
    // A plan that is turned back before the notice of the move searches for the new home.
    assertThat(cluster.getCounters().get("cache.fetches") - fetchCount).isLessThan(200);
    assertThat(cluster.getCounters()).doesNotContainKey("relocation.failed_moves");
  }

  @Test
  void membersBeyondTheBudgetOfOneMoveFollowAsPartOfTheSameSubtree() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    Ref<TreeNode> branch = findMovableBranch();
    List<Ref<TreeNode>> members = addMembers(listChildren(branch, 0, 1).getFirst(), 6_000);

    spreadRootShard();

    int shard = client.getHashShard(branch);
    assertThat(members).extracting(cluster::findHomeShard).containsOnly(shard);
    ResidentTree tree = new ResidentTree(cluster.awaitLeader(shard).getShardHost().getStore(shard));
    assertThat(members)
        .extracting(member -> tree.findDisplacement(StoredNames.getContextKey(member)).root())
        .containsOnly(StoredNames.getContextKey(branch));
  }

  @Test
  void clientSendsFewRequestsToTheShardThatTheirTargetsHaveLeft() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    List<Ref<TreeNode>> members =
        addMembers(listChildren(findMovableBranch(), 0, 1).getFirst(), 600);
    members.forEach(member -> client.call(member, TreeNode::getCount));
    spreadRootShard();
    long messageCount = countMessagesOfRootShard();

    members.forEach(member -> client.call(member, TreeNode::getCount));

    // A remote read takes four messages, and a sixth of the members hash to this shard.
    assertThat(countMessagesOfRootShard() - messageCount).isLessThan(members.size() * 3L / 2);
  }

  @Test
  void shardThatIsSaturatedByReadsSpreadsTheirTargets() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(5).dividedBy(2));
    List<Ref<TreeNode>> targets =
        branches.stream().filter(branch -> client.getHashShard(branch) != 0).toList();

    sendEvents(
        2_000, index -> client.submit(targets.get(index % targets.size()), TreeNode::getCount));

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  /** Shard 0 finishes no event of its own, as in a backlog, but its visitors are as busy. */
  @Test
  void overloadByFewShardsSpreadsNothing() {
    createTree(/* visitorCount= */ 2, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(5).dividedBy(4));

    sendEvents(2_000, this::submitIncrement);

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 250, 1_000})
  void backlogOfAStallOrAFailoverSpreadsNothing(int stallMs) {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ false);
    cluster.getNodes().forEach(node -> node.setMessageCost(SATURATING_MESSAGE_COST.dividedBy(2)));
    SimulatedNode leader = cluster.awaitLeader(0);
    cluster.getSimulation().schedule(Duration.ofMillis(500).toNanos(), leader::pause);
    cluster.getSimulation().schedule(Duration.ofMillis(500 + stallMs).toNanos(), leader::resume);

    sendEvents(/* eventsPerMs= */ 8, 2_500, this::submitIncrement);

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  @Test
  void burstThatTheLoopCopesWithSpreadsNothing() {
    createTree(2 * NODE_COUNT, /* visitorCount= */ 11, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);

    sendEvents(/* eventsPerMs= */ 14, 400, this::submitIncrement).forEach(Outcome::getOrThrow);
    cluster.runFor(Duration.ofSeconds(1));

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  @Test
  void lastingSkewSpreadsWhileTheLoopHasTimeToSpare() {
    createTree(2 * NODE_COUNT, /* visitorCount= */ 11, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);

    sendEvents(/* eventsPerMs= */ 4, 3_000, this::submitIncrement).forEach(Outcome::getOrThrow);

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  /** At a long round trip, the events that a move stops fill the send windows. */
  @ParameterizedTest
  @CsvSource({"7, 60, false", "30, 1, true"})
  void earlySpreadingIsHurriedOnlyIfTheLoadRises(
      int laterEventsPerMs, int latencyMs, boolean expectsHurry) {
    createTree(3 * NODE_COUNT, MANY_VISITORS, /* commitsInOnePhase= */ true);
    branches.forEach(branch -> addMembers(listChildren(branch, 0, 1).getFirst(), 500));
    SimulatedNode leader = cluster.awaitLeader(0);
    leader.setMessageCost(SATURATING_MESSAGE_COST);
    var relocation = leader.getShardHost().getLeader(0).getEventCoordinator().getRelocation();
    for (int step = 0;
        step < 500 && !cluster.getCounters().containsKey("relocation.spread_contexts");
        step++) {
      submitEvents(/* eventsPerMs= */ 7, 8, this::submitIncrement);
    }
    assertThat(cluster.getCounters()).containsKey("relocation.spread_contexts");
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(latencyMs), 0, 0, 0, Duration.ZERO));

    boolean wasHurried = false;
    for (int step = 0; step < 100; step++) {
      submitEvents(laterEventsPerMs, 8, this::submitIncrement);
      wasHurried |= relocation.isRelievingShard();
    }

    assertThat(wasHurried).isEqualTo(expectsHurry);
  }

  /** A split by size leaves members on one shard, without their owner. */
  @Test
  void membersWhoseOwnerLivesElsewhereSpreadWithTheirSubtrees() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    ContextMoveRequest move = new ContextMoveRequest(StoredNames.getContextKey(root), 1, 0);
    Clusters.runOnLeader(cluster, 1, ContextMoveRequest.COMMAND, move);
    runEvents(100);
    assertThat(cluster.findHomeShard(root)).isOne();

    spreadRootShard();

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  @Test
  void overloadOfANewLeaderByFiveShardsSpreadsWithoutRefusals() {
    createTreeWithNewLeaders(NODE_COUNT, FEW_VISITORS, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(5).dividedBy(4));

    runEvents(2_000);

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  @Test
  void slowShardSpreadsAtAnyRateThatSaturatesIt() {
    createTree(2 * NODE_COUNT, /* visitorCount= */ 11, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(5));

    sendEvents(/* eventsPerMs= */ 2, 3_000, this::submitIncrement);

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  /** Each move is validated in slices, which take turns with the loop's long iterations. */
  @Test
  void largeSubtreesLeaveAShardWhileItIsOverloaded() {
    createTree(3 * NODE_COUNT, MANY_VISITORS, /* commitsInOnePhase= */ true);
    branches.forEach(branch -> addMembers(listChildren(branch, 0, 1).getFirst(), 500));
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);
    runEvents(200);

    submitEvents(STEP_EVENTS_PER_MS, 2_200, this::submitIncrement);

    for (Ref<TreeNode> branch : branches) {
      int shard = client.getHashShard(branch);
      assertSubtreeIsOn(branch, shard);
      assertThat(listChildren(listChildren(branch, 0, 1).getFirst(), 0, 500))
          .extracting(cluster::findHomeShard)
          .containsOnly(shard);
    }
  }

  @Test
  void subtreesThatAreOftenReadTogetherStayTogether() {
    createTree(MANY_VISITORS, /* commitsInOnePhase= */ false);
    Ref<TreeNode> report = Ref.of(TreeNode.class, branches.getFirst().getId() + ".0");
    addMembers(report, 1_000);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);

    sendEvents(
        1_000,
        index -> {
          if (index % 100 == 0) {
            var _ = client.submit(report, TreeNode::sumCounts);
          }
          return submitIncrement(index);
        });

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  /** An import does this to every shard at once. */
  @Test
  void overloadByBatchesSpreadsNothing() {
    createTree(2 * NODE_COUNT, /* visitorCount= */ 11, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(5));

    sendEvents(
        /* eventsPerMs= */ 2,
        2_000,
        index -> {
          List<TreeNode> batch = new ArrayList<>();
          batch.add(asContext(visitors.get(index % visitors.size())));
          branches.subList(0, BRANCH_COUNT / 2).forEach(branch -> batch.add(asContext(branch)));
          return client.submit(root, TreeNode::incrementAll, batch);
        });

    assertThat(cluster.getCounters())
        .doesNotContainKeys("relocation.spread_contexts", "shares.splits");
  }

  @Test
  void rarelyUsedSubtreesStayAwayWhileTheirLoadLasts() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    runEvents(100);
    spreadRootShard();
    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));

    // Each branch is used once in two seconds.
    for (int index = 0; index < 1_500; index++) {
      cluster.await(submitIncrement(index)).getOrThrow();
      cluster.runFor(Duration.ofMillis(50));
    }

    // A shard may return the one or two that it has, since their origin has room for so few.
    Collection<List<Ref<TreeNode>>> groups =
        branches.stream().collect(Collectors.groupingBy(client::getHashShard)).values();
    assertThat(groups).anyMatch(group -> group.size() > 2);
    groups.stream()
        .filter(group -> group.size() > 2)
        .flatMap(List::stream)
        .forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  /** The burst begins after the last periodic report of a period without use. */
  @Test
  void counterStaysSplitForABurstAtTheEndOfAnIdlePeriod() {
    createTree(MANY_VISITORS, /* commitsInOnePhase= */ false);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);
    sendEvents(1_000, this::submitIncrement);
    assertThat(cluster.getCounters()).containsEntry("shares.splits", 1L);
    cluster.awaitLeader(0).setMessageCost(Duration.ZERO);
    Duration period = Duration.ofNanos(ProtocolOptions.DEFAULT.returnPeriodNs());
    cluster.runFor(period.multipliedBy(2).minusSeconds(4));

    runEvents(1_000);
    cluster.runFor(period.dividedBy(2));

    assertThat(cluster.getCounters()).doesNotContainKey("shares.merges");
  }

  @Test
  void shardThatIsSaturatedByWritesOfSingleMembersSpreadsThemWithoutRefusals() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(2));
    List<Ref<TreeNode>> targets =
        branches.stream().filter(branch -> client.getHashShard(branch) != 0).toList();

    List<Outcome<Void>> outcomes =
        sendEvents(
            1_000,
            index -> client.submit(targets.get(index % targets.size()), TreeNode::incrementCount));

    outcomes.forEach(Outcome::getOrThrow);
    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
    assertThat(targets.stream().mapToInt(target -> client.call(target, TreeNode::getCount)).sum())
        .isEqualTo(outcomes.size());
  }

  /** Bursts delay the timers of a loop that uses less than a core, as waits for its core do. */
  @Test
  void shardWithLateTimersSpreadsBelowAWholeCore() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.multipliedBy(2));

    for (int burstIndex = 0; burstIndex < 95; burstIndex++) {
      for (int index = 0; index < 380; index++) {
        var _ = submitIncrement(index);
      }
      cluster.runFor(Duration.ofMillis(50));
    }
    cluster.runFor(Duration.ofSeconds(2));

    branches.forEach(branch -> assertSubtreeIsOn(branch, client.getHashShard(branch)));
  }

  @Test
  void shardWithSpareTimeSpreadsNothing() {
    createTree(FEW_VISITORS, /* commitsInOnePhase= */ true);
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.dividedBy(2));
    runEvents(7_000);

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  private Ref<TreeNode> findMovableBranch() {
    return branches.stream()
        .filter(branch -> client.getHashShard(branch) != 0)
        .findFirst()
        .orElseThrow();
  }

  private List<Ref<TreeNode>> addMembers(Ref<TreeNode> owner, int memberCount) {
    client.call(owner, TreeNode::addChildren, memberCount);
    return listChildren(owner, 0, memberCount);
  }

  private void spreadRootShard() {
    cluster
        .awaitLeader(0)
        .getShardHost()
        .getLeader(0)
        .getEventCoordinator()
        .getRelocation()
        .forceSpreading(2 * BRANCH_COUNT);
    runEvents(20);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private long countMessagesOfRootShard() {
    return cluster.awaitLeader(0).getShardHost().getMessageCount(0);
  }

  /** Returns the number of events, and fails if any is refused. */
  private int runEvents(int durationMs) {
    List<Outcome<Void>> outcomes = sendEvents(durationMs, this::submitIncrement);
    outcomes.forEach(Outcome::getOrThrow);
    return outcomes.size();
  }

  private CompletableFuture<Outcome<Void>> submitIncrement(int index) {
    return client.submit(
        root,
        TreeNode::incrementWith,
        asContext(visitors.get(index % visitors.size())),
        asContext(branches.get(index % BRANCH_COUNT)));
  }

  private <R> List<Outcome<R>> sendEvents(
      int durationMs, IntFunction<CompletableFuture<Outcome<R>>> event) {
    return sendEvents(EVENTS_PER_MS, durationMs, event);
  }

  private <R> List<Outcome<R>> sendEvents(
      int eventsPerMs, int durationMs, IntFunction<CompletableFuture<Outcome<R>>> event) {
    return submitEvents(eventsPerMs, durationMs, event).stream().map(cluster::await).toList();
  }

  private <R> List<CompletableFuture<Outcome<R>>> submitEvents(
      int eventsPerMs, int durationMs, IntFunction<CompletableFuture<Outcome<R>>> event) {
    List<CompletableFuture<Outcome<R>>> outcomes = new ArrayList<>();
    for (int index = 0; index < durationMs * eventsPerMs; index++) {
      outcomes.add(event.apply(index));
      cluster.runFor(Duration.ofMillis(1).dividedBy(eventsPerMs));
    }
    return outcomes;
  }

  private void assertSubtreeIsOn(Ref<TreeNode> branch, int shard) {
    assertThat(List.of(branch, listChildren(branch, 0, 1).getFirst()))
        .extracting(cluster::findHomeShard)
        .containsOnly(shard);
  }

  private static List<Ref<TreeNode>> listChildren(Ref<TreeNode> parent, int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(index -> Ref.of(TreeNode.class, parent.getId() + "." + index))
        .toList();
  }
}

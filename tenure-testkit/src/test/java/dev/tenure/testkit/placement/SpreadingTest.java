package dev.tenure.testkit.placement;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.node.ContextMoveRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events of five other shards, each of which needs the root and one of 40 branches on shard 0. */
class SpreadingTest {
  private static final int VISITOR_COUNT = 5;
  private static final int BRANCH_COUNT = 40;
  private static final int EVENTS_PER_MS = 11;

  /** A prepare and a commit for each event then take nearly all of the loop's time. */
  private static final Duration SATURATING_MESSAGE_COST = Duration.ofNanos(40_000);

  private final SimulatedCluster cluster =
      Clusters.createBuilder(VISITOR_COUNT + 1)
          .configureNodes(config ->
              config
                  .setShardCount(VISITOR_COUNT + 1)
                  .setProtocolOptions(ProtocolOptions.parse(List.of("one-phase-commit"))))
          .start();
  private final TenureClient client = cluster.getClient();
  private final Ref<TreeNode> root = Clusters.createOnShard(cluster, 0);
  private final List<Ref<TreeNode>> visitors = listChildren(root, 0, VISITOR_COUNT);
  private final List<Ref<TreeNode>> branches =
      listChildren(root, VISITOR_COUNT, VISITOR_COUNT + BRANCH_COUNT);

  @BeforeEach
  void createTree() {
    client.call(root, TreeNode::addChildren, VISITOR_COUNT + BRANCH_COUNT);
    branches.forEach(branch -> client.call(branch, TreeNode::addChildren, 1));
    for (int shard = 1; shard <= VISITOR_COUNT; shard++) {
      ContextMoveRequest move =
          new ContextMoveRequest(StoredNames.getContextKey(visitors.get(shard - 1)), shard, 0);
      Clusters.runOnLeader(cluster, shard, ContextMoveRequest.COMMAND, move);
    }
  }

  @Test
  void saturatedShardSpreadsItsBusySubtreesWithoutRefusalsUntilTheLoadEnds() {
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST);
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
  void shardWithSpareTimeSpreadsNothing() {
    cluster.awaitLeader(0).setMessageCost(SATURATING_MESSAGE_COST.dividedBy(2));
    runEvents(7_000);

    branches.forEach(branch -> assertSubtreeIsOn(branch, 0));
  }

  /** Returns the number of events, and fails if any is refused. */
  private int runEvents(int durationMs) {
    List<CompletableFuture<Outcome<Void>>> outcomes = new ArrayList<>();
    for (int index = 0; index < durationMs * EVENTS_PER_MS; index++) {
      outcomes.add(
          client.submit(
              root,
              TreeNode::incrementWith,
              asContext(visitors.get(index % VISITOR_COUNT)),
              asContext(branches.get(index % BRANCH_COUNT))));
      cluster.runFor(Duration.ofMillis(1).dividedBy(EVENTS_PER_MS));
    }
    outcomes.forEach(outcome -> cluster.await(outcome).getOrThrow());
    return outcomes.size();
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

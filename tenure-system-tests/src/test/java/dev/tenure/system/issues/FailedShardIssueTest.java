package dev.tenure.system.issues;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 loses its majority while its events use a context of a shard that keeps one. */
@TenureTest(value = FailedShardIssueTest.Tally.class, nodeCount = 6)
class FailedShardIssueTest {
  @Context
  public static class Tally {
    @Id final String id;
    private final List<Tally> members = new ArrayList<>();
    private int count;

    public Tally(String id) {
      this.id = id;
    }

    public void addMember(Tally member) {
      members.add(member);
    }

    public int getCount() {
      return count;
    }

    public void incrementCount() {
      count++;
    }

    public void scheduleIncrement() {
      Tenure.scheduleEvent(Duration.ofSeconds(5), Tenure.getRef(this), Tally::incrementCount);
    }

    public Timer scheduleIncrementOf(Ref<Tally> target) {
      return Tenure.scheduleEvent(Duration.ofSeconds(5), target, Tally::incrementCount);
    }

    public boolean cancelTimer(Timer timer) {
      return Tenure.cancelTimer(timer);
    }

    public int getMemberCount() {
      return members.getFirst().count;
    }

    public void incrementMemberAt(int index) {
      members.get(index).count++;
    }

    public void incrementMember() {
      members.getFirst().count++;
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final List<SimulatedNode> lostNodes;
  private final Ref<Tally> owner;
  private final Ref<Tally> member;

  FailedShardIssueTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    SimulatedNode leader = cluster.awaitLeader(0);
    this.lostNodes =
        List.of(
            leader,
            cluster.getNodes().stream()
                .filter(node -> !node.equals(leader) && node.getReplicaStatus(0) != null)
                .findFirst()
                .orElseThrow());
    this.owner = createTally(shard -> shard == 0);
    this.member = createTally(this::isHealthy);
    client.call(owner, Tally::addMember, asContext(member));
    cluster.runUntilSettled();
  }

  @Test
  @ExpectedFailure(message = "deadline exceeded")
  void preparedContextIsReadableAfterItsCoordinatorFails() {
    cluster
        .getNetwork()
        .holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.Commit);
    client.call(owner, Tally::incrementMember);
    lostNodes.forEach(SimulatedNode::crash);

    assertThat(client.call(member, Tally::getCount)).isOne();
  }

  @Test
  @ExpectedFailure(message = "no majority: shard 0")
  void writerCommitsAfterItsReaderFails() {
    for (int count = 0; count < 100; count++) {
      client.call(owner, Tally::getMemberCount);
    }
    lostNodes.forEach(SimulatedNode::crash);

    client.call(member, Tally::incrementCount);

    assertThat(client.call(member, Tally::getCount)).isOne();
  }

  @Test
  void exclusiveEventCommitsBesideOrdinaryOnesThatNeedTheFailedShard() {
    assertExclusiveEventCommitsBeside(client);
  }

  @Test
  @ExpectedFailure(message = "the delay of the healthy event")
  void exclusiveEventCommitsBesideExclusiveOnesThatNeedTheFailedShard() {
    assertExclusiveEventCommitsBeside(client.withExclusiveAdmission());
  }

  private void assertExclusiveEventCommitsBeside(TenureClient failingClient) {
    int rootShard = cluster.findHomeShard(member);
    Ref<Tally> root = createTally(shard -> isHealthy(shard) && shard != rootShard);
    client.call(root, Tally::addMember, asContext(owner));
    client.call(root, Tally::addMember, asContext(member));
    client.call(root, Tally::incrementMemberAt, 0);
    cluster.runUntilSettled();
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < 40; count++) {
      var _ = failingClient.submit(root, Tally::incrementMemberAt, 0);
      cluster.runFor(Duration.ofMillis(50));
    }

    Instant startTime = cluster.getTime();
    Outcome<?> outcome =
        cluster.await(client.withExclusiveAdmission().submit(root, Tally::incrementMemberAt, 1));

    assertThat(Duration.between(startTime, cluster.getTime()))
        .as("the delay of the healthy event, in simulated time")
        .isLessThan(Duration.ofSeconds(1));
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
  }

  /** An idempotency key selects the coordinator just as {@code withShard} does. */
  @Test
  void timerFiresAfterItsSendersCoordinatorFails() {
    client.withShard(0).call(member, Tally::scheduleIncrement);
    cluster.runFor(Duration.ofSeconds(1));
    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(client.call(member, Tally::getCount)).as("runs of the timer").isOne();
  }

  @Test
  void timerOfAnotherContextFiresOrIsCancelledAfterItsSendersCoordinatorFails() {
    Ref<Tally> sender =
        createTally(shard -> isHealthy(shard) && shard != cluster.findHomeShard(member));
    client.withShard(0).call(sender, Tally::scheduleIncrementOf, member);
    Timer timer = client.withShard(0).call(sender, Tally::scheduleIncrementOf, member);
    cluster.runFor(Duration.ofSeconds(1));

    lostNodes.forEach(SimulatedNode::crash);
    assertThat(client.call(sender, Tally::cancelTimer, timer)).isTrue();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(client.call(member, Tally::getCount)).as("runs of the timers").isOne();
  }

  @Test
  @ExpectedFailure(message = "runs of the timer")
  void timerFiresAfterItsSendersShardFails() {
    client.call(owner, Tally::scheduleIncrementOf, member);
    cluster.runFor(Duration.ofSeconds(1));

    lostNodes.forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(client.call(member, Tally::getCount)).as("runs of the timer").isOne();
  }

  private boolean isHealthy(int shard) {
    return lostNodes.stream().anyMatch(node -> node.getReplicaStatus(shard) == null)
        && !lostNodes.contains(cluster.awaitLeader(shard));
  }

  private Ref<Tally> createTally(IntPredicate acceptsShard) {
    String id =
        IntStream.range(0, 1_000)
            .mapToObj(index -> "tally" + index)
            .filter(
                candidate -> acceptsShard.test(client.getHashShard(Ref.of(Tally.class, candidate))))
            .findFirst()
            .orElseThrow();
    return client.create(Tally::new, id);
  }
}

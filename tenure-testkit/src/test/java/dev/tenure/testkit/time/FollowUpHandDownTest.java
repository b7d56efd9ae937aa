package dev.tenure.testkit.time;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.TestIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follow-ups that their sender's shard cannot finish, or could only by blocking their target. */
@TenureTest(value = FollowUpHandDownTest.Ledger.class, isBalancerEnabled = false)
class FollowUpHandDownTest {
  @Context
  public static class Ledger {
    @Id final String id;
    private final Map<Integer, String> labels = new HashMap<>();
    private final List<Integer> orders = new ArrayList<>();
    private @Nullable Ledger member;
    private int runCount;

    public Ledger(String id) {
      this.id = id;
    }

    public void setMember(Ledger newMember) {
      member = newMember;
    }

    public void addLabels(int start, int count) {
      for (int key = start; key < start + count; key++) {
        labels.put(key, "a".repeat(80));
      }
    }

    /** Looks up each label of the member, or else of this ledger, and then takes further steps. */
    public void readLabels(long stepCount) {
      Ledger source = member == null ? this : member;
      for (int key = 0; source.labels.get(key) != null; key++) {
        stepCount++;
      }
      while (stepCount > 0) {
        stepCount--;
      }
      runCount++;
    }

    public void rewriteLabels() {
      for (Integer key : new ArrayList<>(labels.keySet())) {
        labels.put(key, labels.get(key).replace('a', 'b'));
      }
      runCount++;
    }

    public void readAndRewriteLabels() {
      readLabels(0);
      rewriteLabels();
    }

    public void sendReadAndRewrite() {
      Tenure.sendEvent(Tenure.getRef(this), Ledger::readAndRewriteLabels);
    }

    public List<Timer> scheduleReads(List<Ref<Ledger>> targets) {
      return targets.stream()
          .map(
              target -> Tenure.scheduleEvent(Duration.ofSeconds(2), target, Ledger::readLabels, 0L))
          .toList();
    }

    public void cancelTimers(List<Timer> timers) {
      timers.forEach(Tenure::cancelTimer);
    }

    public void appendOrder(int order) {
      orders.add(order);
    }

    public void scheduleRead(Ref<Ledger> target, long stepCount) {
      Tenure.scheduleEvent(Duration.ofMillis(100), target, Ledger::readLabels, stepCount);
    }

    public void scheduleOrder(Ref<Ledger> target) {
      Tenure.scheduleEvent(Duration.ofSeconds(2), target, Ledger::appendOrder, 0);
    }

    public void sendRewrite(Ref<Ledger> target) {
      Tenure.sendEvent(target, Ledger::rewriteLabels);
    }

    public void sendOrder(Ref<Ledger> target, int order) {
      Tenure.sendEvent(target, Ledger::appendOrder, order);
    }

    public int getRunCount() {
      return runCount;
    }

    public List<Integer> listOrders() {
      return new ArrayList<>(orders);
    }
  }

  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Ref<Ledger> target;
  private final Ref<Ledger> sender;

  FollowUpHandDownTest(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.getClient();
    this.target = createLedger("target", 0);
    this.sender =
        createLedger(
            "sender",
            IntStream.range(0, cluster.getShardCount())
                .filter(shard -> !cluster.awaitLeader(shard).equals(cluster.awaitLeader(0)))
                .findFirst()
                .orElseThrow());
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 2000000"})
  void timerThatLooksUpManyRemoteKeysNeedsFewFetches(boolean isMemberRead, long stepCount) {
    client.call(target, Ledger::addLabels, 0, 1_000);
    client.call(sender, Ledger::setMember, asContext(target));
    Ref<Ledger> recipient = isMemberRead ? sender : target;

    client.call(sender, Ledger::scheduleRead, recipient, stepCount);

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(client.call(recipient, Ledger::getRunCount)).isOne();
    assertThat(cluster.getCounters().get("cache.fetches")).isLessThan(100);
    assertThat(cluster.listDeadLetters()).isEmpty();
  }

  @Test
  void handedDownLoopBecomesOneDeadLetter() {
    client.call(target, Ledger::addLabels, 0, 1_000);

    client.call(sender, Ledger::scheduleRead, target, Long.MAX_VALUE / 2);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .singleElement()
        .asString()
        .contains("steps");
    assertThat(cluster.getCounters()).containsKey("outbox.hand_downs");
  }

  @Test
  void lateOverrunOfTheShortTryDoesNotEndTheLongTry() {
    client.call(target, Ledger::addLabels, 0, 1_000);
    var network = cluster.getNetwork();
    var overruns =
        network.holdPackets(
            packet -> packet.findShardMessage() instanceof ShardMessage.FollowUpHandBack);
    client.call(sender, Ledger::scheduleRead, target, 2_000_000L);
    cluster.runUntil(overruns::hasPackets, "the short try has overrun");
    var longTries =
        network.holdPackets(packet -> packet.findShardMessage() instanceof ShardMessage.HandDown);
    var overrun = overruns.getPackets().getFirst();
    overruns.releasePackets();
    cluster.runUntil(longTries::hasPackets, "the long try is handed down");

    network.injectPacket(overrun);
    cluster.runFor(Duration.ofMillis(50));
    longTries.releasePackets();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(target, Ledger::getRunCount)).isOne();
  }

  @Test
  void followUpWhoseGuardsExceedAMessageCommits() {
    for (int start = 0; start < 150_000; start += 50_000) {
      client.call(target, Ledger::addLabels, start, 50_000);
    }

    client.call(sender, Ledger::sendRewrite, target);

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(target, Ledger::getRunCount)).isOne();
  }

  @Test
  void followUpThatIsTooLargeToHandDownRunsAtItsTarget() {
    for (int start = 0; start < 150_000; start += 50_000) {
      client.call(target, Ledger::addLabels, start, 50_000);
    }
    client.call(sender, Ledger::addLabels, 0, 250);
    client.call(target, Ledger::setMember, asContext(sender));

    client.call(target, Ledger::sendReadAndRewrite);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(target, Ledger::getRunCount)).isEqualTo(2);
    assertThat(cluster.getCounters()).containsKey("outbox.hand_downs");
  }

  @Test
  void cancelledTimersDoNotDelayTheSuspendedOnes() {
    List<Ref<Ledger>> targets =
        IntStream.range(0, 2_000)
            .mapToObj(index -> createLedger("order" + index + "-", 0))
            .toList();
    List<Timer> timers = client.call(sender, Ledger::scheduleReads, targets);
    var outage = cluster.getNetwork().holdPackets(packet -> packet.findShardMessage() != null);
    cluster.runFor(Duration.ofSeconds(4));
    client.call(
        sender,
        Ledger::cancelTimers,
        IntStream.range(0, timers.size())
            .filter(index -> index % 10 != 0)
            .mapToObj(timers::get)
            .toList());
    outage.releasePackets();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(cluster.getCounters().get("outbox.suspended_events")).isGreaterThan(1_000);
    for (int index = 0; index < targets.size(); index += 10) {
      assertThat(client.call(targets.get(index), Ledger::getRunCount)).isOne();
    }
  }

  @Test
  void suspendedTimersDrainAlthoughTheResumedOnesAreHandedDown() {
    scheduleOrders(Collections.nCopies(1_000, target));
    delayShardMessagesPastDueTime();

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(client.call(target, Ledger::listOrders).size()).isEqualTo(1_000);
  }

  @Test
  void suspendedTimersDrainAlthoughTheResumedOnesAreBlocked() {
    int holderShard = cluster.findHomeShard(sender) == 1 ? 2 : 1;
    List<Ref<Ledger>> targets =
        IntStream.range(0, 2_000)
            .mapToObj(index -> index % 10 == 0 ? createLedger("order" + index + "-", 0) : target)
            .toList();
    scheduleOrders(targets);
    var decision =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Commit commit
                    && commit.attempt().shard() == holderShard);
    var _ = client.withShard(holderShard).submit(target, Ledger::appendOrder, 0);
    cluster.runFor(Duration.ofMillis(100));
    delayShardMessagesPastDueTime();

    cluster.runFor(Duration.ofSeconds(3));

    var orderLists =
        targets.stream()
            .filter(ledger -> !ledger.equals(target))
            .map(ledger -> client.submit(ledger, Ledger::listOrders))
            .toList();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(orderLists.stream().mapToInt(orders -> orders.resultNow().getOrThrow().size()).sum())
        .isEqualTo(orderLists.size());
    decision.releasePackets();
  }

  /** Uses one event for each timer, so that the timers of one target run concurrently. */
  private void scheduleOrders(List<Ref<Ledger>> targets) {
    targets.stream()
        .map(ledger -> client.submit(sender, Ledger::scheduleOrder, ledger))
        .toList()
        .forEach(outcome -> cluster.await(outcome).getOrThrow());
  }

  private void delayShardMessagesPastDueTime() {
    var delay = cluster.getNetwork().holdPackets(packet -> packet.findShardMessage() != null);
    cluster.runFor(Duration.ofMillis(2_700));
    delay.releasePackets();
    assertThat(cluster.getCounters().get("outbox.suspended_events")).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followUpsToOneListKeepUpAndTakeEffectOnce(boolean losesTargetLeader) {
    List<Ref<Ledger>> senders =
        IntStream.range(0, cluster.getShardCount())
            .mapToObj(shard -> createLedger("shop", shard))
            .toList();
    int orderCount = 2_000;
    for (int order = 0; order < orderCount; order++) {
      var _ = client.submit(senders.get(order % senders.size()), Ledger::sendOrder, target, order);
      cluster.runFor(Duration.ofNanos(250_000));
    }
    if (losesTargetLeader) {
      cluster.awaitLeader(target).crash();
      cluster.runUntilSettled();
    }
    cluster.runFor(Duration.ofMillis(200));

    assertThat(client.call(target, Ledger::listOrders)).hasSize(orderCount).doesNotHaveDuplicates();
  }

  private Ref<Ledger> createLedger(String prefix, int shard) {
    return client.create(Ledger::new, TestIds.createId(client, Ledger.class, prefix, shard));
  }
}

package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ids with the same deletion key share one time of deletion after their tombstones expire. */
class SharedDeletionKeyTest {
  @Context
  public static class Counter {
    @Id final String id;
    private int count;
    private Counter member;

    public Counter(String id) {
      this.id = id;
    }

    public void scheduleIncrement(Ref<Counter> target) {
      var _ = Tenure.scheduleEvent(Duration.ofHours(1), target, Counter::incrementCount);
    }

    public void sendIncrement(Ref<Counter> target) {
      Tenure.sendEvent(target, Counter::incrementCount);
    }

    public void incrementCount() {
      count++;
    }

    public int getCount() {
      return count;
    }

    public void deleteOther(String otherId) {
      member = Tenure.findContext(Counter.class, otherId).orElseThrow();
      Tenure.deleteContext(member);
      member = null;
      count++;
    }

    public void deleteCounter() {
      Tenure.deleteContext(this);
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Counter.class)).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Counter> target = client.create(Counter::new, "target");

  @Test
  void followUpIsDeliveredAfterADeletionWithAnotherKey() {
    assertDeliveryAfterDeletion(/* isKeyShared= */ false);
  }

  @Test
  void followUpIsDeliveredAfterADeletionWithTheSameKey() {
    assertDeliveryAfterDeletion(/* isKeyShared= */ true);
  }

  @Test
  @ExpectedFailure(message = "sent to an earlier context with its id")
  void timerForAnUnusedIdIsDeliveredAfterATombstoneWithTheSameKeyExpires() {
    Ref<Counter> sender = createSender();
    Ref<Counter> unusedId = findUnrelatedRef(/* isKeyShared= */ true);
    PacketFilter filter = holdCommitMessages();
    client.call(sender, Counter::scheduleIncrement, unusedId);
    client.call(target, Counter::deleteCounter);
    filter.releasePackets();
    cluster.advanceClock(Duration.ofMinutes(11));
    cluster.runFor(Duration.ofSeconds(20));
    client.create(Counter::new, unusedId.getId());
    cluster.advanceClock(Duration.ofHours(1));

    assertDelivery(unusedId);
  }

  @Test
  @ExpectedFailure(message = "sent to an earlier context with its id")
  void followUpIsDeliveredToAContextThatHasJustReusedItsId() {
    Ref<Counter> sender = createSender();
    client.call(target, Counter::deleteCounter);
    client.create(Counter::new, target.getId());
    PacketFilter filter = holdCommitMessages();
    client.call(sender, Counter::sendIncrement, target);
    filter.releasePackets();

    assertDelivery(target);
  }

  @Test
  @ExpectedFailure(message = "sent to an earlier context with its id")
  void timerForAnUnusedIdIsDeliveredAlthoughItsShardAppliedTheDeletionLater() {
    Ref<Counter> sender = createSender();
    PacketFilter decisions =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Commit
                    || packet.findShardMessage() instanceof ShardMessage.Inquire);
    client.call(sender, Counter::deleteOther, target.getId());
    cluster.runFor(Duration.ofSeconds(10));
    PacketFilter filter = holdCommitMessages();
    client.call(sender, Counter::scheduleIncrement, target);
    filter.releasePackets();
    decisions.releasePackets();
    client.create(Counter::new, target.getId());
    cluster.advanceClock(Duration.ofHours(1));

    assertDelivery(target);
  }

  @Test
  @ExpectedFailure(message = "count of the successor")
  void timerReachesNoSuccessorAfterTheClocksAreSetBackByAnHour() {
    Ref<Counter> sender = createSender();
    PacketFilter filter = holdCommitMessages();
    client.call(sender, Counter::scheduleIncrement, target);
    filter.releasePackets();
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofHours(-1)));
    cluster.runFor(Duration.ofSeconds(3));
    client.call(target, Counter::deleteCounter);
    client.create(Counter::new, target.getId());
    cluster.advanceClock(Duration.ofHours(3));

    assertThat(client.call(target, Counter::getCount)).as("count of the successor").isZero();
  }

  private void assertDeliveryAfterDeletion(boolean isKeyShared) {
    Ref<Counter> sender = createSender();
    Ref<Counter> unrelated = client.create(Counter::new, findUnrelatedRef(isKeyShared).getId());

    PacketFilter filter = holdCommitMessages();
    client.call(sender, Counter::sendIncrement, target);
    client.call(unrelated, Counter::deleteCounter);
    filter.releasePackets();

    assertDelivery(target);
  }

  private void assertDelivery(Ref<Counter> recipient) {
    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).isEmpty();
    assertThat(client.call(recipient, Counter::getCount)).isEqualTo(1);
  }

  private PacketFilter holdCommitMessages() {
    return cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
  }

  private Ref<Counter> createSender() {
    return client.create(
        Counter::new,
        findRef(ref -> !cluster.awaitLeader(ref).equals(cluster.awaitLeader(target))).getId());
  }

  private Ref<Counter> findUnrelatedRef(boolean isKeyShared) {
    return findRef(ref ->
        getHashShard(ref) == getHashShard(target)
            && Arrays.equals(createDeletionKey(ref), createDeletionKey(target)) == isKeyShared);
  }

  private static Ref<Counter> findRef(Predicate<Ref<Counter>> predicate) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Ref.of(Counter.class, "counter" + index))
        .filter(predicate)
        .findFirst()
        .orElseThrow();
  }

  private int getHashShard(Ref<Counter> ref) {
    return StoredNames.getContextKey(ref).getHashShard(cluster.getShardCount());
  }

  private static byte[] createDeletionKey(Ref<Counter> ref) {
    return SystemContexts.createDeletionKey(
        StoredNames.getContextKey(ref), TombstoneRetention.NONE);
  }
}

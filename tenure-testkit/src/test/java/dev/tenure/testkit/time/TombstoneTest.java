package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer that is scheduled while its target's shard is silent, and outlives tombstones. */
class TombstoneTest extends RecorderScenario {
  private static final Duration DELAY = Duration.ofHours(1);

  private final Ref<Recorder> sender = createRecorder(0);
  private final int shard = findShardOnOtherNode(0);
  private final Ref<Recorder> target = createRecorder(shard);

  TombstoneTest() {
    super(3);
    PacketFilter filter =
        cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    filter.stopCapture();
  }

  @Test
  void timerIsDeliveredAfterAnotherLeaderExpiresTheTombstoneOfAnIdWithTheSameKey() {
    Ref<Recorder> other = deleteIdWithSameKey();
    assertThat(hasTombstone(other)).isTrue();
    SimulatedNode leader = cluster.awaitLeader(shard);
    leader.pause();
    cluster.runFor(Duration.ofSeconds(5));
    leader.resume();
    exceedRetention();

    assertThat(hasTombstone(other)).isFalse();
    assertDelivery(true);
  }

  @Test
  void manyTombstonesExpireEarlyAndTheTimerIsDelivered() {
    Ref<Recorder> other = deleteIdWithSameKey();
    IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Ref.of(Recorder.class, "€".repeat(1_000) + index))
        .filter(
            ref -> StoredNames.getContextKey(ref).getHashShard(cluster.getShardCount()) == shard)
        .limit(1_000)
        .forEach(this::createAndDelete);
    assertThat(getStore().getByteCount(SystemContexts.DELETIONS)).isGreaterThan(3_000_000);
    cluster.runFor(Duration.ofSeconds(45));

    assertThat(getStore().getByteCount(SystemContexts.DELETIONS)).isLessThanOrEqualTo(2 << 20);
    assertThat(hasTombstone(other)).isFalse();
    assertDelivery(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerReachesNoSuccessor(boolean isCreatedAfterExpiry) {
    client.call(target, Recorder::delete);
    if (isCreatedAfterExpiry) {
      exceedRetention();
    }
    client.create(Recorder::new, target.getId());
    exceedRetention();

    assertDelivery(false);
    assertThat(hasTombstone(target)).isEqualTo(!isCreatedAfterExpiry);
  }

  @Test
  void timerReachesNoSuccessorWhoseCreationStaysPreparedBeyondTheRetention() {
    client.call(target, Recorder::delete);
    PacketFilter filter =
        cluster
            .getNetwork()
            .holdPackets(packet ->
                packet.findShardMessage() instanceof ShardMessage.Commit
                    || packet.findShardMessage() instanceof ShardMessage.Inquire);
    assertThat(client.call(sender, Recorder::createIfAbsent, target.getId())).isTrue();
    exceedRetention();
    assertThat(getStore().getAllUnits(SystemContexts.PREPARES)).hasSize(1);
    filter.releasePackets();

    assertDelivery(false);
  }

  private void assertDelivery(boolean isExpected) {
    cluster.advanceClock(DELAY);
    assertThat(client.call(target, Recorder::getValues)).hasSize(isExpected ? 1 : 0);
    assertThat(cluster.listDeadLetters()).hasSize(isExpected ? 0 : 1);
  }

  private void exceedRetention() {
    cluster.advanceClock(Duration.ofMinutes(11));
    cluster.runFor(Duration.ofSeconds(25));
  }

  private Ref<Recorder> deleteIdWithSameKey() {
    Ref<Recorder> other =
        Stream.generate(() -> generateRef(shard))
            .filter(ref -> Arrays.equals(createSharedKey(ref), createSharedKey(target)))
            .findFirst()
            .orElseThrow();
    createAndDelete(other);
    return other;
  }

  private void createAndDelete(Ref<Recorder> context) {
    client.call(client.create(Recorder::new, context.getId()), Recorder::delete);
  }

  private static byte[] createSharedKey(Ref<Recorder> context) {
    return SystemContexts.createDeletionKey(
        StoredNames.getContextKey(context), TombstoneRetention.LONG);
  }

  private boolean hasTombstone(Ref<Recorder> context) {
    byte[] key = SystemContexts.createTombstoneKey(StoredNames.getContextKey(context));
    return getStore().getValue(SystemContexts.DELETIONS, key) != null;
  }

  private UnitStore getStore() {
    return cluster.awaitLeader(shard).getShardHost().getStore(shard);
  }
}

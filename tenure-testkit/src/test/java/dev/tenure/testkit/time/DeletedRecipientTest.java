package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.execution.FollowUp;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follow-ups and timers for a context that is deleted, and created again under its id. */
class DeletedRecipientTest extends RecorderScenario {
  private static final Duration DELAY = Duration.ofHours(1);

  private final Ref<Recorder> sender = createRecorder(0);
  private final Ref<Recorder> remote = createRecorder(findShardOnOtherNode(0));

  DeletedRecipientTest() {
    super(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerReachesOnlyTheContextThatHadTheIdWhenItWasScheduled(boolean isTargetRemote) {
    Ref<Recorder> target = isTargetRemote ? remote : sender;
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    recreateContext(target);
    // The sender's node has cached the header of the deleted context.
    client.call(sender, Recorder::scheduleValue, target, DELAY, 2);
    cluster.advanceClock(DELAY);

    assertThat(client.call(target, Recorder::getValues)).containsExactly(2);
    assertThat(cluster.listDeadLetters()).isEmpty();
  }

  @Test
  void timerOfADeletedContextEndsAndItsFollowUpBecomesADeadLetter() {
    client.call(sender, Recorder::runPeriodically, DELAY);
    client.call(sender, Recorder::sendValueAndDelete);
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::method)
        .containsExactly("Recorder.addValue");
  }

  @Test
  void timerWithoutADelayEndsWithItsTarget() {
    client.call(sender, Recorder::scheduleValueAndDelete, Duration.ZERO);
    cluster.runUntilSettled();

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(getLeaderStore(0).getAllUnits(SystemContexts.OUTBOX)).isEmpty();
  }

  @Test
  void timersOfDeletedContextsFreeTheirStorageBeforeTheyAreDue() {
    Ref<Recorder> deleted = createRecorder(findShardOnOtherNode(0));
    int timerCount = 1_000;
    for (Ref<Recorder> target : List.of(sender, deleted, remote)) {
      runConcurrently(
          timerCount,
          index -> client.submit(sender, Recorder::scheduleValue, target, DELAY, index));
    }
    client.call(deleted, Recorder::delete);
    recreateContext(remote);
    client.call(sender, Recorder::scheduleValue, remote, DELAY, -1);

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(getLeaderStore(0).getAllUnits(SystemContexts.OUTBOX)).hasSize(timerCount + 1);
    cluster.advanceClock(DELAY);
    assertThat(client.call(sender, Recorder::getValues)).hasSize(timerCount);
    assertThat(client.call(remote, Recorder::getValues)).containsExactly(-1);
    assertThat(cluster.listDeadLetters()).isEmpty();
  }

  @Test
  void pendingFollowUpsNeverReachASuccessorEvenIfRetried() {
    client.call(sender, Recorder::sendValuesBeforeTimer, remote, 200);
    recreateContext(remote);

    DeadLetter letter = cluster.listDeadLetters().getLast();
    assertThat(letter.reason()).contains("sent to an earlier context with its id");
    retryDeadLetter(0, letter);
    assertThat(client.call(remote, Recorder::getValues)).isEmpty();
  }

  @Test
  void followUpsOnTheirTargetsShardNeverReachASuccessorEvenIfRetried() {
    client.call(sender, Recorder::sendValues, remote, 200);
    recreateContext(remote);

    retryDeadLetter(cluster.findHomeShard(remote), cluster.listDeadLetters().getLast());
    assertThat(cluster.listDeadLetters())
        .anyMatch(letter -> letter.reason().contains("sent to an earlier context with its id"));
    assertThat(client.call(remote, Recorder::getValues)).isEmpty();
  }

  @Test
  void timerWhoseArgumentWasReplacedBecomesADeadLetter() {
    client.call(sender, Recorder::scheduleValueFrom, TenureClient.asContext(remote), DELAY);
    recreateContext(remote);
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters()).hasSize(1);
    assertThat(client.call(sender, Recorder::getValues)).isEmpty();
  }

  @Test
  void timerForAnUnusedIdReachesTheContextThatTakesIt() {
    Ref<Recorder> target = generateRef(findShardOnOtherNode(0));
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    client.create(Recorder::new, target.getId());
    cluster.advanceClock(DELAY);

    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }

  @Test
  void timerForAnIdThatStaysUnusedBecomesADeadLetter() {
    Ref<Recorder> target = generateRef(findShardOnOtherNode(0));
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters()).hasSize(1);
    client.create(Recorder::new, target.getId());
    retryDeadLetter(0, cluster.listDeadLetters().getFirst());
    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void timerWithoutAnIncarnationReachesAContextOfFormat1(int timerFormat) {
    storeHeaderOfFormat1();
    storeTimerWithoutIncarnation(remote, timerFormat);
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(remote, Recorder::getValues)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void timerWithoutAnIncarnationReachesASuccessorOnlyIfRetried(int timerFormat) {
    storeHeaderOfFormat1();
    storeTimerWithoutIncarnation(remote, timerFormat);
    recreateContext(remote);

    assertDeliveryOnlyByRetry(remote);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void timerWithoutAnIncarnationForAnUnusedIdIsDeliveredIfRetried(int timerFormat) {
    Ref<Recorder> target = generateRef(findShardOnOtherNode(0));
    storeTimerWithoutIncarnation(target, timerFormat);
    client.create(Recorder::new, target.getId());

    assertDeliveryOnlyByRetry(target);
  }

  private void assertDeliveryOnlyByRetry(Ref<Recorder> target) {
    cluster.advanceClock(DELAY);
    assertThat(client.call(target, Recorder::getValues)).isEmpty();
    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .singleElement()
        .asString()
        .contains("a retry delivers it");

    retryDeadLetter(0, cluster.listDeadLetters().getFirst());
    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }

  private void storeHeaderOfFormat1() {
    cluster.runFor(Duration.ofSeconds(1));
    int shard = cluster.findHomeShard(remote);
    ContextKey context = StoredNames.getContextKey(remote);
    Header.Resident header =
        (Header.Resident) Header.decode(getLeaderStore(shard).getValue(context, UnitKeys.HEADER));
    storeUnit(
        shard,
        context,
        UnitKeys.HEADER,
        new Header.Resident(header.classId(), header.level(), 0x1234_5678_9abc_def0L).encode());
  }

  /**
   * Format 1 stored the invocation alone. Format 4 stored the time of sending for a silent shard,
   * here from a clock that is ahead, so that a successor seems older than the timer.
   */
  private void storeTimerWithoutIncarnation(Ref<Recorder> target, int format) {
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    cluster.runFor(Duration.ofSeconds(1));
    Unit timer = getLeaderStore(0).getAllUnits(SystemContexts.OUTBOX).getFirst();
    byte[] invocation = FollowUp.decode(timer.value()).invocation().encode();
    ByteWriter valueOfFormat4 =
        new ByteWriter().writeByte(0x80).writeBytes(invocation).writeBoolean(true).writeVarInt(1);
    StoredNames.getContextKey(target).writeTo(valueOfFormat4);
    valueOfFormat4.writeBoolean(false).writeLong(cluster.getTime().plus(DELAY).toEpochMilli());
    storeUnit(
        0,
        SystemContexts.OUTBOX,
        timer.key(),
        format == 1 ? invocation : valueOfFormat4.toByteArray());
  }

  private UnitStore getLeaderStore(int shard) {
    return cluster.awaitLeader(shard).getShardHost().getStore(shard);
  }

  /** Changes every replica of {@code shard}, as if a released cluster had stored the unit. */
  private void storeUnit(int shard, ContextKey context, byte[] key, byte[] value) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getShardHost().getStore(shard).putValue(context, key, value);
    }
  }

  private void retryDeadLetter(int shard, DeadLetter letter) {
    SimulatedNode leader = cluster.awaitLeader(shard);
    byte[] retry = SystemEvents.encodeResolveDeadLetter(letter.id(), true);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    leader.execute(() -> leader.getShardHost().submitSystemEvent(shard, retry, reply::complete));
    assertThat(cluster.await(reply).status()).isEqualTo(Reply.Status.COMMITTED);
    cluster.runUntilSettled();
  }
}

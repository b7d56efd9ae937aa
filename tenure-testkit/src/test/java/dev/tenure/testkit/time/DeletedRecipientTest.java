package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.execution.FollowUp;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerThatIsScheduledWhileTheShardIsSilentReachesNoSuccessor(boolean isRecreated) {
    scheduleWhileShardIsSilent();
    if (isRecreated) {
      recreateContext(remote);
    }
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters()).hasSize(isRecreated ? 1 : 0);
    cluster.listDeadLetters().forEach(letter -> retryDeadLetter(0, letter));
    assertThat(client.call(remote, Recorder::getValues)).hasSize(isRecreated ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerForAnIdThatStaysUnusedBecomesADeadLetter(boolean isShardSilent) {
    Ref<Recorder> target = generateRef(findShardOnOtherNode(0));
    PacketFilter filter = holdCommitMessages();
    if (!isShardSilent) {
      filter.stopCapture();
    }
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    filter.stopCapture();
    cluster.advanceClock(DELAY);

    assertThat(cluster.listDeadLetters()).hasSize(1);
    client.create(Recorder::new, target.getId());
    retryDeadLetter(0, cluster.listDeadLetters().getFirst());
    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }

  @Test
  void timerReachesNoSuccessorWhoseCreationStartedBeforeItWasScheduled() {
    PacketFilter filter = holdCommitMessages();
    var creation = client.submit(sender, Recorder::createIfAbsent, remote.getId());
    cluster.runFor(Duration.ofSeconds(1));
    client.call(sender, Recorder::scheduleValue, remote, DELAY, 1);
    client.call(remote, Recorder::delete);
    filter.releasePackets();
    assertThat(cluster.await(creation).getOrThrow()).isTrue();
    cluster.advanceClock(DELAY);

    assertThat(client.call(remote, Recorder::getValues)).isEmpty();
    assertThat(cluster.listDeadLetters()).hasSize(1);
  }

  @Test
  void timerThatIsScheduledWhileTheShardIsSilentReachesAContextThatReusedItsIdEarlier() {
    recreateContext(remote);
    cluster.runFor(Duration.ofSeconds(4));
    scheduleWhileShardIsSilent();
    cluster.advanceClock(DELAY);

    assertThat(client.call(remote, Recorder::getValues)).containsExactly(1);
  }

  @Test
  void timerThatIsScheduledWhileTheShardIsSilentReachesAnOldContextDespiteOtherDeletions() {
    cluster.advanceClock(Duration.ofSeconds(20));
    scheduleWhileShardIsSilent();
    Ref<Recorder> other;
    do {
      other = generateRef(cluster.findHomeShard(remote));
    } while (!Arrays.equals(createDeletionKey(other), createDeletionKey(remote)));
    client.call(client.create(Recorder::new, other.getId()), Recorder::delete);
    cluster.advanceClock(DELAY);

    assertThat(client.call(remote, Recorder::getValues)).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "300, false", "300, true"})
  void timerForASilentShardReachesNoSuccessorAfterTheClocksAreSetBack(
      int stepSeconds, boolean isRecreated) {
    cluster.runFor(Duration.ofSeconds(3));
    scheduleWhileShardIsSilent();
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofSeconds(-stepSeconds)));
    cluster.runFor(Duration.ofSeconds(3));
    if (isRecreated) {
      recreateContext(remote);
    }
    cluster.advanceClock(DELAY.multipliedBy(2));

    assertThat(client.call(remote, Recorder::getValues)).hasSize(isRecreated ? 0 : 1);
    assertThat(cluster.listDeadLetters()).hasSize(isRecreated ? 1 : 0);
  }

  @Test
  void timerThatWrongClocksScheduleWhileTheShardIsSilentIsDelivered() {
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofMinutes(-10)));
    cluster.runFor(Duration.ofSeconds(2));
    scheduleWhileShardIsSilent();
    cluster.advanceClock(DELAY.multipliedBy(2));

    assertThat(client.call(remote, Recorder::getValues)).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timerOfFormat1ReachesNoSuccessorWhateverItsTimeOfSending(boolean isRecreated) {
    // The released sender's clock was ahead, so the successor seems older than the timer.
    long sentMs = cluster.getTime().plus(DELAY).toEpochMilli();
    ContextKey target = StoredNames.getContextKey(remote);
    cluster.runFor(Duration.ofSeconds(1));
    storeUnit(cluster.findHomeShard(remote), target, UnitKeys.HEADER, createFormat1Header(target));
    storeTimerOfFormat1(remote, sentMs);
    if (isRecreated) {
      recreateContext(remote);
    }
    cluster.advanceClock(DELAY.multipliedBy(2));

    cluster.listDeadLetters().forEach(letter -> retryDeadLetter(0, letter));
    assertThat(client.call(remote, Recorder::getValues)).hasSize(isRecreated ? 0 : 1);
    assertThat(cluster.listDeadLetters()).hasSize(isRecreated ? 1 : 0);
  }

  @Test
  void timerOfFormat1ForAnUnusedIdReachesTheContextThatTakesIt() {
    Ref<Recorder> target = generateRef(findShardOnOtherNode(0));
    storeTimerOfFormat1(target, cluster.getTime().toEpochMilli());
    client.create(Recorder::new, target.getId());
    cluster.advanceClock(DELAY);

    assertThat(client.call(target, Recorder::getValues)).containsExactly(1);
  }

  private void scheduleWhileShardIsSilent() {
    PacketFilter filter = holdCommitMessages();
    client.call(sender, Recorder::scheduleValue, remote, DELAY, 1);
    filter.stopCapture();
  }

  private static byte[] createDeletionKey(Ref<Recorder> context) {
    return SystemContexts.createDeletionKey(
        StoredNames.getContextKey(context), TombstoneRetention.NONE);
  }

  private byte[] createFormat1Header(ContextKey context) {
    byte[] stored =
        getLeaderStore(cluster.findHomeShard(remote)).getValue(context, UnitKeys.HEADER);
    Header.Resident header = (Header.Resident) Header.decode(stored);
    return new Header.Resident(header.classId(), header.level(), 0x1234_5678_9abc_def0L).encode();
  }

  private void storeTimerOfFormat1(Ref<Recorder> target, long sentMs) {
    client.call(sender, Recorder::scheduleValue, target, DELAY, 1);
    cluster.runFor(Duration.ofSeconds(1));
    Unit timer = getLeaderStore(0).getAllUnits(SystemContexts.OUTBOX).getFirst();
    byte[] key = timer.key().clone();
    ByteBuffer.wrap(key).putLong(Long.BYTES, sentMs);
    storeUnit(0, SystemContexts.OUTBOX, timer.key(), null);
    storeUnit(0, SystemContexts.OUTBOX, key, FollowUp.decode(timer.value()).invocation().encode());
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

  private PacketFilter holdCommitMessages() {
    return cluster.getNetwork().holdPackets(packet -> packet.channel() == Channel.COMMIT);
  }

  private void recreateContext(Ref<Recorder> context) {
    client.call(context, Recorder::delete);
    client.create(Recorder::new, context.getId());
  }
}

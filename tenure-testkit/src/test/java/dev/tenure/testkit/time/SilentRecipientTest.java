package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.Timer;
import dev.tenure.client.Outcome;
import dev.tenure.client.RefusedException;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.simulation.PacketFilter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender waits for its recipient's silent shard, and so needs no clock to identify it. */
class SilentRecipientTest extends RecorderScenario {
  private static final Duration DELAY = Duration.ofHours(1);

  private final Ref<Recorder> sender = createRecorder(0);
  private final int remoteShard = findShardOnOtherNode(0);
  private final Ref<Recorder> remote = createRecorder(remoteShard);

  SilentRecipientTest() {
    super(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void senderIsRefusedWhileTheShardStaysSilentAndSendsNothing(boolean isHeaderCached) {
    if (isHeaderCached) {
      client.call(sender, Recorder::sendIncrementsTo, remote, 1);
      cluster.runUntilSettled();
    }
    PacketFilter filter = holdCommitMessages();

    assertThatThrownBy(() -> client.call(sender, Recorder::sendValue, remote, 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("shard " + remoteShard + " is silent");
    filter.releasePackets();
    assertValues(remote);
  }

  @Test
  void senderCommitsAfterTheFailoverOfTheShard() {
    SimulatedNode leader = cluster.awaitLeader(remoteShard);
    leader.crash();

    client.call(sender, Recorder::sendValue, remote, 1);

    leader.restart();
    assertValues(remote, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false", "0, true", "10, false", "10, true",
    "300, false", "300, true", "3600, false", "3600, true"
  })
  void timerReachesItsTargetAndNoSuccessorAfterTheClocksAreSetBack(
      int stepSeconds, boolean isRecreated) {
    cluster.runFor(Duration.ofSeconds(3));
    scheduleDuringSilence(remote, () -> {});
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofSeconds(-stepSeconds)));
    cluster.runFor(Duration.ofSeconds(3));
    if (isRecreated) {
      recreateContext(remote);
    }

    assertValues(remote, isRecreated ? new Integer[0] : new Integer[] {1});
  }

  @Test
  void timerThatWrongClocksScheduleIsDelivered() {
    cluster.getNodes().forEach(node -> node.setClockSkew(Duration.ofMinutes(-10)));
    cluster.runFor(Duration.ofSeconds(2));
    scheduleDuringSilence(remote, () -> {});

    assertValues(remote, 1);
  }

  @Test
  void timerReachesAContextThatHasJustReusedItsId() {
    recreateContext(remote);
    scheduleDuringSilence(remote, () -> {});

    assertValues(remote, 1);
  }

  @Test
  void timerReachesAContextThatReusesTheIdWhileTheSenderWaits() {
    // The sender's node caches the header of the first context.
    client.call(sender, Recorder::sendIncrementsTo, remote, 1);
    cluster.runUntilSettled();
    scheduleDuringSilence(remote, () -> recreateContext(remote));

    assertValues(remote, 1);
  }

  @Test
  void timerForAnUnusedIdIsDeliveredDespiteTheDeletionOfAnotherId() {
    Ref<Recorder> target = generateRef(remoteShard);
    scheduleDuringSilence(target, () -> client.call(remote, Recorder::delete));
    cluster.advanceClock(Duration.ofMinutes(11));
    cluster.runFor(Duration.ofSeconds(20));
    client.create(Recorder::new, target.getId());

    assertValues(target, 1);
  }

  @Test
  void timerForADeletedIdIsDeliveredAlthoughItsShardAppliesTheDeletionLate() {
    PacketFilter decisions = holdDecisions();
    client.call(sender, Recorder::deleteOther, remote.getId());
    cluster.runFor(Duration.ofSeconds(10));
    scheduleDuringSilence(remote, decisions::releasePackets);
    client.create(Recorder::new, remote.getId());

    assertValues(remote, 1);
  }

  @Test
  void timerReachesNoSuccessorWhoseCreationStartedBeforeItWasScheduled() {
    Ref<Recorder> neighbor = createRecorder(remoteShard);
    PacketFilter filter = holdCommitMessages();
    var creation = client.submit(sender, Recorder::createIfAbsent, remote.getId());
    cluster.runFor(Duration.ofSeconds(1));
    client.call(neighbor, Recorder::scheduleValue, remote, DELAY, 1);
    client.call(remote, Recorder::delete);
    filter.releasePackets();
    assertThat(cluster.await(creation).getOrThrow()).isTrue();

    assertValues(remote);
  }

  /** The shard learns of the creation 11 minutes after the time in the new context's header. */
  @Test
  void lateCreationGetsNoTimerOfItsPredecessorAndSendersWaitForIt() {
    scheduleDuringSilence(remote, () -> {});
    client.call(remote, Recorder::delete);
    PacketFilter decisions = holdDecisions();
    assertThat(client.call(sender, Recorder::createIfAbsent, remote.getId())).isTrue();
    cluster.advanceClock(Duration.ofMinutes(11));
    assertThatThrownBy(() -> client.call(sender, Recorder::scheduleValue, remote, DELAY, 2))
        .isInstanceOf(RefusedException.class);
    assertThat(
            cluster
                .awaitLeader(remoteShard)
                .getShardHost()
                .getStore(remoteShard)
                .getAllUnits(SystemContexts.PREPARES))
        .hasSize(1);
    decisions.releasePackets();
    client.call(sender, Recorder::scheduleValue, remote, DELAY, 3);

    assertValues(remote, 3);
  }

  /** Runs {@code action} while the sender waits for the shard of {@code target}. */
  private void scheduleDuringSilence(Ref<Recorder> target, Runnable action) {
    PacketFilter filter = holdCommitMessages();
    CompletableFuture<Outcome<Timer>> sending =
        client.submit(sender, Recorder::scheduleValue, target, DELAY, 1);
    cluster.runFor(Duration.ofSeconds(1));
    action.run();
    assertThat(sending).isNotDone();
    filter.releasePackets();
    assertThat(cluster.await(sending)).isInstanceOf(Outcome.Committed.class);
  }

  private void assertValues(Ref<Recorder> target, Integer... expectedValues) {
    cluster.advanceClock(DELAY.multipliedBy(3));
    assertThat(cluster.listDeadLetters()).isEmpty();
    assertThat(client.call(target, Recorder::getValues)).containsExactly(expectedValues);
  }

  private PacketFilter holdDecisions() {
    return cluster
        .getNetwork()
        .holdPackets(packet ->
            packet.findShardMessage() instanceof ShardMessage.Commit
                || packet.findShardMessage() instanceof ShardMessage.Inquire);
  }
}

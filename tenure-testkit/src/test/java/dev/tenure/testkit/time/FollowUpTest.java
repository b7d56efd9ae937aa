package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.testkit.simulation.PacketFilter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and the scheduling of follow-ups and timers. All times are simulated. */
class FollowUpTest extends RecorderScenario {
  private final Ref<Recorder> sender = createRecorder(0);
  private final Ref<Recorder> remote = createRecorder(findShardOnOtherNode(0));

  FollowUpTest() {
    super(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followUpsFromOneEventToOneTargetKeepTheirOrderThroughACrash(boolean isTargetRemote) {
    Ref<Recorder> target = isTargetRemote ? remote : sender;
    client.call(sender, Recorder::sendValues, target, 300);
    cluster.runFor(Duration.ofMillis(50));
    cluster.awaitLeader(target).restart();
    cluster.runUntilSettled();

    assertThat(client.call(target, Recorder::getValues))
        .isEqualTo(IntStream.range(0, 300).boxed().toList());
  }

  @Test
  void followUpsFromOneEventToARemoteTargetNeedNoRoundEach() {
    client.call(sender, Recorder::sendIncrementsTo, remote, 5_000);
    cluster.runFor(Duration.ofMillis(200));

    assertThat(client.call(remote, Recorder::getCount)).isEqualTo(5_000);
  }

  @Test
  void followUpsAndTimersWithNoDelayKeepTheOrderSent() {
    client.call(sender, Recorder::sendAndScheduleValues, remote);
    cluster.runUntilSettled();

    assertThat(client.call(remote, Recorder::getValues)).containsExactly(0, 1, 2);
  }

  @Test
  void timersWithNegativeDelaysRunInTheOrderOfTheirDueTimes() {
    client.call(sender, Recorder::scheduleOverdueValues, remote);
    cluster.runUntilSettled();

    assertThat(client.call(remote, Recorder::getValues)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void followUpsThatAreSentWhileTheTargetIsSilentKeepTheirOrder() {
    client.call(sender, Recorder::sendIncrementsTo, remote, 2);
    PacketFilter filter = holdCommitMessages();
    var sending = client.submit(sender, Recorder::sendValues, remote, 20);
    cluster.runFor(Duration.ofSeconds(1));
    filter.stopCapture();
    cluster.await(sending).getOrThrow();
    cluster.runUntilSettled();

    assertThat(client.call(remote, Recorder::getValues))
        .isEqualTo(IntStream.range(0, 20).boxed().toList());
  }

  @Test
  void repetitionsOfALoopBecomeDeadLettersWithoutRunning() {
    client.call(sender, Recorder::sendRepeatedLoops, 200);

    assertThat(cluster.listDeadLetters()).hasSize(200);
    assertThat(cluster.getCounters().get("outbox.started_events")).isLessThan(10);
    // The last equal call follows a change of the state, and so ends.
    assertThat(client.call(sender, Recorder::getCount)).isEqualTo(1);
  }

  @Test
  void loopThatDependsOnRandomnessEndsNoOtherFollowUp() {
    client.call(sender, Recorder::sendRandomLoops, 32);

    int letterCount = cluster.listDeadLetters().size();
    assertThat(letterCount).isPositive();
    assertThat(client.call(sender, Recorder::getCount)).isEqualTo(32 - letterCount);
    assertThat(cluster.getCounters().get("outbox.started_events"))
        .isGreaterThanOrEqualTo(32 + letterCount);
  }

  @Test
  void simulatorReordersFollowUpsFromDifferentEvents() {
    List<Integer> values = IntStream.range(0, 100).boxed().toList();
    values.forEach(value -> client.call(sender, Recorder::sendValue, sender, value));
    cluster.runUntilSettled();

    assertThat(client.call(sender, Recorder::getValues))
        .containsExactlyInAnyOrderElementsOf(values)
        .isNotEqualTo(values);
  }

  @Test
  void overdueTimersStartInOrderOfTheirDueTime() {
    for (int hours : List.of(3, 1, 4, 2)) {
      client.call(sender, Recorder::scheduleValue, sender, Duration.ofHours(hours), hours);
    }
    cluster.advanceClock(Duration.ofDays(1));

    assertThat(client.call(sender, Recorder::getValues)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void timerIdDoesNotContainTheRandomSeed() {
    List<String> result = client.call(sender, Recorder::scheduleAndDraw);
    ByteBuffer id = ByteBuffer.wrap(HexFormat.of().parseHex(result.getFirst().split("-", 2)[1]));

    for (int offset = 0; offset + Long.BYTES <= id.limit(); offset++) {
      assertThat(new SplittableRandom(id.getLong(offset)).nextLong())
          .isNotEqualTo(Long.parseLong(result.getLast()));
    }
  }

  @Test
  void lateFixedRateTimerCatchesUp() {
    client.call(sender, Recorder::runAtFixedRate, cluster.getTime(), Duration.ofHours(1));
    cluster.advanceClock(Duration.ofMinutes(10 * 60 + 30));

    assertThat(client.call(sender, Recorder::getCount)).isEqualTo(11);
    assertThat(cluster.listDeadLetters()).isEmpty();
  }

  @Test
  void jobsThatContinueByFollowUpsDelayNoTimer() {
    List<Ref<Recorder>> jobs = createRecorders(0, 400);
    Instant endTime = cluster.getTime().plusSeconds(60);
    runConcurrently(400, index -> client.submit(jobs.get(index), Recorder::runJob, endTime));

    client.call(sender, Recorder::scheduleValue, sender, Duration.ofMillis(100), 1);
    cluster.runFor(Duration.ofMillis(200));

    assertThat(client.call(sender, Recorder::getValues)).containsExactly(1);
    assertThat(client.call(jobs.getLast(), Recorder::getCount)).isGreaterThan(5);
  }

  @Test
  void loopsBecomeDeadLettersAndLongRunsComplete() {
    List<Ref<Recorder>> loopers = createRecorders(0, 4);
    loopers.forEach(looper -> client.call(looper, Recorder::sendLoop));

    assertThat(cluster.listDeadLetters())
        .extracting(DeadLetter::reason)
        .hasSize(4)
        .allMatch(reason -> reason.contains("limit of 100000000 steps"));
    for (Ref<Recorder> looper : loopers) {
      assertThat(client.call(looper, Recorder::getValues)).containsExactly(3_000_000);
    }
  }

  @Test
  void followUpsToAnUnavailableShardDelayNoOthersAndAreRetried() {
    List<Ref<Recorder>> targets = createRecorders(cluster.findHomeShard(remote), 100);
    for (int round = 0; round < 50; round++) {
      client.call(
          sender, Recorder::scheduleIncrements, new ArrayList<>(targets), Duration.ofSeconds(10));
    }
    PacketFilter filter = holdCommitMessages();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(client.call(targets.getFirst(), Recorder::getCount)).isZero();

    for (int value = 0; value < 10; value++) {
      client.call(sender, Recorder::sendValue, sender, value);
      cluster.runFor(Duration.ofMillis(500));
      assertThat(client.call(sender, Recorder::getValues)).hasSize(value + 1);
    }
    filter.stopCapture();

    assertThat(cluster.listDeadLetters()).isEmpty();
    for (Ref<Recorder> target : targets) {
      assertThat(client.call(target, Recorder::getCount)).isEqualTo(50);
    }
  }
}

package dev.tenure.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
  private final Backlog<Long> backlog = new Backlog<>();
  private long nowMs;
  private long firstRefusalMs = -1;
  private long lastServedWaitMs;

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20})
  void overloadIsRefusedWithinTwoSecondsAndThenWaitsBriefly(int factor) {
    runQueue(4_000, factor, 1);

    assertThat(firstRefusalMs).isBetween(1_600L, 1_750L);
    assertThat(lastServedWaitMs).isLessThanOrEqualTo(400);
  }

  @Test
  void twofoldOverloadIsRefusedOnceItsWaitReachesOneSecondAndThenWaitsBriefly() {
    runQueue(4_000, 2, 1);

    assertThat(firstRefusalMs).isBetween(2_000L, 2_010L);
    assertThat(lastServedWaitMs).isLessThanOrEqualTo(400);
  }

  @Test
  void slightOverloadIsRefusedOnceItsWaitReachesOneSecond() {
    runQueue(12_000, 11, 10);

    assertThat(firstRefusalMs).isBetween(11_000L, 11_020L);
  }

  /** A closed loop with many requests in flight never lets the queue empty. */
  @Test
  void standingQueueOf900MsIsNotRefused() {
    runQueue(1, 9_000, 0);
    runQueue(10_000, 10, 10);

    assertThat(firstRefusalMs).isNegative();
  }

  /** A client that holds its excess requests hides the growth. */
  @Test
  void standingQueueOf1200MsIsRefused() {
    runQueue(1, 12_000, 0);
    runQueue(3_000, 10, 10);

    assertThat(firstRefusalMs).isBetween(1_600L, 1_700L);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400})
  void overloadOfAConsumerWithLongIterationsIsRefusedWithinTwoSeconds(int iterationMs) {
    while (nowMs < 3_000) {
      runQueue(iterationMs - 1, 3, 0);
      backlog.recordCongestion(TimeUnit.MILLISECONDS.toNanos(nowMs));
      runQueue(1, 3, iterationMs);
    }

    assertThat(firstRefusalMs).isBetween(1_600L, 2_000L);
  }

  @Test
  void backlogOfAWarmUpIsNotRefused() {
    runQueue(1_200, 8, 6);
    runQueue(2_000, 8, 10);

    assertDrainedWithoutRefusal();
  }

  @Test
  void burstOfOneAndAHalfSecondsIsNotRefused() {
    runQueue(500, 16, 3);
    runQueue(1_000, 7, 6);
    runQueue(2_000, 2, 8);

    assertDrainedWithoutRefusal();
  }

  @Test
  void stallOfOneSecondAtFourFifthsOfTheCapacityIsNotRefused() {
    runQueue(1_000, 8, 0);
    runQueue(4_100, 8, 10);

    assertDrainedWithoutRefusal();
  }

  @ParameterizedTest
  @CsvSource({"1200, 1500", "2800, 3000"})
  void backlogOfAFailoverIsNotRefused(int outageMs, int drainMs) {
    runQueue(outageMs, 5, 0);
    runQueue(drainMs, 5, 10);

    assertDrainedWithoutRefusal();
  }

  @Test
  void outageIsRefusedAfterThreeSeconds() {
    runQueue(4_000, 5, 0);

    assertThat(firstRefusalMs).isBetween(3_000L, 3_010L);
  }

  @Test
  void backlogOfAThrottledConsumerIsNotRefusedBeforeItsHandover() {
    for (int period = 0; period < 15; period++) {
      runQueue(10, 5, 10);
      runQueue(90, 5, 0);
    }
    runQueue(1_400, 5, 10);

    assertDrainedWithoutRefusal();
  }

  @Test
  void overloadOfAConsumerThatIsAnsweredInBatchesIsRefusedWithinTwoSeconds() {
    for (int tick = 0; tick < 250; tick++) {
      runQueue(10, 5, tick % 10 == 0 ? 10 : 0);
    }

    assertThat(firstRefusalMs).isBetween(1_600L, 1_800L);
  }

  @Test
  void shrinkingBurstIsNotRefused() {
    runQueue(1, 20_000, 1);
    runQueue(2_900, 1, 10);

    assertThat(firstRefusalMs).isNegative();
  }

  @Test
  void burstIsAcceptedAgainAfterOverloadHasEnded() {
    runQueue(2_000, 3, 1);
    runQueue(1_500, 0, 1);
    firstRefusalMs = -1;
    runQueue(300, 3, 1);

    assertThat(firstRefusalMs).isNegative();
  }

  @Test
  void shortStallsDoNotProlongAnOverload() {
    runQueue(2_000, 30, 10);
    for (int period = 0; period < 12; period++) {
      firstRefusalMs = period == 6 ? -1 : firstRefusalMs;
      runQueue(60, 7, 0);
      runQueue(440, 7, 10);
    }

    assertThat(firstRefusalMs).isNegative();
  }

  private void assertDrainedWithoutRefusal() {
    assertThat(firstRefusalMs).isNegative();
    assertThat(backlog.isEmpty()).isTrue();
  }

  private void runQueue(int durationMs, int arrivalsPerMs, int removalsPerMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      long nowNs = TimeUnit.MILLISECONDS.toNanos(nowMs);
      for (int count = 0; count < arrivalsPerMs; count++) {
        if (!backlog.tryAdd(nowMs, nowNs) && firstRefusalMs < 0) {
          firstRefusalMs = nowMs;
        }
      }
      while (backlog.isFirstOverdue(nowNs)) {
        backlog.removeFirst(nowNs);
      }
      for (int count = 0; count < removalsPerMs && !backlog.isEmpty(); count++) {
        lastServedWaitMs = nowMs - backlog.removeFirst(nowNs);
      }
    }
  }
}

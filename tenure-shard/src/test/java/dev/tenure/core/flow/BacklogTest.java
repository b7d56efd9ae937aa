package dev.tenure.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
  private long compilationNs;
  private final Backlog<Long> backlog = new Backlog<>(() -> compilationNs);
  private boolean isCompiling;
  private long nowMs;
  private long firstRefusalMs = -1;
  private long lastServedWaitMs;

  @Test
  void threefoldOverloadIsRefusedAfterOneSecondAndThenWaitsBriefly() {
    runQueue(3_000, 3, 1);

    assertThat(firstRefusalMs).isBetween(1_000L, 1_010L);
    assertThat(lastServedWaitMs).isLessThan(200);
  }

  @Test
  void slightOverloadIsRefusedOnceItsWaitReaches400Ms() {
    runQueue(5_000, 11, 10);

    assertThat(firstRefusalMs).isBetween(4_400L, 4_420L);
  }

  /** A closed loop with many requests in flight never lets the queue empty. */
  @Test
  void standingQueueOf300MsIsNotRefused() {
    runQueue(1, 3_000, 0);
    runQueue(10_000, 10, 10);

    assertThat(firstRefusalMs).isNegative();
  }

  @Test
  void overloadOfAConsumerWithLongIterationsIsRefusedAfterOneSecond() {
    for (int iteration = 0; iteration < 20; iteration++) {
      runQueue(99, 3, 0);
      backlog.recordBusyConsumer(TimeUnit.MILLISECONDS.toNanos(nowMs));
      runQueue(1, 3, 100);
    }

    assertThat(firstRefusalMs).isBetween(1_000L, 1_100L);
  }

  @Test
  void backlogOfAWarmUpIsNotRefused() {
    runQueue(1_200, 8, 6);
    runQueue(2_000, 8, 10);

    assertThat(firstRefusalMs).isNegative();
    assertThat(backlog.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstOfOneAndAHalfSecondsIsRefusedOnlyIfTheCodeIsCompiled(boolean isCompiled) {
    isCompiling = !isCompiled;
    runQueue(500, 16, 3);
    runQueue(1_000, 7, 6);
    runQueue(2_000, 2, 8);

    assertThat(firstRefusalMs >= 0).isEqualTo(isCompiled);
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void fivefoldOverloadIsRefusedAfterOneSecondDuringCompilation() {
    isCompiling = true;
    runQueue(2_000, 5, 1);

    assertThat(firstRefusalMs).isBetween(1_000L, 1_010L);
  }

  @Test
  void twofoldOverloadIsRefusedAfterThreeSecondsDuringCompilation() {
    isCompiling = true;
    runQueue(4_000, 2, 1);

    assertThat(firstRefusalMs).isBetween(2_990L, 3_010L);
  }

  @Test
  void backlogOfAFailoverIsNotRefused() {
    runQueue(1_200, 5, 0);
    runQueue(1_500, 5, 10);

    assertThat(firstRefusalMs).isNegative();
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void backlogGrowsUntilOneSecondAfterASpreading() {
    runQueue(600, 10, 3);
    backlog.recordSpreading(TimeUnit.MILLISECONDS.toNanos(nowMs));
    runQueue(1_500, 10, 3);

    assertThat(firstRefusalMs).isBetween(1_600L, 1_610L);
  }

  @Test
  void backlogOfAThrottledConsumerIsNotRefusedBeforeItsHandover() {
    for (int period = 0; period < 15; period++) {
      runQueue(10, 5, 10);
      runQueue(90, 5, 0);
    }
    runQueue(1_400, 5, 10);

    assertThat(firstRefusalMs).isNegative();
    assertThat(backlog.isEmpty()).isTrue();
  }

  @Test
  void overloadOfARunningConsumerThatIsAnsweredInBatchesIsRefusedAfterOneSecond() {
    for (int tick = 0; tick < 150; tick++) {
      backlog.recordTick(TimeUnit.MILLISECONDS.toNanos(nowMs));
      runQueue(10, 5, tick % 10 == 0 ? 10 : 0);
    }

    assertThat(firstRefusalMs).isBetween(1_000L, 1_100L);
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
    runQueue(1_000, 0, 1);
    firstRefusalMs = -1;
    runQueue(300, 3, 1);

    assertThat(firstRefusalMs).isNegative();
  }

  private void runQueue(int durationMs, int arrivalsPerMs, int removalsPerMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      long nowNs = TimeUnit.MILLISECONDS.toNanos(nowMs);
      compilationNs += isCompiling ? 500_000 : 0;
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

package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IterationPacerTest {
  private final IterationPacer pacer = new IterationPacer();

  @Test
  void durationFollowsTheWritesUpToALimit() {
    assertThat(getDurationNs(2)).isEqualTo(150_000);
    assertThat(getDurationNs(0)).isZero();
    assertThat(getDurationNs(20)).isEqualTo(1_500_000);
    assertThat(getDurationNs(400)).isEqualTo(6_000_000);
  }

  @Test
  void durationFollowsTheWaitsForACoreAndReturns() {
    recordOversleeps(255_000);
    assertThat(getDurationNs(1)).isBetween(712_500L, 750_000L);
    assertThat(getDurationNs(0)).isZero();
    recordOversleeps(-100_000);
    assertThat(getDurationNs(1)).isGreaterThan(712_500);
    recordOversleeps(120_000);
    assertThat(getDurationNs(1)).isEqualTo(75_000);
  }

  @Test
  void loopThatSharesItsCoreHasAMinimumOnlyIfItWrites() {
    IterationPacer sharingPacer = new IterationPacer(1_000_000);
    assertThat(sharingPacer.getMinimumDurationNs()).isZero();
    sharingPacer.countWrite();
    assertThat(sharingPacer.getMinimumDurationNs()).isEqualTo(1_000_000);
    IntStream.range(0, 19).forEach(_ -> sharingPacer.countWrite());
    assertThat(sharingPacer.getMinimumDurationNs()).isEqualTo(1_500_000);
  }

  @Test
  void batchesForTheIoLoopAndThePollIntervalGiveShortIterations() {
    pacer.countHandoff();
    assertThat(pacer.getMinimumDurationNs()).isEqualTo(75_000);
    IntStream.range(0, 40).forEach(_ -> pacer.countHandoff());
    assertThat(pacer.getMinimumDurationNs()).isEqualTo(500_000);
    pacer.setPollInterval(300_000);
    assertThat(getDurationNs(0)).isEqualTo(300_000);
    assertThat(getDurationNs(1)).isEqualTo(300_000);
  }

  @Test
  void waitsForACoreCountLessWithoutOwnWrites() {
    recordOversleeps(630_000);
    pacer.countHandoff();
    assertThat(pacer.getMinimumDurationNs()).isBetween(990_000L, 1_000_000L);
    assertThat(getDurationNs(1)).isBetween(2_970_000L, 3_000_000L);
  }

  @Test
  void scarcityFollowsTheWaitsForACore() {
    recordOversleeps(120_000);
    assertThat(pacer.getCoreScarcity()).isZero();
    recordOversleeps(210_000);
    assertThat(pacer.getCoreScarcity()).isBetween(0.45, 0.5);
    recordOversleeps(1_000_000);
    assertThat(pacer.getCoreScarcity()).isOne();
  }

  @Test
  void onePauseOfTheProcessBarelyCounts() {
    pacer.recordOversleep(5_000_000_000L);
    assertThat(getDurationNs(1)).isLessThan(400_000);
  }

  @Test
  void queuedTasksNeitherShortenAnIterationNorAddMoreThanTwoFlushes() {
    AtomicInteger flushCount = new AtomicInteger();
    long startNs = System.nanoTime();
    long durationNs = getDurationNs(40);
    pacer.awaitNextIteration(
        new IterationPacer.Loop() {
          @Override
          public boolean hasQueuedTasks() {
            return true;
          }

          @Override
          public void runQueuedTasks() {
            flushCount.incrementAndGet();
          }
        });
    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(durationNs);
    assertThat(flushCount).hasValueLessThanOrEqualTo(2);
  }

  private void recordOversleeps(long oversleepNs) {
    IntStream.range(0, 200).forEach(_ -> pacer.recordOversleep(oversleepNs));
  }

  private long getDurationNs(int writeCount) {
    pacer.startIteration();
    IntStream.range(0, writeCount).forEach(_ -> pacer.countWrite());
    return pacer.getMinimumDurationNs();
  }
}

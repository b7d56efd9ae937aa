package dev.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.admission.WindowCapacity.Sample;
import org.junit.jupiter.api.Test;

class WindowCapacityTest {
  private static final long TICK_NS = 15_000_000;

  private final WindowCapacity capacity = new WindowCapacity(128, 128);
  private long nowNs;

  @Test
  void growsToTheMaximumWhileNothingWaits() {
    runTicks(7, 0, 0, false);
    assertThat(capacity.getEventCount()).isEqualTo(512);
  }

  @Test
  void keepsItsMinimumWhileAllWaitForOneContext() {
    runTicks(20, 100, 1, false);
    assertThat(capacity.getEventCount()).isEqualTo(128);
    assertThat(capacity.isCongested(nowNs)).isFalse();
  }

  @Test
  void ignoresASmallShareOfWaitsForManyContexts() {
    runTicks(20, 9, 12, false);
    assertThat(capacity.getEventCount()).isEqualTo(512);
  }

  @Test
  void shrinksWhileEventsWaitForEachOther() {
    runTicks(30, 50, 12, false);
    assertThat(capacity.getEventCount()).isEqualTo(4);
  }

  @Test
  void shrinksOnASaturatedLoopAndGrowsSlowlyForASecond() {
    runTicks(20, 0, 0, true);
    assertThat(capacity.getEventCount()).isEqualTo(16);

    runTicks(10, 0, 0, false);
    assertThat(capacity.getEventCount()).isEqualTo(26);

    runTicks(65, 0, 0, false);
    assertThat(capacity.getEventCount()).isEqualTo(512);
  }

  @Test
  void congestionEndsWhenOnlyOneContextIsAwaited() {
    runTicks(20, 50, 12, false);
    runTicks(70, 100, 1, false);
    assertThat(capacity.isCongested(nowNs)).isFalse();
    assertThat(capacity.getEventCount()).isEqualTo(128);
  }

  private void runTicks(
      int tickCount, int waitingPercent, int contextCount, boolean isLoopSaturated) {
    for (int count = 0; count < tickCount; count++) {
      nowNs += TICK_NS;
      int eventCount = capacity.getEventCount();
      int waitingCount = eventCount * waitingPercent / 100;
      capacity.recordSample(
          new Sample(eventCount, waitingCount > eventCount / 8, waitingCount, contextCount),
          /* hasQueuedEvents= */ true,
          isLoopSaturated,
          nowNs);
    }
  }
}

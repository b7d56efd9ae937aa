package dev.tenure.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldGenerationMonitorTest {
  private int requestCount;
  private final OldGenerationMonitor monitor = new OldGenerationMonitor(() -> requestCount++);

  @Test
  void ignoresSmallGrowth() {
    checkOccupanciesMib(200, 219, 10, 13, 13);

    assertThat(requestCount).isZero();
  }

  @Test
  void measuresGrowthFromTheOccupancyAfterACollection() {
    checkOccupanciesMib(100, 105, 110, 50, 55);

    assertThat(requestCount).isEqualTo(2);
  }

  @Test
  void doesNotRepeatACollectionThatFreedNothing() {
    checkOccupanciesMib(100, 120, 120, 120);

    assertThat(requestCount).isEqualTo(1);
  }

  private void checkOccupanciesMib(long... occupanciesMib) {
    for (long occupancyMib : occupanciesMib) {
      monitor.checkOccupancy(occupancyMib << 20);
    }
  }
}

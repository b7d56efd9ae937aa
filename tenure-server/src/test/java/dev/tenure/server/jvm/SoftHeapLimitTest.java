package dev.tenure.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoftHeapLimitTest {
  private final List<Long> collectedOccupancies = new ArrayList<>();
  private long usedBytes;
  private long liveBytes;
  private final SoftHeapLimit limit = new SoftHeapLimit(100, () -> usedBytes, this::collectGarbage);

  @Test
  void collectsOnlyAboveTheLimit() {
    liveBytes = 30;

    checkOccupancies(50, 100, 101, 100, 110);

    assertThat(collectedOccupancies).containsExactly(101L, 110L);
  }

  @Test
  void allowsLiveDataAboveTheLimitToGrowByAThird() {
    liveBytes = 150;

    checkOccupancies(160, 150, 200, 201);

    assertThat(collectedOccupancies).containsExactly(160L, 201L);
  }

  private void checkOccupancies(long... occupancies) {
    for (long occupancy : occupancies) {
      usedBytes = occupancy;
      limit.checkOccupancy();
    }
  }

  private void collectGarbage() {
    collectedOccupancies.add(usedBytes);
    usedBytes = liveBytes;
  }
}

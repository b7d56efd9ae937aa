package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmSizingTest {
  @ParameterizedTest
  @CsvSource({
    "40, 32, 128, latency, 1842, 1",
    "40, 16, 128, latency, 1842, 1",
    "3, 2, 4, latency, 768, 1",
    "1, 32, 128, latency, 30720, 32",
    "3, 32, 128, latency, 24576, 10",
    "400, 32, 128, compact, 165, 1",
    "6, 2, 24, compact, 2304, 1",
    "40, 32, 4, compact, 160, 1"
  })
  void fitsNodesToMachine(
      int nodeCount,
      int coreCount,
      long memoryGib,
      String profile,
      long heapMib,
      int coresPerNode) {
    assertThat(JvmSizing.chooseForMachine(nodeCount, coreCount, memoryGib << 10))
        .extracting(JvmSizing::profile, JvmSizing::maxHeapMib, JvmSizing::coreCount)
        .containsExactly(profile, heapMib, coresPerNode);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 2, 0",
    "32, 32, 0",
    "40, 32, 600",
    "40, 16, 1500",
    "200, 32, 12000",
    "400, 32, 16000"
  })
  void manyNodesThatShareCoresGetAMinimumIteration(int nodeCount, int coreCount, int expectedUs) {
    assertThat(JvmSizing.chooseForMachine(nodeCount, coreCount, 128 << 10).minIterationUs())
        .isEqualTo(expectedUs);
  }
}

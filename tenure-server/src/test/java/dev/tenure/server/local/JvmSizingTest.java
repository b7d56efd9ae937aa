package dev.tenure.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmSizingTest {
  @ParameterizedTest
  @CsvSource({
    "40, 32, 128, latency, 768",
    "400, 32, 128, compact, 165",
    "6, 2, 24, compact, 768",
    "40, 32, 4, compact, 160"
  })
  void fitsNodesToMachine(
      int nodeCount, int coreCount, long memoryGib, String profile, long heapMib) {
    assertThat(JvmSizing.chooseForMachine(nodeCount, coreCount, memoryGib << 10))
        .isEqualTo(new JvmSizing(profile, heapMib));
  }
}

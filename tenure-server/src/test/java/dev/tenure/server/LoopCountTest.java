package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCountTest {
  @ParameterizedTest
  @CsvSource({
    "1, 30, 1",
    "2, 30, 1",
    "4, 11, 2",
    "10, 24, 8",
    "16, 30, 12",
    "32, 2, 4",
    "256, 30, 16"
  })
  void defaultFollowsCoresAndHeap(int coreCount, long heapGib, int expectedCount) {
    assertThat(LoopCount.computeDefault(coreCount, heapGib << 30)).isEqualTo(expectedCount);
  }

  @Test
  void storedCountIsKeptOrRaisedButNeverLowered() {
    assertThat(LoopCount.chooseCount(0, 3)).isEqualTo(3);
    assertThat(LoopCount.chooseCount(5, 3)).isEqualTo(5);
    assertThatThrownBy(() -> LoopCount.chooseCount(2, 3))
        .hasMessageContaining("--loops is 2, but the data directory holds 3 loops");
  }
}

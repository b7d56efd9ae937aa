package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionLimitTest {
  @ParameterizedTest
  @CsvSource({"300, 75", "1024, 256", "4096, 1024", "1048576, 1024", "-1, 1024"})
  void eachPortTakesAtMostAQuarterOfTheDescriptors(long descriptorLimit, int expectedLimit) {
    assertThat(ConnectionLimit.computeLimit(descriptorLimit)).isEqualTo(expectedLimit);
  }
}

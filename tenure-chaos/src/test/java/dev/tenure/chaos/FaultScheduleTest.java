package dev.tenure.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FaultScheduleTest {
  private static final List<FaultSpec> ALL_FAULTS =
      Stream.of(FaultKind.values()).map(kind -> new FaultSpec(kind, "")).toList();

  @Test
  void seedDeterminesAnOrderOfAllFaults() {
    assertThat(drawFaults(1))
        .isEqualTo(drawFaults(1))
        .isNotEqualTo(drawFaults(2))
        .containsExactlyInAnyOrderElementsOf(ALL_FAULTS);
  }

  private static List<FaultSpec> drawFaults(long seed) {
    FaultSchedule schedule = FaultSchedule.createRandom(ALL_FAULTS, Duration.ofMinutes(1), seed);
    return Stream.generate(() -> schedule.pollFault(Duration.ZERO).orElseThrow())
        .limit(ALL_FAULTS.size())
        .toList();
  }
}

package dev.tenure.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.load.OutcomeKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FaultImpactTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @Test
  void figuresCoverExactlyTheRequestsInFlightDuringTheFault() {
    FaultRecord fault =
        new FaultRecord(
            FaultSpec.parse("pause@metadata"),
            List.of(2),
            Set.of(7),
            10_000 * MILLISECOND_NS,
            15_000 * MILLISECOND_NS,
            17_000 * MILLISECOND_NS,
            0,
            "");
    FaultImpact impact = new FaultImpact(fault, Duration.ofSeconds(1));

    impact.recordSample(createSample(1_000, 9_000, OutcomeKind.REFUSED, 7));
    impact.recordSample(createSample(9_900, 10_500, OutcomeKind.COMMITTED, 7));
    impact.recordSample(createSample(10_100, 10_200, OutcomeKind.UNKNOWN, 7));
    impact.recordSample(createSample(11_190, 11_200, OutcomeKind.REFUSED, 7));
    impact.recordSample(createSample(17_500, 17_508, OutcomeKind.REJECTED, 3));
    impact.recordSample(createSample(18_000, 25_000, OutcomeKind.UNKNOWN, 3));

    assertThat(FaultImpact.formatTable(List.of(impact)).lines().toList().getLast())
        .isEqualToNormalizingWhitespace("pause@metadata [2] 4 1 1 0.1 600.0 8.0 1.2 2.0 0");
  }

  private static RequestSample createSample(
      long scheduledMs, long completedMs, OutcomeKind outcome, int shard) {
    return new RequestSample(
        scheduledMs * MILLISECOND_NS, completedMs * MILLISECOND_NS, outcome, List.of(0, shard));
  }
}

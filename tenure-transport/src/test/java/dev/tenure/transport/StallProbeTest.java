package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallProbeTest {
  private static final long MS = 1_000_000;

  private long cpuNs;
  private final StallProbe probe = new StallProbe(50 * MS, () -> cpuNs);

  @Test
  void cpuTimeBeforeTheDueTimeHidesNoStall() {
    cpuNs = 20 * MS;
    probe.recordIterationEnd(49 * MS, 0);

    assertThat(probe.computeStallNs(56 * MS)).isEqualTo(6 * MS);
  }

  @Test
  void longIterationIsNoStall() {
    probe.recordIterationEnd(45 * MS, 0);
    cpuNs = 35 * MS;
    probe.recordIterationEnd(80 * MS, 0);

    assertThat(probe.computeStallNs(80 * MS)).isZero();
  }

  @Test
  void onlyTheOverrunOfAPlannedSleepIsAStall() {
    probe.recordIterationEnd(48 * MS, 6 * MS);

    assertThat(probe.computeStallNs(55 * MS)).isEqualTo(MS);
  }

  @Test
  void sleepThatStartsAfterTheDueTimeIsNoStall() {
    probe.recordIterationEnd(52 * MS, 6 * MS);

    assertThat(probe.computeStallNs(58 * MS)).isEqualTo(2 * MS);
  }
}

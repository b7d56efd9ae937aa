package dev.tenure.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleDetectorTest {
  private long nowNs;
  private long cpuTimeNs = 5_000_000_000L;
  private final IdleDetector detector = new IdleDetector(() -> nowNs, () -> cpuTimeNs);

  @Test
  void nodeIsNotIdleBeforeTheFirstWindowEnds() {
    nowNs += IdleDetector.WINDOW.toNanos() - 1;

    assertThat(detector.isIdle()).isFalse();
  }

  @Test
  void onlyTheLastWindowCounts() {
    assertThat(isIdleAfterWindow(1)).isTrue();
    assertThat(isIdleAfterWindow(10)).isFalse();
    assertThat(isIdleAfterWindow(100)).isFalse();
    assertThat(isIdleAfterWindow(1)).isTrue();
  }

  private boolean isIdleAfterWindow(int cpuPercent) {
    nowNs += IdleDetector.WINDOW.toNanos();
    cpuTimeNs += IdleDetector.WINDOW.toNanos() * cpuPercent / 100;
    return detector.isIdle();
  }
}

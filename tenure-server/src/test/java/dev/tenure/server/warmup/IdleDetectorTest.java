package dev.tenure.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleDetectorTest {
  private long nowNs;
  private long cpuTimeNs = 5_000_000_000L;
  private long requestCount = 7;
  private final IdleDetector detector =
      new IdleDetector(() -> nowNs, () -> cpuTimeNs, () -> requestCount);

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

  @Test
  void busyFollowerIsIdleUntilItStartsRequests() {
    assertThat(isIdleAfterWindow(40, 0)).isTrue();
    assertThat(isIdleAfterWindow(40, 1)).isFalse();
    assertThat(isIdleAfterWindow(40, 0)).isTrue();
  }

  private boolean isIdleAfterWindow(int cpuPercent) {
    return isIdleAfterWindow(cpuPercent, 1);
  }

  private boolean isIdleAfterWindow(int cpuPercent, int startedCount) {
    requestCount += startedCount;
    nowNs += IdleDetector.WINDOW.toNanos();
    cpuTimeNs += IdleDetector.WINDOW.toNanos() * cpuPercent / 100;
    return detector.isIdle();
  }
}

package dev.tenure.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SyncPacerTest {
  private final SyncPacer pacer = new SyncPacer();

  @Test
  void pauseFollowsTheQueueAndNotTheSpeedOfTheDevice() {
    recordSyncs(100, 1_000_000);
    assertThat(pacer.getPauseNs()).isZero();
    recordSyncs(100, 1_500_000);
    assertThat(pacer.getPauseNs()).isBetween(475_000L, 500_000L);
    recordSyncs(20_000, 1_500_000);
    assertThat(pacer.getPauseNs()).isLessThan(10_000);
  }

  @Test
  void oneStallBarelyCounts() {
    recordSyncs(100, 200_000);
    recordSyncs(1, 5_000_000_000L);
    assertThat(pacer.getPauseNs()).isLessThan(500_000);
  }

  private void recordSyncs(int count, long durationNs) {
    IntStream.range(0, count).forEach(_ -> pacer.recordSync(durationNs));
  }
}

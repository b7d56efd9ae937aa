package dev.tenure.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private final Backlog<Long> backlog = new Backlog<>(TimeUnit.SECONDS.toNanos(1));

  @Test
  void burstIsAcceptedUntilTheOverloadDelayHasPassed() {
    assertThat(tryAddAt(0)).isTrue();
    assertThat(tryAddAt(999)).isTrue();
    assertThat(tryAddAt(1_001)).isFalse();
    assertThat(backlog.removeFirst()).isZero();
  }

  @Test
  void overloadLimitsTheWaitUntilRefusalsHaveCeased() {
    assertThat(tryAddAt(0)).isTrue();
    assertThat(tryAddAt(2_000)).isFalse();
    backlog.removeFirst();

    assertThat(tryAddAt(2_010)).isTrue();
    assertThat(tryAddAt(2_100)).isTrue();
    assertThat(tryAddAt(2_120)).isFalse();
    assertThat(tryAddAt(2_700)).isTrue();
  }

  private boolean tryAddAt(long timeMs) {
    return backlog.tryAdd(timeMs, TimeUnit.MILLISECONDS.toNanos(timeMs));
  }
}

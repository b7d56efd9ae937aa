package dev.tenure.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CompilerQueueTest {
  @Test
  void waitEndsWithTheFirstIntervalOfLittleCompilation() throws InterruptedException {
    Queue<Long> timesMs = new ArrayDeque<>(List.of(0L, 900L, 900L, 950L, 950L, 950L));

    CompilerQueue.awaitEmptyQueue(Duration.ofMinutes(1), timesMs::remove);

    assertThat(timesMs).hasSize(2);
  }

  @Test
  void waitEndsAtTheTimeoutWhileTheCompilersAreBusy() throws InterruptedException {
    Queue<Long> timesMs = new ArrayDeque<>(List.of(0L, 900L, 900L, 1_800L));

    CompilerQueue.awaitEmptyQueue(CompilerQueue.POLL_INTERVAL, timesMs::remove);

    assertThat(timesMs).hasSize(2);
  }
}

package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Channel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  @AutoClose private final EventLoop loop = new EventLoop("test-loop", events::add);

  @Test
  void runsNestedBeforeFlushTasksBeforeSameFlush() throws InterruptedException {
    loop.execute(() -> {
      loop.addFlusher(() -> events.add("flush"));
      loop.runBeforeFlush(() -> {
        loop.execute(() -> events.add("next iteration"));
        loop.runBeforeFlush(() -> events.add("nested"));
      });
      events.add("task");
    });
    for (String expected : List.of("task", "nested", "flush", "next iteration")) {
      assertThat(takeNext(events)).isEqualTo(expected);
    }
  }

  @Test
  void skipsCancelledTimer() throws InterruptedException {
    loop.execute(() -> {
      loop.schedule(0, () -> events.add("cancelled")).cancel();
      loop.schedule(1_000_000, () -> events.add("kept"));
    });
    assertThat(takeNext(events)).isEqualTo("kept");
  }

  @Test
  void runsTimersWhileTaskResubmitsItself() throws InterruptedException {
    loop.execute(this::resubmitTask);
    loop.execute(() -> loop.schedule(5_000_000, () -> events.add("timer")));
    assertThat(takeNext(events)).isEqualTo("timer");
  }

  @Test
  void runsNoTaskAfterFailure() {
    AssertionError violation = new AssertionError("violation");
    loop.execute(() -> {
      throw violation;
    });
    loop.execute(() -> events.add("later task"));
    assertThat(loop.callAndWait(() -> List.copyOf(events))).containsExactly(violation);
  }

  @ParameterizedTest
  @CsvSource({"20, 80, 0", "130, 450, 200000", "1000, 4000, 700000", "1000, 0, 0", "20, 4000, 0"})
  void delaysIterationsByTheRateOfRequestsThatInvolveOtherNodes(
      int requestCount, int commitMessageCount, long expectedSleepNs) {
    AtomicLong startedCount = new AtomicLong();
    IterationPacer pacer = new IterationPacer(1_000_000, startedCount::get);
    long nowNs = System.nanoTime() + 1_000_000_000;
    assertThat(pacer.computeSleepNs(nowNs)).isZero();
    startedCount.set(requestCount);
    // Requests that are refused on arrival do not start.
    IntStream.range(0, 5_000).forEach(_ -> pacer.countMessage(Channel.CLIENT));
    IntStream.range(0, commitMessageCount).forEach(_ -> pacer.countMessage(Channel.COMMIT));

    assertThat(pacer.computeSleepNs(nowNs + 100_000_000)).isZero();
    assertThat(pacer.computeSleepNs(nowNs + 100_300_000)).isEqualTo(expectedSleepNs);
    assertThat(pacer.computeSleepNs(nowNs + 200_000_000)).isZero();
    assertThat(pacer.computeSleepNs(nowNs + 200_300_000)).isZero();
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }
}

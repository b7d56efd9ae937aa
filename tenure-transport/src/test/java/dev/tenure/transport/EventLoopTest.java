package dev.tenure.transport;

import static dev.tenure.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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

  @Test
  void delaysIterationsOnlyUnderLoad() {
    IterationPacer pacer = new IterationPacer(1_000_000);
    long nowNs = System.nanoTime() + 1_000_000_000;
    assertThat(pacer.computeSleepNs(nowNs)).isZero();
    for (int index = 0; index < 1_000; index++) {
      pacer.countMessage();
    }
    assertThat(pacer.computeSleepNs(nowNs + 20_000_000)).isZero();
    assertThat(pacer.computeSleepNs(nowNs + 20_300_000)).isEqualTo(700_000);
    assertThat(pacer.computeSleepNs(nowNs + 60_000_000)).isZero();
    assertThat(pacer.computeSleepNs(nowNs + 60_300_000)).isZero();
  }

  @Test
  void scalesTheDelayWithTheMessageRate() {
    IterationPacer pacer = new IterationPacer(1_000_000);
    long nowNs = System.nanoTime() + 1_000_000_000;
    assertThat(pacer.computeSleepNs(nowNs)).isZero();
    for (int index = 0; index < 150; index++) {
      pacer.countMessage();
    }
    assertThat(pacer.computeSleepNs(nowNs + 20_000_000)).isZero();
    assertThat(pacer.computeSleepNs(nowNs + 20_300_000)).isEqualTo(200_000);
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }
}

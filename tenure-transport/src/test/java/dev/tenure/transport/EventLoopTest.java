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
  void runsAfterFlushTaskBetweenTwoFlushesOfOneIteration() throws InterruptedException {
    loop.execute(() -> {
      loop.addFlusher(() -> events.add("flush"));
      loop.runAfterFlush(() -> {
        loop.execute(() -> events.add("next iteration"));
        loop.runBeforeFlush(() -> events.add("nested"));
        events.add("after flush");
      });
    });
    for (String expected : List.of("flush", "after flush", "nested", "flush", "next iteration")) {
      assertThat(takeNext(events)).isEqualTo(expected);
    }
  }

  @Test
  void inputDelayCountsFromThePostingAndOnlyWithinInput() throws InterruptedException {
    long busyNs = 20_000_000;
    loop.execute(() -> {
      loop.executeAsInput(() -> {
        events.add(loop.getInputDelayNs() >= busyNs);
        loop.execute(() -> events.add(loop.getInputDelayNs()));
      });
      long startNs = loop.getNowNs();
      while (loop.getNowNs() - startNs < busyNs) {
        Thread.onSpinWait();
      }
    });

    assertThat(takeNext(events)).isEqualTo(true);
    assertThat(takeNext(events)).isEqualTo(0L);
  }

  @Test
  void flushesBetweenTheSlicesOfALongInput() throws InterruptedException {
    loop.execute(() -> {
      loop.executeAsInput(() -> {
        long startNs = loop.getNowNs();
        while (loop.getNowNs() - startNs < EventLoop.MAX_INPUT_SLICE_NS) {
          Thread.onSpinWait();
        }
        events.add("first input");
        loop.runBeforeFlush(() -> events.add("flush"));
      });
      loop.executeAsInput(() -> events.add("second input"));
    });
    for (String expected : List.of("first input", "flush", "second input")) {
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
  void inputFromAnotherLoopWakesAnIdleLoopInOrder() throws InterruptedException {
    try (EventLoop pacedLoop = EventLoop.createPaced("paced-loop", events::add)) {
      pacedLoop.callAndWait(() -> "started");
      for (int round = 0; round < 1_000; round++) {
        pacedLoop.executeAsInput(() -> events.add("first"));
        pacedLoop.executeAsInput(() -> events.add("second"));
        assertThat(List.of(takeNext(events), takeNext(events))).containsExactly("first", "second");
      }
    }
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }
}

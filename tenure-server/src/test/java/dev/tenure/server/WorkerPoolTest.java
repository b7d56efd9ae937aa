package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  @AutoClose private final EventLoop loop = new EventLoop("test-loop", failure::complete);
  @AutoClose private final WorkerPool pool = new WorkerPool(loop, 2);

  @Test
  void runsTaskBehindMoreStuckTasksThanItsParallelism() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CompletableFuture<Boolean> hasExpectedThreads = new CompletableFuture<>();
    loop.execute(() -> {
      for (int index = 0; index < 6; index++) {
        pool.submit(release::join, _ -> {});
      }
      pool.submit(
          loop::isCurrentThread,
          ranOnLoop -> hasExpectedThreads.complete(!ranOnLoop && loop.isCurrentThread()));
    });
    assertThat(hasExpectedThreads.get(30, TimeUnit.SECONDS)).isTrue();
    release.complete(true);
  }

  @Test
  void limitsTheThreadsOfTasksThatCompute() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Semaphore startedTasks = new Semaphore(0);
    Supplier<Boolean> task =
        () -> {
          startedTasks.release();
          while (!release.isDone()) {
            Thread.onSpinWait();
          }
          return true;
        };
    loop.execute(() -> {
      for (int index = 0; index < 100; index++) {
        pool.submit(task, _ -> {});
      }
    });
    try {
      int expectedThreadCount = 2 + WorkerPool.MAX_RUNNABLE_SLOW_TASKS;
      assertThat(startedTasks.tryAcquire(expectedThreadCount, 30, TimeUnit.SECONDS)).isTrue();
      assertThat(startedTasks.tryAcquire(300, TimeUnit.MILLISECONDS)).isFalse();
    } finally {
      release.complete(true);
    }
  }

  @Test
  void resubmittedTaskPrecedesMoreStuckTasksThanThreads() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(() -> {
      for (int index = 0; index < 1_000; index++) {
        pool.submit(release::join, _ -> {});
      }
      pool.resubmit(() -> "repeated", result::complete);
    });
    assertThat(result.get(30, TimeUnit.SECONDS)).isEqualTo("repeated");
    release.complete(true);
  }

  @Test
  void runsUrgentTaskBehindMoreStuckTasksThanThreads() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(() -> {
      for (int index = 0; index < 1_000; index++) {
        pool.submit(release::join, _ -> {});
      }
      pool.submitUrgent(() -> "deployed", result::complete);
    });
    assertThat(result.get(30, TimeUnit.SECONDS)).isEqualTo("deployed");
    release.complete(true);
  }

  @Test
  void stopsLoopWhenTaskThrows() throws Exception {
    loop.execute(() ->
        pool.submit(
            () -> {
              throw new ArithmeticException("overflow");
            },
            _ -> {}));
    assertThat(failure.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(ArithmeticException.class);
  }
}

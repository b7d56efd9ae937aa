package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SubmissionQueueTest {
  private static final int TASK_COUNT = 10 * SubmissionQueue.MAX_BATCH_SIZE;

  private final CompletableFuture<Void> lastTask = new CompletableFuture<>();
  @AutoClose private final EventLoop loop = new EventLoop("test", lastTask::completeExceptionally);
  private final SubmissionQueue queue = new SubmissionQueue(loop);
  private final List<Integer> executedIndexes = new ArrayList<>();

  @Test
  void timerRunsBeforeABacklogHasDrained() {
    CompletableFuture<Integer> executedCountAtTimer = new CompletableFuture<>();
    loop.execute(() -> {
      queue.tryAddTask(
          () -> loop.schedule(0, () -> executedCountAtTimer.complete(executedIndexes.size())));
      addBacklog();
    });
    lastTask.join();

    assertThat(executedCountAtTimer.join()).isLessThan(2 * SubmissionQueue.MAX_BATCH_SIZE);
    assertThat(executedIndexes).isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
  }

  @Test
  void slowsAnotherThreadButNotTheLoopBeyondTheLimit() {
    int excessCount = 100;
    long durationNs =
        loop.callAndWait(() -> {
          // A pause for each of these would exceed the test's timeout.
          IntStream.range(0, 4 * SubmissionQueue.MAX_TASK_COUNT)
              .forEach(_ -> queue.tryAddTask(() -> {}));
          long startNs = System.nanoTime();
          CompletableFuture.runAsync(
                  () -> IntStream.range(0, excessCount).forEach(_ -> queue.tryAddTask(() -> {})),
                  Thread.ofPlatform()::start)
              .join();
          return System.nanoTime() - startNs;
        });

    assertThat(durationNs).isGreaterThan(excessCount * SubmissionQueue.BACKPRESSURE_PAUSE_NS / 2);
  }

  @Test
  void closingLeavesNoBacklog() {
    int executedCount =
        loop.callAndWait(() -> {
          addBacklog();
          queue.close();
          return executedIndexes.size();
        });

    assertThat(executedCount).isEqualTo(TASK_COUNT);
  }

  @RepeatedTest(20)
  void runsExactlyTheTasksThatItAcceptsWhileItCloses() {
    LongAdder executedCount = new LongAdder();
    Supplier<Long> addUntilClosed =
        () -> {
          long acceptedCount = 0;
          while (queue.tryAddTask(
              () -> {
                executedCount.increment();
                lastTask.complete(null);
              })) {
            acceptedCount++;
          }
          return acceptedCount;
        };
    List<CompletableFuture<Long>> adders =
        Stream.generate(
                () -> CompletableFuture.supplyAsync(addUntilClosed, Thread.ofPlatform()::start))
            .limit(4)
            .toList();
    lastTask.join();
    CompletableFuture.runAsync(queue::close, loop::execute).join();

    long acceptedCount = adders.stream().mapToLong(CompletableFuture::join).sum();
    assertThat(loop.callAndWait(executedCount::sum)).isEqualTo(acceptedCount);
  }

  private void addBacklog() {
    IntStream.range(0, TASK_COUNT)
        .forEach(index -> queue.tryAddTask(() -> executedIndexes.add(index)));
    queue.tryAddTask(() -> lastTask.complete(null));
  }
}

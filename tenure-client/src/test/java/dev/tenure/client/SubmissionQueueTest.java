package dev.tenure.client;

import static dev.tenure.client.SubmissionQueue.Result.ADDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.client.SubmissionQueue.Result;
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
      tryAddTask(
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
          IntStream.range(0, 4 * SubmissionQueue.MAX_TASK_COUNT).forEach(_ -> tryAddTask(() -> {}));
          long startNs = System.nanoTime();
          CompletableFuture.runAsync(
                  () -> IntStream.range(0, excessCount).forEach(_ -> tryAddTask(() -> {})),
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
          while (tryAddTask(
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

  @Test
  void declinesAnotherThreadBeyondTheByteLimitUntilTheLoopHasDrained() {
    int payloadBytes = (int) (SubmissionQueue.MAX_BYTES / 4);
    CompletableFuture<Void> release = new CompletableFuture<>();
    loop.execute(release::join);
    List<Result> results =
        Stream.generate(() -> queue.tryAddTask(() -> executedIndexes.add(0), payloadBytes))
            .limit(5)
            .toList();
    release.complete(null);

    assertThat(results).containsExactly(ADDED, ADDED, ADDED, ADDED, Result.FULL);
    assertThat(loop.callAndWait(executedIndexes::size)).isEqualTo(4);
    assertThat(queue.tryAddTask(() -> {}, payloadBytes)).isEqualTo(ADDED);
  }

  private boolean tryAddTask(Runnable task) {
    return queue.tryAddTask(task, /* payloadBytes= */ 0) == ADDED;
  }

  private void addBacklog() {
    IntStream.range(0, TASK_COUNT).forEach(index -> tryAddTask(() -> executedIndexes.add(index)));
    tryAddTask(() -> lastTask.complete(null));
  }
}

package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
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
      queue.addTask(
          () -> loop.schedule(0, () -> executedCountAtTimer.complete(executedIndexes.size())));
      addBacklog();
    });
    lastTask.join();

    assertThat(executedCountAtTimer.join()).isLessThan(2 * SubmissionQueue.MAX_BATCH_SIZE);
    assertThat(executedIndexes).isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
  }

  @Test
  void runAllTasksLeavesNoBacklog() {
    int executedCount =
        loop.callAndWait(() -> {
          addBacklog();
          queue.runAllTasks();
          return executedIndexes.size();
        });

    assertThat(executedCount).isEqualTo(TASK_COUNT);
  }

  private void addBacklog() {
    IntStream.range(0, TASK_COUNT)
        .forEach(index -> queue.addTask(() -> executedIndexes.add(index)));
    queue.addTask(() -> lastTask.complete(null));
  }
}

package dev.tenure.core.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Workers;
import dev.tenure.core.run.RunResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LargeRunQueueTest {
  private final Queue<Runnable> workerTasks = new ArrayDeque<>();
  private final List<String> handledRuns = new ArrayList<>();
  private final LargeRunQueue queue =
      new LargeRunQueue(
          new Workers() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> callback) {
              workerTasks.add(() -> callback.accept(task.get()));
            }
          });

  @Test
  void runStartsOnlyAfterThePreviousResultIsHandled() {
    submitRun("first", () -> submitRun("repeated", () -> {}));
    submitRun("second", () -> {});

    while (!workerTasks.isEmpty()) {
      assertThat(workerTasks).hasSize(1);
      workerTasks.remove().run();
    }

    assertThat(handledRuns).containsExactly("first", "second", "repeated");
  }

  private void submitRun(String name, Runnable onResult) {
    queue.submitRun(
        () -> RunResult.Incomplete.CACHE_MISS,
        _ -> {
          onResult.run();
          assertThat(workerTasks).as("tasks while the result of %s is handled", name).isEmpty();
          handledRuns.add(name);
        });
  }
}

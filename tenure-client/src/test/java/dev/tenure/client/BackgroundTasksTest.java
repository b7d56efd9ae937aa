package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class BackgroundTasksTest {
  private final BlockingQueue<Runnable> networkTasks = new LinkedBlockingQueue<>();
  private final BackgroundTasks tasks = new BackgroundTasks(networkTasks::add);
  private final List<String> results = new ArrayList<>();

  @Test
  void deliversAResultOnTheNetworkThread() throws InterruptedException {
    CompletableFuture<String> input = new CompletableFuture<>();
    tasks.startTask(input::join, result -> results.add(result.resultNow()));
    input.complete("first");
    Runnable delivery = networkTasks.take();
    assertThat(results).isEmpty();

    delivery.run();

    assertThat(results).containsExactly("first");
  }

  @Test
  void closingDeliversEachResultOnce() throws InterruptedException {
    tasks.startTask(() -> "first", result -> results.add(result.resultNow()));
    tasks.close();
    tasks.startTask(() -> "second", result -> results.add(result.resultNow()));
    assertThat(results).containsExactly("first", "second");

    networkTasks.take().run();

    assertThat(results).hasSize(2);
  }
}

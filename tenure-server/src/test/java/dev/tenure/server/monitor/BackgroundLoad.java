package dev.tenure.server.monitor;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Repeats a call from several threads while a test runs its assertions. */
final class BackgroundLoad {
  private static final int THREAD_COUNT = 8;

  private BackgroundLoad() {}

  static void runUnderLoad(Runnable call, Runnable assertions) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < THREAD_COUNT; index++) {
        threads.execute(() -> {
          while (!completion.isDone()) {
            call.run();
          }
        });
      }
      try {
        assertions.run();
      } finally {
        completion.complete(true);
      }
    }
  }
}

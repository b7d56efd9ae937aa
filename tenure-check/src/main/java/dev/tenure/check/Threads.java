package dev.tenure.check;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;

/** Sleeping, polling and background tasks, for threads that nothing interrupts. */
final class Threads {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A task that may throw a checked exception. */
  @FunctionalInterface
  interface Task {
    void run() throws Exception;
  }

  private Threads() {}

  static CompletableFuture<Void> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during a sleep of " + duration, e);
    }
  }

  /** Returns whether {@code attempt} returned true before {@code timeout} had passed. */
  static boolean retryUntil(Duration timeout, BooleanSupplier attempt) {
    long startNs = System.nanoTime();
    while (!attempt.getAsBoolean()) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      sleepFor(POLL_INTERVAL);
    }
    return true;
  }
}

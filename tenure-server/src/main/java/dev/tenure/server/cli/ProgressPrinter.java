package dev.tenure.server.cli;

import java.time.Duration;
import java.util.function.Supplier;

/** Prints a long operation's progress to standard error, until it is closed. */
final class ProgressPrinter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Thread thread;

  /** Calls {@code description} from another thread. */
  ProgressPrinter(Supplier<String> description) {
    thread = Thread.ofPlatform().name("progress").daemon().start(() -> printLines(description));
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void printLines(Supplier<String> description) {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        System.err.println(description.get());
      }
    } catch (InterruptedException _) {
      // The operation has ended.
    }
  }
}

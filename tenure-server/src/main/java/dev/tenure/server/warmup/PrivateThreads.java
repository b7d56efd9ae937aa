package dev.tenure.server.warmup;

import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The threads of a {@link PrivateCluster}: the first one, and all that it starts, directly or not.
 * Their failures do not stop the process, and their output stays out of the real node's log.
 */
final class PrivateThreads extends ThreadGroup {
  /** Code that runs in the group. */
  interface Task<T> {
    T runTask(Consumer<Throwable> failureHandler) throws Exception;
  }

  private final Consumer<Throwable> failureHandler;

  private PrivateThreads(Consumer<Throwable> failureHandler) {
    super("tenure-warm-up");
    this.failureHandler = failureHandler;
  }

  /**
   * Runs {@code task} in a new group, and waits for it to end. The first failure in the group
   * interrupts it.
   *
   * @throws java.util.concurrent.CompletionException with that failure
   */
  static <T> T runAndWait(Task<T> task) throws InterruptedException {
    CompletableFuture<T> result = new CompletableFuture<>();
    PrivateThreads group = new PrivateThreads(result::completeExceptionally);
    // The filter stays, since a log thread of the group may outlive the task.
    System.setErr(group.createFilter(System.err));
    Thread thread =
        Thread.ofPlatform()
            .group(group)
            .name("tenure-warm-up")
            .daemon()
            .start(() -> {
              try {
                result.complete(task.runTask(result::completeExceptionally));
              } catch (Exception e) {
                result.completeExceptionally(e);
              }
            });
    var _ = result.whenComplete((_, _) -> thread.interrupt());
    thread.join();
    return result.join();
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    failureHandler.accept(failure);
  }

  /** The logger writes to the current {@link System#err}, and has no filter of its own. */
  private PrintStream createFilter(PrintStream destination) {
    return new PrintStream(destination, /* autoFlush= */ true, destination.charset()) {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (!parentOf(Thread.currentThread().getThreadGroup())) {
          super.write(bytes, offset, length);
        }
      }
    };
  }
}

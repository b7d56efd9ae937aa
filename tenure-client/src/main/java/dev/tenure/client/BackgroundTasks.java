package dev.tenure.client;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs long computations for the network thread, which alone may call these methods. */
final class BackgroundTasks {
  private final Executor networkThread;

  /** Not the common pool, which the application may occupy. Its threads end when they are idle. */
  private final ForkJoinPool pool = new ForkJoinPool();

  private final Set<Runnable> pendingDeliveries = new LinkedHashSet<>();
  private boolean isClosed;

  BackgroundTasks(Executor networkThread) {
    this.networkThread = networkThread;
  }

  /** See {@link Connection#runInBackground}. */
  <T> void startTask(Supplier<T> task, Consumer<CompletableFuture<T>> callback) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, pool);
    Runnable delivery =
        () -> {
          var unused = result.handle((unused2, unused3) -> true).join();
          callback.accept(result);
        };
    pendingDeliveries.add(delivery);
    if (isClosed) {
      deliverResult(delivery);
    } else {
      var unused4 =
          result.whenCompleteAsync((unused5, unused6) -> deliverResult(delivery), networkThread);
    }
  }

  /** Waits for the running tasks and delivers their results, because the network thread ends. */
  void close() {
    isClosed = true;
    List.copyOf(pendingDeliveries).forEach(this::deliverResult);
  }

  private void deliverResult(Runnable delivery) {
    if (pendingDeliveries.remove(delivery)) {
      delivery.run();
    }
  }
}

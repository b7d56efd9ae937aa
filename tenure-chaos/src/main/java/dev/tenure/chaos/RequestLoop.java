package dev.tenure.chaos;

import dev.tenure.testkit.history.Violation;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Starts requests at a fixed rate until it is closed, whether or not earlier ones have ended. */
final class RequestLoop implements AutoCloseable {
  /** Bounds this process's memory. A request that waits for it keeps its scheduled time. */
  private static final int MAX_PENDING_REQUESTS = 200_000;

  private final Semaphore permits = new Semaphore(MAX_PENDING_REQUESTS);
  private final CompletableFuture<Void> sender;
  private volatile boolean isClosed;
  private volatile @Nullable Throwable failure;

  /** Calls {@code request} with each scheduled time, on one thread. */
  RequestLoop(int requestsPerSecond, LongFunction<CompletableFuture<?>> request) {
    sender =
        CompletableFuture.runAsync(
            () -> sendRequests(requestsPerSecond, request),
            Thread.ofPlatform().name("chaos-sender").daemon()::start);
  }

  /** Starts no further request. */
  void stopSending() {
    isClosed = true;
    sender.join();
  }

  /** Stops sending, waits for the pending requests, and throws if one completed exceptionally. */
  @Override
  public void close() throws IOException {
    stopSending();
    Polling.waitUntil(
        "every request has an outcome", () -> permits.availablePermits() == MAX_PENDING_REQUESTS);
    Throwable thrown = failure;
    if (thrown != null) {
      if (thrown.getCause() instanceof Violation violation) {
        throw violation;
      }
      throw new IllegalStateException("a request could not be sent or decoded", thrown);
    }
  }

  private void sendRequests(int requestsPerSecond, LongFunction<CompletableFuture<?>> request) {
    long startNs = System.nanoTime();
    for (long index = 0; !isClosed; index++) {
      long scheduledNs = startNs + TimeUnit.SECONDS.toNanos(index) / requestsPerSecond;
      Polling.sleepUntil(scheduledNs);
      permits.acquireUninterruptibly();
      var _ =
          request
              .apply(scheduledNs)
              .whenComplete((_, exception) -> {
                if (exception != null) {
                  failure = exception;
                }
                permits.release();
              });
    }
  }
}

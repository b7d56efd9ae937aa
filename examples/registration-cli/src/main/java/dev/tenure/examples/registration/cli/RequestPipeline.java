package dev.tenure.examples.registration.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.client.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs idempotent requests with bounded concurrency, and repeats each one that is refused or
 * unknown. One thread submits and waits; handlers run on the client's threads.
 */
final class RequestPipeline {
  private static final long RETRY_TIMEOUT_NS = SECONDS.toNanos(30);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(200, MILLISECONDS);

  private final RequestWindow window;
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  RequestPipeline(int maxPendingCount) {
    this.window = new RequestWindow(maxPendingCount);
  }

  /**
   * Submits a request whose result is not needed, and which fails the pipeline if it is rejected.
   */
  <R> void submit(Supplier<CompletableFuture<Outcome<R>>> request) {
    submit(request, Outcome::getOrThrow);
  }

  /**
   * Submits {@code request} when the window has room, and passes its last outcome to {@code
   * handler}.
   *
   * @throws CompletionException with the first exception that any handler has thrown
   */
  <R> void submit(Supplier<CompletableFuture<Outcome<R>>> request, Consumer<Outcome<R>> handler) {
    window.beginRequest();
    throwFirstFailure();
    long startNs = System.nanoTime();
    var _ =
        repeatUntilDecided(request, startNs + RETRY_TIMEOUT_NS)
            .thenAccept(handler)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                firstFailure.compareAndSet(null, failure.getCause());
              }
              window.endRequest(Duration.ofNanos(System.nanoTime() - startNs));
            });
  }

  /** Runs {@code request} with the same retries, and waits for its result. */
  <R> R call(Supplier<CompletableFuture<Outcome<R>>> request) {
    return repeatUntilDecided(request, System.nanoTime() + RETRY_TIMEOUT_NS).join().getOrThrow();
  }

  /** Waits until every handler has run, and throws like {@link #submit}. */
  void awaitCompletion() {
    window.drainRequests();
    throwFirstFailure();
  }

  private static <R> CompletableFuture<Outcome<R>> repeatUntilDecided(
      Supplier<CompletableFuture<Outcome<R>>> request, long deadlineNs) {
    return request
        .get()
        .thenCompose(outcome -> {
          boolean isDecided =
              outcome instanceof Outcome.Committed || outcome instanceof Outcome.Rejected;
          CompletableFuture<Outcome<R>> attempt = CompletableFuture.completedFuture(outcome);
          return isDecided || System.nanoTime() - deadlineNs >= 0
              ? attempt
              : attempt.thenComposeAsync(
                  _ -> repeatUntilDecided(request, deadlineNs), RETRY_EXECUTOR);
        });
  }

  private void throwFirstFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new CompletionException(failure);
    }
  }
}

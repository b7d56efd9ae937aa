package dev.tenure.load;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Drives requests to a final outcome, so that each takes effect at most once. Thread-safe. */
public final class Retrier {
  private final TenureClient client;
  private final Executor retryExecutor;
  private final Duration timeout;

  /** Repeats a request or a look-up after {@code interval}, for at most {@code timeout}. */
  public Retrier(TenureClient client, Duration interval, Duration timeout) {
    this.client = client;
    this.retryExecutor =
        CompletableFuture.delayedExecutor(interval.toNanos(), TimeUnit.NANOSECONDS);
    this.timeout = timeout;
  }

  /** Looks {@code outcome} up while it is unknown. */
  public <R> CompletableFuture<Outcome<R>> resolveOutcome(Outcome<R> outcome) {
    return resolveOutcome(outcome, computeDeadlineNs());
  }

  private <R> CompletableFuture<Outcome<R>> resolveOutcome(Outcome<R> outcome, long deadlineNs) {
    if (outcome instanceof Outcome.Unknown<R> unknown
        && !unknown.isExpired()
        && System.nanoTime() - deadlineNs < 0) {
      return client
          .lookUpOutcome(unknown)
          .thenComposeAsync(next -> resolveOutcome(next, deadlineNs), retryExecutor);
    }
    return CompletableFuture.completedFuture(outcome);
  }

  /** Repeats {@code request} while it is refused. */
  public <R> CompletableFuture<Outcome<R>> submitWithRetries(
      Supplier<CompletableFuture<Outcome<R>>> request) {
    return submitWithRetries(request, _ -> true);
  }

  /** Repeats {@code request} only after refusals that {@code isRetried} accepts. */
  public <R> CompletableFuture<Outcome<R>> submitWithRetries(
      Supplier<CompletableFuture<Outcome<R>>> request, Predicate<Outcome.Refused<?>> isRetried) {
    return retryRequest(request.get(), request, isRetried, computeDeadlineNs());
  }

  /** Like {@link #callWithRetries}, for a request whose {@code firstAttempt} has been submitted. */
  public <R> R awaitResult(
      CompletableFuture<Outcome<R>> firstAttempt, Supplier<CompletableFuture<Outcome<R>>> request) {
    return retryRequest(firstAttempt, request, _ -> true, computeDeadlineNs()).join().getOrThrow();
  }

  private <R> CompletableFuture<Outcome<R>> retryRequest(
      CompletableFuture<Outcome<R>> attempt,
      Supplier<CompletableFuture<Outcome<R>>> request,
      Predicate<Outcome.Refused<?>> isRetried,
      long deadlineNs) {
    return attempt
        .thenCompose(this::resolveOutcome)
        .thenCompose(outcome -> {
          CompletableFuture<Outcome<R>> completed = CompletableFuture.completedFuture(outcome);
          if (outcome instanceof Outcome.Refused<R> refused
              && isRetried.test(refused)
              && System.nanoTime() - deadlineNs < 0) {
            return completed.thenComposeAsync(
                _ -> retryRequest(request.get(), request, isRetried, deadlineNs), retryExecutor);
          }
          return completed;
        });
  }

  /** Repeats {@code request} while it is refused, and returns its result. */
  public <R> R callWithRetries(Supplier<CompletableFuture<Outcome<R>>> request) {
    return awaitResult(request.get(), request);
  }

  /** Like {@link #callWithRetries}, for all {@code inputs} concurrently. */
  public <T, R> List<R> callForEach(
      List<T> inputs, Function<T, CompletableFuture<Outcome<R>>> request) {
    List<CompletableFuture<Outcome<R>>> outcomes =
        inputs.stream().map(input -> submitWithRetries(() -> request.apply(input))).toList();
    return outcomes.stream().map(outcome -> outcome.join().getOrThrow()).toList();
  }

  private long computeDeadlineNs() {
    return System.nanoTime() + timeout.toNanos();
  }
}

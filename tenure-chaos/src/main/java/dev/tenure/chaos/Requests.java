package dev.tenure.chaos;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.OutcomeChecker;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Drives requests to a final outcome, on a cluster that is or will be repaired. Thread-safe. */
public final class Requests {
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final TenureClient client;

  Requests(TenureClient client) {
    this.client = client;
  }

  /** Looks {@code outcome} up while it is unknown, until the progress timeout at most. */
  public <R> CompletableFuture<Outcome<R>> resolveOutcome(Outcome<R> outcome) {
    return resolveOutcome(outcome, computeDeadlineNs());
  }

  private <R> CompletableFuture<Outcome<R>> resolveOutcome(Outcome<R> outcome, long deadlineNs) {
    if (outcome instanceof Outcome.Unknown<R> unknown && System.nanoTime() - deadlineNs < 0) {
      return client
          .lookUpOutcome(unknown)
          .thenComposeAsync(next -> resolveOutcome(next, deadlineNs), RETRY_EXECUTOR);
    }
    return CompletableFuture.completedFuture(outcome);
  }

  /** Repeats {@code request} while it is refused, until the progress timeout at most. */
  public <R> CompletableFuture<Outcome<R>> submitWithRetries(
      Supplier<CompletableFuture<Outcome<R>>> request) {
    return submitWithRetries(request, _ -> true);
  }

  /** Repeats {@code request} only after refusals whose reason {@code isRetried} accepts. */
  public <R> CompletableFuture<Outcome<R>> submitWithRetries(
      Supplier<CompletableFuture<Outcome<R>>> request, Predicate<String> isRetried) {
    return submitWithRetries(request, isRetried, computeDeadlineNs());
  }

  private <R> CompletableFuture<Outcome<R>> submitWithRetries(
      Supplier<CompletableFuture<Outcome<R>>> request,
      Predicate<String> isRetried,
      long deadlineNs) {
    return request
        .get()
        .thenCompose(this::resolveOutcome)
        .thenCompose(outcome -> {
          CompletableFuture<Outcome<R>> completed = CompletableFuture.completedFuture(outcome);
          if (outcome instanceof Outcome.Refused<R> refused
              && isRetried.test(refused.reason())
              && System.nanoTime() - deadlineNs < 0) {
            return completed.thenComposeAsync(
                _ -> submitWithRetries(request, isRetried, deadlineNs), RETRY_EXECUTOR);
          }
          return completed;
        });
  }

  /** Repeats {@code request} while it is refused, and returns its result. */
  public <R> R callWithRetries(Supplier<CompletableFuture<Outcome<R>>> request) {
    return submitWithRetries(request).join().getOrThrow();
  }

  /** Like {@link #callWithRetries}, for all {@code inputs} concurrently. */
  public <T, R> List<R> callForEach(
      List<T> inputs, Function<T, CompletableFuture<Outcome<R>>> request) {
    List<CompletableFuture<Outcome<R>>> outcomes =
        inputs.stream().map(input -> submitWithRetries(() -> request.apply(input))).toList();
    return outcomes.stream().map(outcome -> outcome.join().getOrThrow()).toList();
  }

  /** Checks that {@code outcome}, which has just arrived, met the deadline of its request. */
  static void checkDeadline(long sentNs, Outcome<?> outcome) {
    Duration latency = Duration.ofNanos(System.nanoTime() - sentNs);
    if (latency.compareTo(OutcomeChecker.DEADLINE) > 0) {
      throw new Violation(
          "deadline",
          "a request was %s after %d ms".formatted(describeOutcome(outcome), latency.toMillis()));
    }
  }

  static String describeOutcome(Outcome<?> outcome) {
    return switch (outcome) {
      case Outcome.Committed<?> _ -> "committed";
      case Outcome.Rejected<?> rejected -> "rejected (" + rejected.exception() + ")";
      case Outcome.Refused<?> refused -> "refused (" + refused.reason() + ")";
      case Outcome.Unknown<?> unknown -> "unknown (" + unknown.reason() + ")";
    };
  }

  private static long computeDeadlineNs() {
    return System.nanoTime() + Polling.PROGRESS_TIMEOUT.toNanos();
  }
}

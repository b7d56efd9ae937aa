package dev.tenure.benchmarks.scenario;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.load.Retrier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs the events that load and inspect a scenario's data, a window at a time and each exactly
 * once.
 */
public final class BulkEvents {
  /** The window for events that touch one context. */
  public static final int SMALL_EVENT_WINDOW = 512;

  /** The window for events that touch hundreds of contexts or entries. */
  public static final int LARGE_EVENT_WINDOW = 8;

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private BulkEvents() {}

  /**
   * Runs {@code event} for each input, and returns the results in order. Throws if one is rejected.
   */
  public static <T, R> List<R> runEvents(
      TenureClient client,
      int windowSize,
      Stream<T> inputs,
      Function<T, CompletableFuture<Outcome<R>>> event) {
    Retrier retrier = createRetrier(client);
    List<R> results = new ArrayList<>();
    inputs
        .gather(Gatherers.windowFixed(windowSize))
        .forEachOrdered(window -> {
          List<CompletableFuture<Outcome<R>>> attempts = window.stream().map(event).toList();
          for (int index = 0; index < window.size(); index++) {
            T input = window.get(index);
            results.add(retrier.awaitResult(attempts.get(index), () -> event.apply(input)));
          }
        });
    return results;
  }

  public static <R> R runEvent(TenureClient client, Supplier<CompletableFuture<Outcome<R>>> event) {
    return createRetrier(client).callWithRetries(event);
  }

  /** Returns the numbers from 0 to {@code count - 1}. */
  public static Stream<Integer> streamIndexes(int count) {
    return IntStream.range(0, count).boxed();
  }

  private static Retrier createRetrier(TenureClient client) {
    return new Retrier(client, RETRY_INTERVAL, RETRY_TIMEOUT);
  }
}

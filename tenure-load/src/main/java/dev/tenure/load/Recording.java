package dev.tenure.load;

import static java.util.Objects.requireNonNull;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnreadableResultException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RunRecord} that a load generator fills, with the results of the requests.
 *
 * <p>The arrays are allocated before the run, and equal reasons share one string, so that recording
 * creates almost nothing that survives a garbage collection. Each index is written by one thread at
 * a time, and is read only after the run.
 */
public final class Recording implements RunRecord {
  private static final OutcomeKind[] KINDS = OutcomeKind.values();
  private static final int MAX_CONCURRENT_LOOK_UPS = 2048;
  private static final Duration LOOK_UP_INTERVAL = Duration.ofMillis(200);

  private final Workload workload;

  /**
   * A copy, so that the code which a dry run has compiled does not depend on the workload's class.
   */
  private final long[] scheduledUs;

  private final long[] sentUs;
  private final long[] completedUs;
  private final byte[] reportedKinds;
  private final byte[] resolvedKinds;
  private final int[] shardCounts;
  private final @Nullable Object[] resultsOrReasons;
  private final Map<String, String> distinctReasons = new ConcurrentHashMap<>();
  private final Map<Integer, Outcome.Unknown<?>> unresolved = new ConcurrentHashMap<>();

  Recording(Workload workload) {
    int requestCount = workload.getRequestCount();
    this.workload = workload;
    this.scheduledUs =
        IntStream.range(0, requestCount).mapToLong(workload::getScheduledUs).toArray();
    this.sentUs = new long[requestCount];
    this.completedUs = new long[requestCount];
    this.reportedKinds = new byte[requestCount];
    this.resolvedKinds = new byte[requestCount];
    this.shardCounts = new int[requestCount];
    this.resultsOrReasons = new Object[requestCount];
  }

  @Override
  public long getScheduledUs(int index) {
    return scheduledUs[index];
  }

  @Override
  public long getSentUs(int index) {
    return sentUs[index];
  }

  @Override
  public long getCompletedUs(int index) {
    return completedUs[index];
  }

  @Override
  public OutcomeKind getReportedKind(int index) {
    return KINDS[reportedKinds[index]];
  }

  @Override
  public OutcomeKind getResolvedKind(int index) {
    return KINDS[resolvedKinds[index]];
  }

  /** Returns the result of a request that committed. */
  public @Nullable Object getResult(int index) {
    return resultsOrReasons[index];
  }

  @Override
  public String getReason(int index) {
    return (String) requireNonNull(resultsOrReasons[index]);
  }

  public int getUnresolvedCount() {
    return unresolved.size();
  }

  /** Looks up the unknown outcomes repeatedly, until none is left or {@code timeout} has passed. */
  public void resolveUnknownOutcomes(TenureClient client, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!unresolved.isEmpty() && System.nanoTime() - deadlineNs < 0) {
      Map.copyOf(unresolved).entrySet().stream()
          .gather(Gatherers.windowFixed(MAX_CONCURRENT_LOOK_UPS))
          .takeWhile(_ -> System.nanoTime() - deadlineNs < 0)
          .forEach(batch -> lookUpOutcomes(client, batch));
      Thread.sleep(LOOK_UP_INTERVAL);
    }
  }

  @Override
  public Workload getWorkload() {
    return workload;
  }

  @Override
  public int getShardCount(int index) {
    return shardCounts[index];
  }

  void recordSend(int index, long nowUs) {
    sentUs[index] = nowUs;
  }

  void recordCompletion(int index, long nowUs, Outcome<?> outcome) {
    completedUs[index] = nowUs;
    reportedKinds[index] = (byte) OutcomeKind.of(outcome).ordinal();
    recordOutcome(index, outcome);
  }

  private void lookUpOutcomes(
      TenureClient client, List<Map.Entry<Integer, Outcome.Unknown<?>>> batch) {
    List<CompletableFuture<Void>> lookUps =
        batch.stream()
            .map(entry ->
                client
                    .lookUpOutcome(entry.getValue())
                    .thenAccept(outcome -> {
                      unresolved.remove(entry.getKey());
                      recordOutcome(entry.getKey(), outcome);
                    }))
            .toList();
    lookUps.forEach(CompletableFuture::join);
  }

  private void recordOutcome(int index, Outcome<?> outcome) {
    resolvedKinds[index] = (byte) OutcomeKind.of(outcome).ordinal();
    switch (outcome) {
      case Outcome.Committed<?> committed -> {
        shardCounts[index] = committed.shardCount();
        resultsOrReasons[index] = readResult(committed);
      }
      case Outcome.Rejected<?> rejected -> {
        shardCounts[index] = rejected.shardCount();
        recordReason(index, workload.describeRejection(rejected.exception()));
      }
      case Outcome.Refused<?> refused -> recordReason(index, refused.reason());
      case Outcome.Unknown<?> unknown -> {
        recordReason(index, unknown.reason());
        unresolved.put(index, unknown);
      }
    }
  }

  private @Nullable Object readResult(Outcome.Committed<?> committed) {
    try {
      return committed.result();
    } catch (UnreadableResultException e) {
      // The answers of a dry run are not of the method's result type.
      if (workload instanceof DryRunSchedule) {
        return null;
      }
      throw e;
    }
  }

  private void recordReason(int index, String reason) {
    resultsOrReasons[index] = distinctReasons.computeIfAbsent(reason, same -> same);
  }
}

package dev.tenure.load;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The clients that run a {@link Workload} against a Tenure cluster.
 *
 * <pre>{@code
 * int clientCount = OpenLoopDriver.computeSenderCount(workload);
 * try (ClusterLoad load = ClusterLoad.connect(descriptorFile, clientCount)) {
 *   Recording recording = load.run(
 *       workload,
 *       (client, index) -> client.submit(accounts.get(index % 1000), Account::deposit, 1L),
 *       Duration.ofMinutes(5),
 *       progressOutput);
 *   Summary.of(recording).printTo(output);
 * }
 * }</pre>
 *
 * <p>A run starts with a dry run against stub nodes on loopback. To drive another system, pass a
 * {@link RequestSender} to {@link OpenLoopDriver#run}.
 */
public final class ClusterLoad implements AutoCloseable {
  /** Submits the event that a request of the workload stands for. Thread-safe and repeatable. */
  @FunctionalInterface
  public interface EventSubmitter {
    CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index);
  }

  /** Far below the five minutes for which a shard keeps an outcome. */
  private static final Duration RESOLVE_INTERVAL = Duration.ofSeconds(60);

  private static final Duration RESOLVE_PASS_TIMEOUT = Duration.ofSeconds(10);

  private final List<TenureClient> clients;
  private final Duration resolveInterval;
  private int retryCount;
  private int maxInFlight = Integer.MAX_VALUE;
  private Instant startTime = Instant.EPOCH;

  ClusterLoad(List<TenureClient> clients, Duration resolveInterval) {
    this.clients = new ArrayList<>(clients);
    this.resolveInterval = resolveInterval;
  }

  /** Connects {@code clientCount} clients; see {@link OpenLoopDriver#computeSenderCount}. */
  public static ClusterLoad connect(Path descriptorFile, int clientCount) throws IOException {
    ClusterLoad load = new ClusterLoad(List.of(), RESOLVE_INTERVAL);
    try {
      while (load.clients.size() < clientCount) {
        load.clients.add(TenureClient.connect(descriptorFile).withDirectCallbacks());
      }
      return load;
    } catch (IOException e) {
      load.close();
      throw e;
    }
  }

  /**
   * Makes later runs repeat a refused event at once, up to {@code count} times, and record the last
   * attempt.
   */
  public void setRetryCount(int count) {
    retryCount = count;
  }

  /** Makes later runs delay a request while {@code count} others have no outcome. */
  public void setMaxInFlight(int count) {
    maxInFlight = count;
  }

  /** Makes a later run begin at {@code time}, so that several machines can share a schedule. */
  public void setStartTime(Instant time) {
    startTime = time;
  }

  /**
   * Runs {@code workload}. Unknown outcomes are resolved periodically during the run, before they
   * expire, and for up to {@code resolveTimeout} after it.
   */
  public Recording run(
      Workload workload,
      EventSubmitter submitter,
      Duration resolveTimeout,
      PrintWriter progressOutput)
      throws InterruptedException {
    runDry(workload, submitter);
    List<RequestSender> senders =
        clients.stream().map(client -> createSender(client, submitter)).toList();
    Recording recording = new Recording(workload);
    Thread resolver =
        Thread.ofPlatform().name("load-resolver").start(() -> resolvePeriodically(recording));
    try {
      OpenLoopDriver.recordRun(
          recording, senders, retryCount, maxInFlight, startTime, progressOutput);
    } finally {
      resolver.interrupt();
      resolver.join();
    }
    if (recording.getUnresolvedCount() > 0) {
      progressOutput.printf("Resolving %,d unknown outcomes.%n", recording.getUnresolvedCount());
      recording.resolveUnknownOutcomes(clients.getFirst(), resolveTimeout);
    }
    return recording;
  }

  @Override
  public void close() {
    clients.forEach(TenureClient::close);
  }

  private static void runDry(Workload workload, EventSubmitter submitter)
      throws InterruptedException {
    try (DryRunCluster cluster = new DryRunCluster();
        TenureClient client = cluster.connectClient().withDirectCallbacks()) {
      OpenLoopDriver.runDry(workload, createSender(client, submitter));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start the load generator's dry run: " + e, e);
    }
  }

  private static RequestSender createSender(TenureClient client, EventSubmitter submitter) {
    return index -> submitter.submitEvent(client, index);
  }

  private void resolvePeriodically(Recording recording) {
    try {
      while (true) {
        Thread.sleep(resolveInterval);
        recording.resolveUnknownOutcomes(clients.getFirst(), RESOLVE_PASS_TIMEOUT);
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }
}

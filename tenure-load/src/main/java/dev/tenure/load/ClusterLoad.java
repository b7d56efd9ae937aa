package dev.tenure.load;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The clients that run a {@link Workload} against a Tenure cluster. */
public final class ClusterLoad implements AutoCloseable {
  /** Submits the event that a request of the workload stands for. Thread-safe and repeatable. */
  @FunctionalInterface
  public interface EventSubmitter {
    CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index);
  }

  private final List<TenureClient> clients = new ArrayList<>();

  private ClusterLoad() {}

  /** Connects {@code clientCount} clients; see {@link OpenLoopDriver#computeSenderCount}. */
  public static ClusterLoad connect(Path descriptorFile, int clientCount) throws IOException {
    ClusterLoad load = new ClusterLoad();
    try {
      while (load.clients.size() < clientCount) {
        load.clients.add(TenureClient.connect(descriptorFile));
      }
      return load;
    } catch (IOException e) {
      load.close();
      throw e;
    }
  }

  /** Runs {@code workload}, and then resolves unknown outcomes for up to {@code resolveTimeout}. */
  public Recording run(
      Workload workload,
      EventSubmitter submitter,
      Duration resolveTimeout,
      PrintWriter progressOutput)
      throws InterruptedException {
    DryRun.warmUp(workload, submitter);
    List<RequestSender> senders =
        clients.stream()
            .<RequestSender>map(client -> index -> submitter.submitEvent(client, index))
            .toList();
    Recording recording = OpenLoopDriver.run(workload, senders, progressOutput);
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
}

package dev.tenure.load;

import dev.tenure.client.Connection;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The clients that run a {@link Workload} against a Tenure cluster. */
public final class ClusterLoad implements AutoCloseable {
  /** Enough invocations for the JIT compiler to optimize the encoding of requests. */
  private static final int DRY_RUN_REQUEST_COUNT = 200_000;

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
    encodeWithoutSending(workload, submitter);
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

  /** Warms up this process alone, so that a run's first second measures the cluster. */
  private static void encodeWithoutSending(Workload workload, EventSubmitter submitter) {
    TenureClient client = new TenureClient(new RefusingConnection());
    int stride = Math.max(1, workload.getRequestCount() / DRY_RUN_REQUEST_COUNT);
    for (int index = 0; index < workload.getRequestCount(); index += stride) {
      submitter.submitEvent(client, index).join();
    }
  }

  private static final class RefusingConnection implements Connection {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      callback.accept(Completion.createRefusal(null, "dry run"));
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      callback.accept(Completion.createRefusal(id, "dry run"));
    }

    @Override
    public void close() {}
  }
}

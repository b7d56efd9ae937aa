package dev.tenure.examples.registration.cli;

import dev.tenure.client.Connection;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.testkit.SimulatedCluster;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs each request to its end at once, and fails after {@code remainingCount} of them. */
class InterruptibleConnection implements Connection {
  private final SimulatedCluster cluster;
  int remainingCount;
  Consumer<String> onTargetId = _ -> {};
  Runnable interruption =
      () -> {
        throw new CancellationException();
      };

  InterruptibleConnection(SimulatedCluster cluster, int remainingCount) {
    this.cluster = cluster;
    this.remainingCount = remainingCount;
  }

  @Override
  public void submit(Submission submission, Consumer<Completion> callback) {
    if (remainingCount-- == 0) {
      interruption.run();
    }
    onTargetId.accept(submission.routingContext().getId());
    CompletableFuture<Completion> completion = new CompletableFuture<>();
    cluster.getClients().getFirst().submit(submission, completion::complete);
    callback.accept(cluster.await(completion));
  }

  @Override
  public ShardLayout getShardLayout() {
    return cluster.getClients().getFirst().getShardLayout();
  }

  @Override
  public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
    throw new AssertionError("idempotent requests need no look-up");
  }

  @Override
  public void close() {}
}

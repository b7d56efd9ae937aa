package dev.tenure.server.loop;

import dev.tenure.core.admin.AdminCommand;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.node.NodeStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** The event loops of a node process, which operators see as one node. Thread-safe. */
public record NodeLoops(List<NodeLoop> loops) {
  /** Shorter than the timeouts of the commands that ask for a node's status. */
  private static final long STATUS_TIMEOUT_MS = 1_500;

  /** Starts {@code call} for each loop, and returns all results in the order of the loops. */
  public <T> CompletableFuture<List<T>> collectResults(
      Function<NodeLoop, CompletableFuture<T>> call) {
    List<CompletableFuture<T>> calls = loops.stream().map(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
  }

  /** Runs {@code task} on each loop, and returns all results. */
  public <T> CompletableFuture<List<T>> callOnLoops(Function<NodeLoop, T> task) {
    return collectResults(loop -> loop.callOnLoop(task));
  }

  /** Runs {@code task} on each loop, and completes once all have. */
  public CompletableFuture<?> runOnLoops(Consumer<NodeLoop> task) {
    return callOnLoops(loop -> {
      task.accept(loop);
      return true;
    });
  }

  public CompletableFuture<Boolean> checkReadiness() {
    return callOnLoops(loop -> loop.node().isReady())
        .thenApply(results -> !results.contains(false));
  }

  /**
   * Returns the status of the whole process. It waits for loop 0, and reports any other loop that
   * does not answer as a problem.
   */
  public CompletableFuture<NodeStatus> collectStatus() {
    return collectResults(NodeLoops::fetchStatus)
        .thenApply(statuses -> NodeStatus.mergeLoops(Build.VERSION, statuses));
  }

  /** Registers a command on loop 0, which has the node's address. {@code command} starts there. */
  public void registerCommand(
      String name, Function<ByteReader, CompletableFuture<AdminResult>> command) {
    NodeLoop first = loops.getFirst();
    AdminCommand adapter =
        (arguments, callback) -> {
          var _ = command.apply(arguments).thenAcceptAsync(callback, first.loop()::execute);
        };
    first.loop().execute(() -> first.node().getAdminRegistry().registerCommand(name, adapter));
  }

  private static CompletableFuture<NodeStatus> fetchStatus(NodeLoop loop) {
    CompletableFuture<NodeStatus> status = loop.callOnLoop(_ -> loop.node().getStatus());
    int index = loop.address().loop();
    return index == 0
        ? status
        : status.completeOnTimeout(
            NodeStatus.ofProblem(loop.address(), "loop " + index + " does not answer"),
            STATUS_TIMEOUT_MS,
            TimeUnit.MILLISECONDS);
  }
}

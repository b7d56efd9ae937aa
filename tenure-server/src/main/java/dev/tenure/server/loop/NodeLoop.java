package dev.tenure.server.loop;

import dev.tenure.core.environment.Address;
import dev.tenure.core.node.Node;
import dev.tenure.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One event loop of a node process, and what runs on it. */
public record NodeLoop(Address address, EventLoop loop, Node node) {
  /** Runs {@code task} on the loop. The result never completes if the loop has stopped. */
  public <T> CompletableFuture<T> callOnLoop(Function<NodeLoop, T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> result.complete(task.apply(this)));
    return result;
  }
}

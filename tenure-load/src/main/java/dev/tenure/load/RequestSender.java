package dev.tenure.load;

import dev.tenure.client.Outcome;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of a {@link Workload}. Each instance is called by one thread. */
@FunctionalInterface
public interface RequestSender {
  /** Sends the request with {@code index} without blocking. The future must complete eventually. */
  CompletableFuture<? extends Outcome<?>> sendRequest(int index);
}

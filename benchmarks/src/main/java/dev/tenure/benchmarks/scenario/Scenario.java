package dev.tenure.benchmarks.scenario;

import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * An application with its initial data, its requests and a check of its results. A request is a
 * pure function of its index. Scenarios use distinct context ids, so that they can share a cluster.
 */
public interface Scenario {
  void loadData(TenureClient client);

  String getOperationName(int index);

  CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index);

  /**
   * Throws {@link ViolationException} unless the answers and the final state match {@code history}.
   */
  void checkResults(TenureClient client, History history);

  /** Returns the source of the random choices of the request with {@code index}. */
  static RandomGenerator createRandom(long seed, int index) {
    return new SplittableRandom((seed << Integer.SIZE) + index);
  }
}

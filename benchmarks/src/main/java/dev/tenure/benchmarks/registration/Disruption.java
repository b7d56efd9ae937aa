package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;

/** An action on the nodes of a cluster during a replay. */
public interface Disruption {
  /** Returns the second of the trace at which the action begins. */
  int startSecond();

  /** Throws {@link IllegalArgumentException} unless it suits a cluster of {@code nodeCount}. */
  void validateNodeCount(int nodeCount);

  /** Blocks until the action has ended. */
  void applyTo(TenureCluster cluster) throws IOException, InterruptedException;
}

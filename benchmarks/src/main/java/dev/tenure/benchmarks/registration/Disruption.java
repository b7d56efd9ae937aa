package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import dev.tenure.load.RunRecord;
import java.io.IOException;
import java.util.List;

/** An action on a cluster during a replay. */
public interface Disruption {
  /** Returns the second of the trace at which the action begins. */
  int startSecond();

  /** Throws {@link IllegalArgumentException} unless it suits a cluster of {@code nodeCount}. */
  void validateNodeCount(int nodeCount);

  /** Returns whether a run is void if its trace ends before the action. */
  default boolean mustEndUnderLoad() {
    return false;
  }

  /** Is called when the replay starts, and blocks until the action has ended. */
  void applyTo(TenureCluster cluster, RunClock clock) throws IOException, InterruptedException;

  /**
   * Returns lines about the action's effect on {@code run}, which are printed before the figures.
   */
  default List<String> describeEffect(RunRecord run) {
    return List.of();
  }
}

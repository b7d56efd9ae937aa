package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Adds nodes, restarts every node in turn, and drains the nodes that were started first. */
public record Maintenance(int addedCount, int drainedCount, int startSecond) implements Disruption {
  @Override
  public void validateNodeCount(int nodeCount) {
    if (addedCount < 1 || drainedCount < 1 || drainedCount >= nodeCount + addedCount) {
      throw new IllegalArgumentException(
          "--add (%d) and --drain (%d) must be positive, and leave at least one node"
              .formatted(addedCount, drainedCount));
    }
  }

  @Override
  public boolean mustEndUnderLoad() {
    return true;
  }

  @Override
  public void applyTo(TenureCluster cluster, RunClock clock)
      throws IOException, InterruptedException {
    clock.sleepUntil(TimeUnit.SECONDS.toMicros(startSecond));
    cluster.addNodes(addedCount);
    cluster.awaitStablePlacement();
    cluster.restartNodes();
    cluster.drainNodes(drainedCount);
  }
}

package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A pause of one node. */
public record Pause(int nodeIndex, int startSecond) implements Disruption {
  private static final Duration DURATION = Duration.ofSeconds(5);

  @Override
  public void validateNodeCount(int nodeCount) {
    if (nodeIndex < 0 || nodeIndex >= nodeCount) {
      throw new IllegalArgumentException(
          "--pause-node must be from 0 to " + (nodeCount - 1) + ", got " + nodeIndex);
    }
  }

  @Override
  public void applyTo(TenureCluster cluster, RunClock clock)
      throws IOException, InterruptedException {
    clock.sleepUntil(TimeUnit.SECONDS.toMicros(startSecond));
    System.err.println("Pausing the node with index " + nodeIndex + ".");
    cluster.pauseNode(nodeIndex, DURATION);
  }
}

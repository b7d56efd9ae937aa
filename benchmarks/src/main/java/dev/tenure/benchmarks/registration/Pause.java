package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.time.Duration;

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
  public void applyTo(TenureCluster cluster) throws IOException, InterruptedException {
    System.err.println("Pausing the node with index " + nodeIndex + ".");
    cluster.pauseNode(nodeIndex, DURATION);
  }
}

package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.benchmarks.harness.TenureCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A rolling upgrade, its rollback, a second upgrade and its finalization. The commands are the
 * {@code bin/tenure} of the two builds. The load generator stays that of the old one.
 */
public record Upgrade(Path oldCommand, Path newCommand, int startSecond) implements Disruption {
  private static final int MIN_NODE_COUNT = 3;

  @Override
  public void validateNodeCount(int nodeCount) {
    if (nodeCount < MIN_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes must be at least %d, got %d".formatted(MIN_NODE_COUNT, nodeCount));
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
    for (Path command : List.of(newCommand, oldCommand, newCommand)) {
      System.err.println("Restarting each node with " + command + ".");
      cluster.setExecutable(command);
      cluster.restartNodes();
    }
    cluster.finalizeUpgrade();
  }
}

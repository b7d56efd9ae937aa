package dev.tenure.core.placement;

import java.time.Duration;

/**
 * The settings that a node uses while it leads the metadata group.
 *
 * @param failureTimeout how long a member may be silent before its replicas are rebuilt elsewhere
 * @param isBalancerEnabled whether to even out replicas, leaders and data; repairs run regardless
 * @param splitThresholdBytes the size below which a shard never has contexts moved off it
 */
public record ControllerOptions(
    Duration failureTimeout, boolean isBalancerEnabled, long splitThresholdBytes) {
  public ControllerOptions {
    if (failureTimeout.compareTo(Duration.ofSeconds(1)) < 0) {
      throw new IllegalArgumentException(
          "the failure timeout must be at least 1 s, got " + failureTimeout.toMillis() + " ms");
    }
    if (splitThresholdBytes <= 0) {
      throw new IllegalArgumentException(
          "the split threshold must be positive, got " + splitThresholdBytes + " bytes");
    }
  }
}

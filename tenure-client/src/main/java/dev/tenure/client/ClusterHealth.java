package dev.tenure.client;

import dev.tenure.core.client.ClientProtocol;
import org.jspecify.annotations.Nullable;

/**
 * Which part of its cluster a client reaches.
 *
 * @param shardCount 0 if the client has never reached the cluster
 * @param availableShardCount how many shards have a leader that answered a probe
 * @param problem an explanation for people, or null if every shard is available
 */
public record ClusterHealth(int shardCount, int availableShardCount, @Nullable String problem) {
  /** Returns the result of the latest probes of {@code protocol}. Not for applications. */
  public static ClusterHealth of(ClientProtocol protocol) {
    int shardCount = protocol.getShardLayout().shardCount();
    int missingCount = shardCount - protocol.countAnsweringShards();
    return new ClusterHealth(
        shardCount,
        shardCount - missingCount,
        missingCount == 0
            ? null
            : missingCount + " of " + shardCount + " shards have no leader that answers");
  }

  public boolean isHealthy() {
    return problem == null;
  }
}

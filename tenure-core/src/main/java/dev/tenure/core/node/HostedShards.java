package dev.tenure.core.node;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.placement.ClusterMap;
import dev.tenure.core.placement.LocalShards;
import dev.tenure.core.replication.StateMachine;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.run.EventRunner;

/** The contents of this node's shards. Not yet connected to the commit layer. */
final class HostedShards implements LocalShards {
  @SuppressWarnings("unused")
  HostedShards(
      Environment environment,
      ShardRouter router,
      EventRunner runner,
      ClusterMap map,
      NodeConfig config) {}

  @SuppressWarnings("DoNotCallSuggester")
  StateMachine createStateMachine(int shard) {
    throw new UnsupportedOperationException("shard " + shard + " has no commit layer yet");
  }

  @Override
  public void removeShard(int shard) {}

  @Override
  public long getSizeBytes(int shard) {
    return 0;
  }

  @Override
  public long getEventCount(int shard) {
    return 0;
  }

  @Override
  public void splitShard(int shard, int destinationShard, long byteCount) {}
}

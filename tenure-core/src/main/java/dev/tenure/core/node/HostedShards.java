package dev.tenure.core.node;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.placement.LocalShards;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.Objects;

/** Presents the shards of a {@link ShardHost} to placement. */
final class HostedShards implements LocalShards {
  private final ShardHost host;

  HostedShards(Environment environment, ShardHost host) {
    this.host = host;
    Objects.requireNonNull(environment);
  }

  @Override
  public void removeShard(int shard) {
    host.removeShard(shard);
  }

  @Override
  public long getSizeBytes(int shard) {
    UnitStore store = Objects.requireNonNull(host.getStore(shard));
    // These grow with traffic and with the application's jar, and no move of contexts shrinks them.
    return store.getByteCount()
        - store.getByteCount(SystemContexts.OUTCOMES)
        - store.getByteCount(SystemContexts.PREPARES)
        - store.getByteCount(SystemContexts.APPLICATION);
  }

  @Override
  public long getEventCount(int shard) {
    return host.getMessageCount(shard);
  }

  @Override
  public void splitShard(int shard, int destinationShard, long byteCount) {}
}

package dev.tenure.core.node;

import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.placement.LocalShards;
import dev.tenure.core.placement.StorageUsage;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.Objects;

/** Presents the shards of a {@link ShardHost} to placement. */
final class HostedShards implements LocalShards {
  private final ShardHost host;
  private final Redistribution redistribution;
  private final boolean needsInstallation;

  HostedShards(ShardHost host, Redistribution redistribution, boolean needsInstallation) {
    this.needsInstallation = needsInstallation;
    this.redistribution = redistribution;
    this.host = host;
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
        - store.getByteCount(SystemContexts.APPLICATION);
  }

  @Override
  public long getHeapBytes(int shard) {
    return Objects.requireNonNull(host.getStore(shard)).getHeapBytes();
  }

  @Override
  public StorageUsage getStorageUsage() {
    return new StorageUsage(host.getStorage().getUsedBytes(), host.getStorage().getLimitBytes());
  }

  @Override
  public boolean hasGrowthWork() {
    return redistribution.countPendingShards() > 0
        || (needsInstallation
            && host.getLeaders().stream()
                .map(ShardLeader::getLeaderTerm)
                .anyMatch(leader ->
                    leader.getShard() >= host.getShardLayout().openShardCount()
                        && leader.getStore().getByteCount(SystemContexts.APPLICATION) == 0));
  }

  @Override
  public boolean isRestoring() {
    return host.getStores().values().stream()
        .anyMatch(store -> RestoreMarker.readFrom(store).isFenced());
  }

  @Override
  public long getEventCount(int shard) {
    return host.getMessageCount(shard);
  }

  @Override
  public boolean wasLatelySaturated() {
    return host.getLeaders().stream()
        .anyMatch(leader -> leader.getLeaderTerm().getTicker().wasLatelySaturated());
  }

  @Override
  public void splitShard(int shard, int destinationShard, long byteCount) {
    ShardLeader leader = host.getLeader(shard);
    if (leader != null) {
      leader.splitShard(destinationShard, byteCount);
    }
  }
}

package dev.tenure.core.node;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.placement.LocalShards;
import dev.tenure.core.placement.StorageUsage;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Presents the shards of a {@link ShardHost} to placement. */
final class HostedShards implements LocalShards {
  /**
   * A shard that consists of one huge context cannot be split, and need not be scanned every sweep.
   */
  private static final long FUTILE_SPLIT_BACKOFF_NS = TimeUnit.MINUTES.toNanos(1);

  private final Environment environment;
  private final ShardHost host;

  /** The shards that are being split, or whose last split recently moved nothing. */
  private final Set<Integer> splittingShards = new HashSet<>();

  HostedShards(Environment environment, ShardHost host) {
    this.host = host;
    this.environment = environment;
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
  public long getEventCount(int shard) {
    return host.getMessageCount(shard);
  }

  @Override
  public void splitShard(int shard, int destinationShard, long byteCount) {
    if (host.getLeader(shard) != null && splittingShards.add(shard)) {
      new ShardSplit(
              environment,
              host,
              shard,
              destinationShard,
              byteCount,
              hasMoved -> finishSplit(shard, hasMoved))
          .start();
    }
  }

  private void finishSplit(int shard, boolean hasMoved) {
    environment
        .scheduler()
        .schedule(hasMoved ? 0 : FUTILE_SPLIT_BACKOFF_NS, () -> splittingShards.remove(shard));
  }
}

package dev.tenure.testkit.state;

import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The images of all shards, indexed by shard, as a view that never misses. */
record ClusterImage(List<ShardImage> shards, ShardLayout layout) implements StateView {
  @Override
  public ShardLayout getShardLayout() {
    return layout;
  }

  @Override
  public int getCoordinatorShard() {
    return 0;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return false;
  }

  @Override
  public int locateContext(ContextKey context) {
    int hashShard = layout.getHashShard(context);
    return Header.findHomeShard(hashShard, readUnit(hashShard, context, UnitKeys.HEADER));
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    return shards.get(shard).getValue(context, key);
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    return readUnit(shard, context, key);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    List<Unit> units = shards.get(shard).scanUnits(context, from, to);
    return (isDescending ? units.reversed() : units).subList(0, Math.min(limit, units.size()));
  }

  @Override
  public void prefetchContext(ContextKey context) {}

  /**
   * Returns the units of {@code context}, at its home shard, whose keys start with {@code prefix}.
   */
  List<Unit> getUnits(ContextKey context, byte[] prefix) {
    return shards
        .get(locateContext(context))
        .scanUnits(context, prefix, UnitKeys.getPrefixEnd(prefix));
  }
}

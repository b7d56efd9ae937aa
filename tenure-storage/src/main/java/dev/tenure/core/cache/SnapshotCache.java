package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.core.store.UnitStore;
import java.util.List;

/**
 * What one read has fetched from the snapshots of other shards. It shares nothing with the node's
 * cache or with the other shards that the node leads, and evicts nothing. One thread at a time may
 * use it.
 */
public final class SnapshotCache {
  private final NodeState state;
  private final int coordinatorShard;

  /** Creates an empty cache for a read that {@code node} coordinates on {@code store}. */
  public SnapshotCache(NodeState node, int coordinatorShard, UnitStore store, StoreLayout layout) {
    this.coordinatorShard = coordinatorShard;
    this.state =
        new NodeState(
            node.getShardLayout().hashShardCount(),
            node.isPlacedByOwnership(),
            Long.MAX_VALUE,
            layout);
    state.setShardLayout(node.getShardLayout());
    state.setLedStore(coordinatorShard, store);
    if (node.hasRecoveredShard()) {
      state.recordRecoveredShard();
    }
  }

  /** Encodes {@code slices} for {@link #putSlices}, so that no event loop has to decode them. */
  public static byte[] encodeSlices(List<Slice> slices) {
    return new ByteWriter().writeList(slices, Slice::writeTo).toByteArray();
  }

  public void putSlices(int shard, byte[] encodedSlices) {
    for (Slice slice : new ByteReader(encodedSlices).readList(Slice::readFrom)) {
      state.getCache().putSlice(shard, slice);
    }
  }

  public PlanningView createView() {
    return new PlanningView(state, coordinatorShard);
  }
}

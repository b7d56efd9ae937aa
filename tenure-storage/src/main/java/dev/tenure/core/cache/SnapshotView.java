package dev.tenure.core.cache;

import dev.tenure.core.run.PageSink;
import dev.tenure.core.run.StateView;
import dev.tenure.core.store.ReadSnapshot;
import dev.tenure.core.store.RowCursor;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The view of a run on a worker that reads its coordinator's shard from a {@link ReadSnapshot}, and
 * the other shards from a {@link PlanningView}, which also records the misses.
 */
public sealed class SnapshotView implements StateView permits CutView {
  private final PlanningView base;
  private final int ownShard;
  private final UnitStore store;
  private final ReadSnapshot snapshot;
  private final IntPredicate onLongRead;
  private @Nullable RowCursor lastRow;
  private boolean hasLocatedRemoteContext;
  private boolean hasReadSeed;

  /**
   * Creates a view of {@code snapshot}, which belongs to {@code store}.
   *
   * @param onLongRead implements {@link #continueLongRead}
   */
  public SnapshotView(
      PlanningView base, UnitStore store, ReadSnapshot snapshot, IntPredicate onLongRead) {
    this.base = base;
    this.ownShard = base.getCoordinatorShard();
    this.store = store;
    this.onLongRead = onLongRead;
    this.snapshot = snapshot;
  }

  /**
   * Returns whether the run continued with an assumed value of a remote snapshot. No prepare will
   * validate that value, so the run counts as a miss.
   */
  public boolean hasAssumedValue() {
    return false;
  }

  public boolean hasReadSeed() {
    return hasReadSeed;
  }

  public boolean hasLocatedRemoteContext() {
    return hasLocatedRemoteContext;
  }

  @Override
  public boolean continueLongRead(int unitCount) {
    return onLongRead.test(unitCount);
  }

  /** A context may have moved or been deleted since the snapshot, so its header there decides. */
  @Override
  public int locateContext(ContextKey context) {
    if (base.getRoutingShard() >= 0
        && Header.isResident(readUnit(ownShard, context, UnitKeys.HEADER))) {
      return ownShard;
    }
    int shard = base.locateContext(context);
    hasLocatedRemoteContext |= shard != ownShard;
    return shard;
  }

  @Override
  public void openPage(int shard, ContextKey context, boolean isCopied, PageSink sink) {
    if (shard == ownShard) {
      snapshot.openPage(context, findRow(context), sink);
    } else {
      base.openPage(shard, context, isCopied, sink);
    }
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    return shard == ownShard
        ? snapshot.getValue(context, findRow(context), key)
        : base.readUnit(shard, context, key);
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    return shard == ownShard
        ? readUnit(shard, context, key)
        : base.readUnitOrAssume(shard, context, key, assumed);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return shard == ownShard
        ? snapshot.scanUnitsUpToBytes(context, from, to, isDescending, limit, Long.MAX_VALUE)
        : base.scanUnits(shard, context, from, to, isDescending, limit);
  }

  @Override
  public List<Unit> scanPage(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return shard == ownShard
        ? snapshot.scanUnitsUpToBytes(context, from, to, isDescending, limit, MAX_PAGE_BYTES)
        : base.scanPage(shard, context, from, to, isDescending, limit);
  }

  @Override
  public void recordSeedRead() {
    hasReadSeed = true;
  }

  @Override
  public ShardLayout getShardLayout() {
    return base.getShardLayout();
  }

  @Override
  public int getCoordinatorShard() {
    return ownShard;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return base.isPlacedByOwnership();
  }

  @Override
  public boolean mayHaveStaleEdges() {
    return base.mayHaveStaleEdges();
  }

  @Override
  public void announceFullScan(int shard, ContextKey context) {
    base.announceFullScan(shard, context);
  }

  @Override
  public void prefetchContext(ContextKey context) {
    base.prefetchContext(context);
  }

  @Override
  public void omitLargeFields() {
    base.omitLargeFields();
  }

  @Override
  public boolean omitsLargeFields() {
    return base.omitsLargeFields();
  }

  @Override
  public void recordTimeRead() {
    base.recordTimeRead();
  }

  @Override
  public boolean hasReadTime() {
    return base.hasReadTime();
  }

  @Override
  public boolean isAbandoned() {
    return base.isAbandoned();
  }

  private RowCursor findRow(ContextKey context) {
    if (lastRow == null) {
      lastRow = store.openCursor(context);
    }
    return lastRow.moveTo(store, context);
  }
}

package dev.tenure.core.cache;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.PageSink;
import dev.tenure.core.store.ReadSnapshot;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The view of a run on the snapshots of several shards. It reads the other shards only from a
 * {@link SnapshotCache}, never from the node's cache or stores, and records what it missed there.
 */
@SuppressWarnings("ReferenceEquality") // UNKNOWN is a sentinel.
public final class CutView extends SnapshotView {
  private static final byte[] UNKNOWN = {};

  private final SnapshotCache cache;
  private final boolean isBulkRead;

  /** Summary reads share their bounds, so that equal ones are equal records. */
  private final Set<Miss> misses = new LinkedHashSet<>();

  private final List<ContextKey> prefetches = new ArrayList<>();
  private int scannedUnitCount;
  private boolean hasAssumedValue;

  /** See {@link SnapshotView#SnapshotView} and {@link #isBulkRead}. */
  public CutView(
      PlanningView base,
      UnitStore store,
      ReadSnapshot snapshot,
      IntPredicate onLongRead,
      SnapshotCache cache,
      boolean isBulkRead) {
    super(base, store, snapshot, onLongRead);
    this.cache = cache;
    this.isBulkRead = isBulkRead;
  }

  @Override
  public boolean hasAssumedValue() {
    return hasAssumedValue;
  }

  @Override
  public boolean isBulkRead() {
    return isBulkRead;
  }

  @Override
  public int locateContext(ContextKey context) {
    int shard = findHomeShard(context);
    if (shard < 0) {
      misses.add(createSummaryMiss(getShardLayout().getHashShard(context), context));
      throw new CacheMissException();
    }
    return shard;
  }

  @Override
  public void openPage(int shard, ContextKey context, boolean isCopied, PageSink sink) {
    if (shard == getCoordinatorShard()) {
      super.openPage(shard, context, isCopied, sink);
    }
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    byte[] value = findValue(shard, context, key);
    if (value != UNKNOWN) {
      return value;
    }
    boolean missesSummary = !context.isSystem() && !hasHeader(shard, context);
    if (missesSummary) {
      misses.add(createSummaryMiss(shard, context));
    }
    if (!missesSummary || UnitKeys.compare(key, UnitKeys.ENTRIES) >= 0) {
      misses.add(new Miss(shard, RangeRead.ofUnit(context, key)));
    }
    throw new CacheMissException();
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    try {
      return readUnit(shard, context, key);
    } catch (CacheMissException _) {
      hasAssumedValue = true;
      return assumed;
    }
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return shard == getCoordinatorShard()
        ? super.scanUnits(shard, context, from, to, isDescending, limit)
        : scanRange(shard, new RangeRead(context, from, to, isDescending, limit), Long.MAX_VALUE);
  }

  @Override
  public List<Unit> scanPage(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return shard == getCoordinatorShard()
        ? super.scanPage(shard, context, from, to, isDescending, limit)
        : scanRange(shard, new RangeRead(context, from, to, isDescending, limit), MAX_PAGE_BYTES);
  }

  @Override
  public void prefetchContext(ContextKey context) {
    prefetches.add(context);
  }

  /** Passes each shard and read to fetch before the next run to {@code action}. */
  public void collectMisses(BiConsumer<Integer, RangeRead> action) {
    misses.forEach(miss -> action.accept(miss.shard(), miss.read()));
    for (ContextKey context : prefetches) {
      int homeShard = findHomeShard(context);
      if (homeShard < 0 || !hasHeader(homeShard, context)) {
        int shard = homeShard < 0 ? getShardLayout().getHashShard(context) : homeShard;
        Miss miss = createSummaryMiss(shard, context);
        if (!misses.contains(miss)) {
          action.accept(shard, miss.read());
        }
      }
    }
  }

  /** Returns the shard that {@link #locateContext} does, or -1 without the directory's entry. */
  private int findHomeShard(ContextKey context) {
    int residentShard = cache.findResidentShard(context);
    if (residentShard >= 0) {
      return residentShard;
    } else if (Header.isResident(findValue(getCoordinatorShard(), context, UnitKeys.HEADER))) {
      return getCoordinatorShard();
    }
    int hashShard = getShardLayout().getHashShard(context);
    byte[] entry = findValue(hashShard, context, UnitKeys.HEADER);
    return entry == UNKNOWN ? -1 : Header.findHomeShard(hashShard, entry);
  }

  private boolean hasHeader(int shard, ContextKey context) {
    return findValue(shard, context, UnitKeys.HEADER) != UNKNOWN;
  }

  private byte @Nullable [] findValue(int shard, ContextKey context, byte[] key) {
    if (shard == getCoordinatorShard()) {
      return super.readUnit(shard, context, key);
    }
    FetchedRow row = cache.findRow(shard, context);
    return row == null ? UNKNOWN : row.getValue(key, UNKNOWN);
  }

  private List<Unit> scanRange(int shard, RangeRead read, long maxBytes) {
    if (read.limit() == 0 || UnitKeys.compare(read.from(), read.to()) >= 0) {
      return List.of();
    }
    boolean isDescending = read.isDescending();
    byte[] from = read.from();
    byte[] to = read.to();
    FetchedRow row = cache.findRow(shard, read.context());
    if (row != null) {
      FetchedRow.Scan scan = row.scanUnits(from, to, isDescending, read.limit(), maxBytes);
      byte[] bound = scan.missingBound();
      if (bound == null) {
        scannedUnitCount += scan.units().size();
        return scan.units();
      }
      from = isDescending ? from : bound;
      to = isDescending ? bound : to;
    }
    int limit = PlanningView.addReadAhead(read.limit(), scannedUnitCount);
    misses.add(new Miss(shard, new RangeRead(read.context(), from, to, isDescending, limit)));
    throw new CacheMissException();
  }

  private Miss createSummaryMiss(int shard, ContextKey context) {
    return new Miss(shard, RangeRead.ofSummary(context, omitsLargeFields()));
  }
}

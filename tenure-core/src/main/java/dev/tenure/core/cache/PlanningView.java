package dev.tenure.core.cache;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One run's view of {@link NodeState}. It records what the run missed. */
@SuppressWarnings("ReferenceEquality") // CachedContext.UNKNOWN is a sentinel.
public final class PlanningView implements StateView {
  private static final int MAX_SCAN_READ_AHEAD = 1 << 16;

  private record Miss(int shard, RangeRead read) {}

  private final NodeState state;
  private final int coordinatorShard;
  private final List<Miss> misses = new ArrayList<>();
  private final List<ContextKey> prefetches = new ArrayList<>();
  private int routingShard = -1;
  private int scannedUnitCount;
  private @Nullable CachedContext lastCached;
  private volatile boolean isAbandoned;

  public PlanningView(NodeState state, int coordinatorShard) {
    this.state = state;
    this.coordinatorShard = coordinatorShard;
  }

  @Override
  public int getShardCount() {
    return state.getShardCount();
  }

  @Override
  public int getCoordinatorShard() {
    return coordinatorShard;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return state.isPlacedByOwnership();
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  /** Tells a run on a worker that nobody waits for its result. */
  public void abandonRun() {
    isAbandoned = true;
  }

  /** Returns the home shard of the first context that the run located, or -1. */
  public int getRoutingShard() {
    return routingShard;
  }

  @Override
  public int locateContext(ContextKey context) {
    int shard = findHomeShard(context);
    if (shard < 0) {
      throw new CacheMissException();
    }
    if (routingShard < 0) {
      routingShard = shard;
    }
    return shard;
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    byte[] value = readUnitOrAssume(shard, context, key, CachedContext.UNKNOWN);
    if (value != CachedContext.UNKNOWN) {
      return value;
    }
    if (!addSummaryMiss(shard, context) || UnitKeys.compare(key, UnitKeys.ENTRIES) >= 0) {
      misses.add(
          new Miss(shard, new RangeRead(context, key, UnitKeys.getSuccessor(key), false, 1)));
    }
    throw new CacheMissException();
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    UnitStore store = state.getLedStore(shard);
    if (store != null) {
      return store.getValue(context, key);
    }
    CachedContext cached = findCached(shard, context);
    return cached == null ? assumed : cached.getValue(key, assumed);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    if (limit == 0 || UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    UnitStore store = state.getLedStore(shard);
    if (store != null) {
      return store.scanUnits(context, from, to, isDescending, limit);
    }
    CachedContext cached = findCached(shard, context);
    List<Unit> units = cached == null ? null : cached.scanKnownUnits(from, to, isDescending, limit);
    if (units != null) {
      scannedUnitCount += units.size();
      return units;
    }
    // Reading ahead in proportion to what was scanned makes a long iteration repeat only a few
    // times.
    int readAhead = (int) Math.min(4L * scannedUnitCount, MAX_SCAN_READ_AHEAD);
    RangeRead read = new RangeRead(context, from, to, isDescending, Math.max(limit, readAhead));
    misses.add(new Miss(shard, cached == null ? read : cached.skipKnownKeys(read)));
    throw new CacheMissException();
  }

  @Override
  public void prefetchContext(ContextKey context) {
    prefetches.add(context);
  }

  /** Returns what to fetch from each shard before the next run. Called once, after the run. */
  public Map<Integer, List<RangeRead>> collectMisses() {
    for (ContextKey context : new LinkedHashSet<>(prefetches)) {
      findHomeShard(context);
    }
    Map<Integer, List<RangeRead>> reads = new TreeMap<>();
    // Summary reads share their bounds, so that equal ones are equal records.
    for (Miss miss : new LinkedHashSet<>(misses)) {
      reads.computeIfAbsent(miss.shard(), _ -> new ArrayList<>()).add(miss.read());
    }
    return reads;
  }

  /** Returns the home shard of {@code context}, or records a miss and returns -1. */
  private int findHomeShard(ContextKey context) {
    int hashShard = context.getHashShard(state.getShardCount());
    CachedContext home =
        state.getLedStore(hashShard) == null ? state.getCache().findHome(context) : null;
    if (home != null && state.getLedStore(home.shard) == null) {
      home.isReferenced = true;
      lastCached = home;
      return home.shard;
    }
    return findHomeShardInDirectory(context, hashShard);
  }

  private int findHomeShardInDirectory(ContextKey context, int hashShard) {
    byte[] entry = readUnitOrAssume(hashShard, context, UnitKeys.HEADER, CachedContext.UNKNOWN);
    if (entry == CachedContext.UNKNOWN) {
      int ledShard = state.findLedHomeShard(context);
      if (ledShard < 0) {
        misses.add(new Miss(hashShard, RangeRead.ofSummary(context)));
      }
      return ledShard;
    }
    if (entry == null || !(Header.decode(entry) instanceof Header.Forward(int homeShard))) {
      return hashShard;
    }
    byte[] header = readUnitOrAssume(homeShard, context, UnitKeys.HEADER, CachedContext.UNKNOWN);
    if (header != CachedContext.UNKNOWN) {
      if (Header.isResident(header)) {
        return homeShard;
      }
      // The directory and the home disagree, and either may be the stale one.
      misses.add(new Miss(hashShard, RangeRead.ofSummary(context)));
    }
    misses.add(new Miss(homeShard, RangeRead.ofSummary(context)));
    return -1;
  }

  private boolean addSummaryMiss(int shard, ContextKey context) {
    boolean isMissing =
        !context.isSystem()
            && readUnitOrAssume(shard, context, UnitKeys.MIN, CachedContext.UNKNOWN)
                == CachedContext.UNKNOWN;
    if (isMissing) {
      misses.add(new Miss(shard, RangeRead.ofSummary(context)));
    }
    return isMissing;
  }

  private @Nullable CachedContext findCached(int shard, ContextKey context) {
    if (lastCached == null
        || lastCached.shard != shard
        || !lastCached.getContext().equals(context)) {
      lastCached = state.getCache().findContext(shard, context);
      if (lastCached != null) {
        lastCached.isReferenced = true;
      }
    }
    return lastCached;
  }
}

package dev.tenure.core.cache;

import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.PageSink;
import dev.tenure.core.run.StateView;
import dev.tenure.core.store.CopyCursor;
import dev.tenure.core.store.RowCursor;
import dev.tenure.core.store.TableCursor;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run's view of {@link NodeState}. It records what the run missed. */
@SuppressWarnings("ReferenceEquality") // UNKNOWN is a sentinel.
public final class PlanningView implements StateView {
  private static final int MAX_SCAN_READ_AHEAD = 1 << 16;
  private static final byte[] UNKNOWN = {};

  /** See {@link #announceFullScan}. */
  public record FullScan(int shard, ContextKey context) {}

  private final NodeState state;
  private final int coordinatorShard;
  private final List<Miss> misses = new ArrayList<>();
  private final List<ContextKey> prefetches = new ArrayList<>();
  private int routingShard = -1;
  private @Nullable ContextKey routingContext;
  private @Nullable FullScan fullScan;
  private int scannedUnitCount;
  private boolean hasReadTime;
  private boolean hasReadSeed;
  private boolean missesLargeValues;
  private boolean hasMissedLargeValue;
  private boolean omitsLargeFields;
  private @Nullable CopyCursor lastCopy;
  private @Nullable RowCursor lastRow;
  private @Nullable Map<Integer, List<RangeRead>> missedReads;
  private @Nullable Set<ContextKey> refreshedContexts;
  private @Nullable Predicate<ContextKey> unguardedContexts;
  private @Nullable ContextKey overriddenContext;
  private @Nullable Unit overriddenUnit;
  private volatile boolean isAbandoned;

  public PlanningView(NodeState state, int coordinatorShard) {
    this.state = state;
    this.coordinatorShard = coordinatorShard;
  }

  @Override
  public ShardLayout getShardLayout() {
    return state.getShardLayout();
  }

  @Override
  public int getCoordinatorShard() {
    return coordinatorShard;
  }

  @Override
  public long getWriteSequence() {
    UnitStore store = state.getLedStore(coordinatorShard);
    return store == null ? ContextClaims.NO_SEQUENCE : store.getWriteSequence();
  }

  /** Makes {@link #mayOmitGuards} true for the contexts that {@code contexts} accepts. */
  public void allowUnguardedReads(Predicate<ContextKey> contexts) {
    unguardedContexts = contexts;
  }

  @Override
  public boolean mayOmitGuards(ContextKey context) {
    return unguardedContexts != null && !hasReadTime && unguardedContexts.test(context);
  }

  @Override
  public boolean isPlacedByOwnership() {
    return state.isPlacedByOwnership();
  }

  @Override
  public boolean mayHaveStaleEdges() {
    return state.hasRecoveredShard()
        || readUnit(coordinatorShard, SystemContexts.RESTORE, SystemContexts.RECOVERED_SOURCE_KEY)
            != null;
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  @Override
  public void recordTimeRead() {
    hasReadTime = true;
  }

  @Override
  public boolean hasReadTime() {
    return hasReadTime;
  }

  @Override
  public void recordSeedRead() {
    hasReadSeed = true;
  }

  public boolean hasReadSeed() {
    return hasReadSeed;
  }

  @Override
  public void announceFullScan(int shard, ContextKey context) {
    fullScan = new FullScan(shard, context);
  }

  /** Returns the last scan that the run announced, or null. */
  public @Nullable FullScan getFullScan() {
    return fullScan;
  }

  /**
   * Makes {@link #readUnit} miss at an application's value above {@link Guard#LARGE_VALUE_BYTES}.
   */
  public void missLargeValues() {
    missesLargeValues = true;
  }

  /**
   * Makes {@link #locateContext} record a miss, without throwing, for each cached context that it
   * can add to {@code contexts}. This is for reads that no guard validates.
   */
  public void refreshLocatedContexts(Set<ContextKey> contexts) {
    refreshedContexts = contexts;
  }

  /**
   * Makes this view, and no other, have {@code unit} in place of the cached unit of {@code context}
   * with its key.
   */
  public void overrideUnit(ContextKey context, Unit unit) {
    overriddenContext = context;
    overriddenUnit = unit;
  }

  public boolean hasMissedLargeValue() {
    return hasMissedLargeValue;
  }

  /** Tells a run on a worker to abort. */
  public void abandonRun() {
    isAbandoned = true;
  }

  /** Returns the home shard of the first context that the run located, or -1. */
  public int getRoutingShard() {
    return routingShard;
  }

  /** Returns the first context that the run located, or null. */
  public @Nullable ContextKey getRoutingContext() {
    return routingContext;
  }

  @Override
  public int locateContext(ContextKey context) {
    // The first context is the event's target, for which the event was usually sent here.
    boolean isProbablyLocal = routingShard < 0 || state.wasClassLocal(context);
    int shard =
        isProbablyLocal && isResidentOnLedShard(coordinatorShard, context)
            ? coordinatorShard
            : findHomeShard(context);
    if (shard < 0) {
      throw new CacheMissException();
    } else if (routingShard >= 0) {
      state.recordLocality(context, shard == coordinatorShard);
    }
    if (refreshedContexts != null
        && state.getLedStore(shard) == null
        && refreshedContexts.add(context)) {
      misses.add(new Miss(shard, createSummaryRead(context)));
    }
    if (routingShard < 0) {
      routingShard = shard;
      routingContext = context;
    }
    return shard;
  }

  @Override
  public void openPage(int shard, ContextKey context, boolean isCopied, PageSink sink) {
    if (findOverride(context) == null) {
      findCursor(shard, context).openPage(isCopied, sink);
    }
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    byte[] value = readUnitOrAssume(shard, context, key, UNKNOWN);
    if (value != UNKNOWN) {
      if (value != null
          && value.length > Guard.LARGE_VALUE_BYTES
          && missesLargeValues
          && !context.isSystem()) {
        hasMissedLargeValue = true;
        throw new CacheMissException();
      }
      return value;
    }
    if (!addSummaryMiss(shard, context) || UnitKeys.compare(key, UnitKeys.ENTRIES) >= 0) {
      misses.add(new Miss(shard, RangeRead.ofUnit(context, key)));
    }
    throw new CacheMissException();
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    UnitStore store = state.getLedStore(shard);
    if (store != null) {
      return findRow(store, context).getValue(key);
    }
    Unit override = findOverride(context);
    return override != null && Arrays.equals(override.key(), key)
        ? override.value()
        : findCopy(shard, context).getValue(key, assumed);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanRange(shard, context, from, to, isDescending, limit, Long.MAX_VALUE);
  }

  @Override
  public List<Unit> scanPage(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanRange(shard, context, from, to, isDescending, limit, MAX_PAGE_BYTES);
  }

  private List<Unit> scanRange(
      int shard,
      ContextKey context,
      byte[] from,
      byte[] to,
      boolean isDescending,
      int limit,
      long maxBytes) {
    if (limit == 0 || UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    UnitStore store = state.getLedStore(shard);
    if (store != null) {
      return findRow(store, context).scanUnits(from, to, isDescending, limit, maxBytes);
    }
    CopyCursor copy = findCopy(shard, context);
    List<Unit> units = copy.scanKnownUnits(from, to, isDescending, limit, maxBytes);
    if (units != null) {
      scannedUnitCount += units.size();
      Unit override = findOverride(context);
      return override == null
          ? units
          : units.stream()
              .map(unit -> Arrays.equals(unit.key(), override.key()) ? override : unit)
              .toList();
    }
    RangeRead read =
        new RangeRead(context, from, to, isDescending, addReadAhead(limit, scannedUnitCount));
    misses.add(new Miss(shard, skipKnownKeys(copy, read)));
    throw new CacheMissException();
  }

  /** Reading ahead in proportion to what was scanned makes a long iteration repeat a few times. */
  static int addReadAhead(int limit, int scannedUnitCount) {
    return Math.max(limit, (int) Math.min(4L * scannedUnitCount, MAX_SCAN_READ_AHEAD));
  }

  @Override
  public void prefetchContext(ContextKey context) {
    prefetches.add(context);
  }

  @Override
  public void omitLargeFields() {
    omitsLargeFields = true;
  }

  @Override
  public boolean omitsLargeFields() {
    return omitsLargeFields;
  }

  /** Returns what to fetch from each shard before the next run. Called after the run. */
  public Map<Integer, List<RangeRead>> collectMisses() {
    if (missedReads == null) {
      missedReads = groupMisses();
    }
    return missedReads;
  }

  private Map<Integer, List<RangeRead>> groupMisses() {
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

  private RangeRead createSummaryRead(ContextKey context) {
    return RangeRead.ofSummary(context, omitsLargeFields);
  }

  /** Returns the home shard of {@code context}, or records a miss and returns -1. */
  private int findHomeShard(ContextKey context) {
    int hashShard = getShardLayout().getHashShard(context);
    if (state.getLedStore(hashShard) == null) {
      int homeShard = findCopy(hashShard, context).moveToHome(context);
      if (homeShard >= 0 && state.getLedStore(homeShard) == null) {
        return homeShard;
      } else if (isResidentOnLedShard(coordinatorShard, context)) {
        return coordinatorShard;
      }
    }
    return findHomeShardInDirectory(context, hashShard);
  }

  private int findHomeShardInDirectory(ContextKey context, int hashShard) {
    int homeShard = findCursor(hashShard, context).readHomeShard();
    if (homeShard == TableCursor.UNKNOWN_HEADER) {
      int ledShard = findLedHomeShard(context);
      if (ledShard < 0) {
        misses.add(new Miss(hashShard, createSummaryRead(context)));
      }
      return ledShard;
    } else if (homeShard < 0) {
      return hashShard;
    }
    int header = findCursor(homeShard, context).readHomeShard();
    if (header == TableCursor.RESIDENT) {
      return homeShard;
    } else if (header != TableCursor.UNKNOWN_HEADER) {
      // The directory and the home disagree, and either may be the stale one.
      misses.add(new Miss(hashShard, createSummaryRead(context)));
    }
    misses.add(new Miss(homeShard, createSummaryRead(context)));
    return -1;
  }

  /** Returns the shard that this node leads and on which {@code context} lives, or -1. */
  private int findLedHomeShard(ContextKey context) {
    for (int shard : state.getLedShards()) {
      if (isResidentOnLedShard(shard, context)) {
        return shard;
      }
    }
    return -1;
  }

  private boolean isResidentOnLedShard(int shard, ContextKey context) {
    UnitStore store = state.getLedStore(shard);
    return store != null && findRow(store, context).readHomeShard() == TableCursor.RESIDENT;
  }

  /**
   * Returns {@code read} without the known keys at its beginning, if they could fill a reply.
   * Fetching them again refreshes a small context, but would never get past a truncated slice.
   */
  private static RangeRead skipKnownKeys(CopyCursor copy, RangeRead read) {
    if (copy.getByteCount() < SliceReader.MAX_REPLY_BYTES / 2) {
      return read;
    }
    byte[] from = read.isDescending() ? read.from() : copy.findKnownEnd(read.from());
    byte[] to = read.isDescending() ? copy.findKnownStart(read.to()) : read.to();
    return from == null || to == null || UnitKeys.compare(from, to) >= 0
        ? read
        : new RangeRead(read.context(), from, to, read.isDescending(), read.limit());
  }

  private boolean addSummaryMiss(int shard, ContextKey context) {
    boolean isMissing =
        !context.isSystem() && readUnitOrAssume(shard, context, UnitKeys.MIN, UNKNOWN) == UNKNOWN;
    if (isMissing) {
      misses.add(new Miss(shard, createSummaryRead(context)));
    }
    return isMissing;
  }

  private @Nullable Unit findOverride(ContextKey context) {
    return overriddenContext != null && overriddenContext.equals(context) ? overriddenUnit : null;
  }

  private RowCursor findRow(UnitStore store, ContextKey context) {
    if (lastRow == null) {
      lastRow = store.openCursor(context);
    }
    return lastRow.moveTo(store, context);
  }

  private CopyCursor findCopy(int shard, ContextKey context) {
    if (lastCopy == null) {
      lastCopy = state.getCache().openCursor(shard, context);
    }
    return lastCopy.moveTo(shard, context);
  }

  private TableCursor findCursor(int shard, ContextKey context) {
    UnitStore store = state.getLedStore(shard);
    return store != null ? findRow(store, context) : findCopy(shard, context);
  }
}

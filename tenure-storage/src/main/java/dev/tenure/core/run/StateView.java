package dev.tenure.core.run;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that one run plans on: local shards, and cached copies of remote ones.
 *
 * <p>It may be stale or inconsistent, and two reads of one unit may differ, so a run reads each
 * unit once. Reading takes no access. One thread uses a view, on the event loop or on a worker.
 * Methods throw {@link CacheMissException} unless they say otherwise; a run may catch several to
 * have them fetched together.
 */
public interface StateView {
  /** The size of keys and values at which a {@linkplain #scanPage page} may end. */
  int MAX_PAGE_BYTES = 1 << 20;

  /** See {@link #continueLongRead}. */
  int LONG_READ_STEP_UNITS = 1 << 15;

  /** Returns whether {@code page}, which was scanned with {@code limit}, ends its range. */
  static boolean isLastPage(List<Unit> page, int limit) {
    return page.size() < limit && Unit.countBytes(page) < MAX_PAGE_BYTES;
  }

  ShardLayout getShardLayout();

  /** Returns the shard that coordinates this run. Reads of it never miss. */
  int getCoordinatorShard();

  /**
   * Returns the write sequence of the coordinator's store if this view reads that shard's current
   * units and assumes none, else {@link ContextClaims#NO_SEQUENCE}. Event loop only.
   */
  default long getWriteSequence() {
    return ContextClaims.NO_SEQUENCE;
  }

  /**
   * Returns whether a run that writes nothing needs no guards on {@code context}, which it has read
   * in place on the coordinator's shard, provided that it needs no others. Event loop only.
   */
  default boolean mayOmitGuards(ContextKey context) {
    return false;
  }

  /** Returns whether a new context with a single owner is placed on that owner's shard. */
  boolean isPlacedByOwnership();

  /**
   * Returns whether the state may descend from a forced recovery, which can leave an ownership edge
   * without a reference in its owner's fields. Never misses.
   */
  default boolean mayHaveStaleEdges() {
    return false;
  }

  /**
   * Announces that the run may read all of {@code context}, which lives on {@code shard}. If it
   * then misses there, the event moves to that shard instead of fetching.
   */
  default void announceFullScan(int shard, ContextKey context) {}

  /**
   * Returns the home shard of {@code context}, or its hash shard if it does not exist. Validating
   * the header there validates the answer, so a forward takes no claim. If the header that is then
   * read is a forward, or is absent anywhere but at the hash shard, the run returns {@link
   * RunResult.Incomplete#CACHE_MISS}.
   */
  int locateContext(ContextKey context);

  /**
   * Passes the page of {@code context} to {@code sink}, if the view has one. Never misses.
   *
   * @param isCopied false only if the view cannot change while the caller reads the page
   */
  default void openPage(int shard, ContextKey context, boolean isCopied, PageSink sink) {}

  /** Returns the value of a unit, or null if it is absent. */
  byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key);

  /** Like {@link #readUnit}, but returns {@code assumed} instead of missing. */
  byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed);

  /**
   * Returns the first {@code limit} units with keys in {@code [from, to)}, in ascending order, or
   * the last in descending order. Fewer than {@code limit} means that the range has no more.
   */
  List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit);

  /**
   * Like {@link #scanUnits}, but may return fewer units once they reach {@link #MAX_PAGE_BYTES}.
   */
  default List<Unit> scanPage(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanUnits(shard, context, from, to, isDescending, limit);
  }

  /** Has the summary of {@code context} fetched too, if this run ends in a miss. Never misses. */
  void prefetchContext(ContextKey context);

  /**
   * Reports that the run has accessed {@code unitCount} units and written none, once for every
   * {@link #LONG_READ_STEP_UNITS}. Returns whether the next ones have the higher limits of a read,
   * which they can only if no guard of the run will be validated.
   */
  default boolean continueLongRead(int unitCount) {
    return false;
  }

  /**
   * Returns whether the run is known to read so much that a repetition costs more than a fetch of
   * whole collections. No other event shares what it fetches.
   */
  default boolean isBulkRead() {
    return false;
  }

  /** Makes this run fetch a context's large fields only if it reads them. */
  default void omitLargeFields() {}

  default boolean omitsLargeFields() {
    return false;
  }

  /** Notes that the run depends on the event's time, which then has to be validated. */
  default void recordTimeRead() {}

  /** Notes that the run depends on the event's random seed, so no other call may share it. */
  default void recordSeedRead() {}

  default boolean hasReadTime() {
    return false;
  }

  /**
   * Returns whether the event has ended or the run has reached its time limit. A long run polls
   * this, and then aborts with the footprint so far.
   */
  default boolean isAbandoned() {
    return false;
  }
}

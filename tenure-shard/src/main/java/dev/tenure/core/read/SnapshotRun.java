package dev.tenure.core.read;

import dev.tenure.core.cache.SnapshotView;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Footprint;
import java.util.ArrayList;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One run on snapshots. A worker executes it, and the event loop then judges it. */
final class SnapshotRun {
  final SnapshotView view;

  /**
   * Whether the run was interrupted because it reads much of other shards, which is cheaper from
   * snapshots than through the node's cache.
   */
  boolean needsCut;

  /** Whether the run may have exceeded the limits of an event, so that its plan is of no use. */
  boolean hasExceededLimits;

  /** Null if the run was incomplete, or cannot count without access. */
  @Nullable ReadSet readSet;

  private final boolean mayRequestCut;
  private final int activeVersion;
  private final ShardSnapshot local;
  private final Map<Integer, SnapshotTaken> snapshots;

  /** Creates the view of a run, whose {@link StateView#continueLongRead} is {@code onLongRead}. */
  interface ViewFactory {
    SnapshotView createView(IntPredicate onLongRead);
  }

  /**
   * Prepares a run on {@code local} and the other snapshots.
   *
   * @param snapshots by shard. If there are several, the view must read only their copies
   * @param mayRequestCut whether the run may end with {@link #needsCut}
   */
  SnapshotRun(
      ViewFactory views,
      ShardSnapshot local,
      Map<Integer, SnapshotTaken> snapshots,
      int activeVersion,
      boolean mayRequestCut) {
    this.view = views.createView(this::continueLongRead);
    this.mayRequestCut = mayRequestCut;
    this.activeVersion = activeVersion;
    this.local = local;
    this.snapshots = snapshots;
  }

  /** Returns whether {@code snapshots} have every context of {@code readSet} as stable. */
  static boolean isStable(ReadSet readSet, Map<Integer, SnapshotTaken> snapshots) {
    return readSet.contexts().entrySet().stream()
        .allMatch(entry -> {
          SnapshotTaken snapshot = snapshots.get(entry.getKey());
          return snapshot != null && !entry.getValue().containsAny(snapshot.unstableContexts());
        });
  }

  /** Returns the latest time that a writer of the shards of {@code snapshots} has read. */
  static long findLatestTimeUs(Map<Integer, SnapshotTaken> snapshots) {
    return snapshots.values().stream().mapToLong(SnapshotTaken::latestTimeUs).max().orElseThrow();
  }

  /** Returns the complete {@code result} with an empty footprint, which needs no access. */
  static RunResult removeFootprint(RunResult result) {
    Footprint empty = new Footprint(new ArrayList<>());
    return result instanceof RunResult.Planned planned
        ? planned.withFootprint(empty)
        : new RunResult.LimitExceeded(empty, ((RunResult.LimitExceeded) result).refusal());
  }

  /** Runs {@code code} on the calling worker. */
  RunResult executeRun(Function<StateView, RunResult> code) {
    RunResult result = code.apply(view);
    if (view.hasAssumedValue()) {
      return RunResult.Incomplete.CACHE_MISS;
    }
    readSet =
        switch (result) {
          case RunResult.Planned planned ->
              ReadSet.of(planned.footprint(), view.getCoordinatorShard(), activeVersion);
          case RunResult.LimitExceeded exceeded ->
              ReadSet.of(exceeded.footprint(), view.getCoordinatorShard(), activeVersion);
          case RunResult.Incomplete _ -> null;
        };
    return result;
  }

  /** Returns whether the run read only stable contexts. Call it before the snapshot is closed. */
  boolean hasStableReads() {
    return readSet != null && local.isReadable() && isStable(readSet, snapshots);
  }

  /** Returns whether the run read {@code timeUs}, and a writer may have read a later time. */
  boolean hasEarlyTime(long timeUs) {
    return view.hasReadTime() && timeUs <= findLatestTimeUs(snapshots);
  }

  private boolean continueLongRead(int unitCount) {
    if (mayRequestCut && view.hasLocatedRemoteContext()) {
      needsCut = true;
      throw new CacheMissException();
    }
    hasExceededLimits |= unitCount + StateView.LONG_READ_STEP_UNITS > Transaction.MAX_UNITS;
    return hasExceededLimits;
  }
}

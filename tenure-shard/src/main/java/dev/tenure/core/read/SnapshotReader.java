package dev.tenure.core.read;

import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tries to finish one event without access. Event loop only, except for {@link #executeRun}.
 *
 * <p>The event's run on a worker reads a snapshot of its own shard. If it writes nothing, and reads
 * only stable contexts of that shard, its result is final once the shard has confirmed its term.
 * Otherwise a large read runs again behind gates, as a {@link GatedRead}, and any other event
 * prepares its plan.
 */
public final class SnapshotReader {
  /**
   * After this many void gates in a row the event takes access, if {@link ReadSet#mayTakeAccess}.
   */
  private static final int MAX_VOID_GATES = 4;

  /** Each open snapshot slows the shard's writes. Further first runs only find their contexts. */
  private static final int MAX_OPEN_SNAPSHOTS = 16;

  /**
   * A huge read that has its snapshots delays nobody, so it may end this long after its deadline.
   * Its client waits 2 s for an answer that is due then.
   */
  private static final long DEADLINE_EXTENSION_NS = 1_250_000_000;

  private static final Refusal DEADLINE_REFUSAL =
      RefusalCause.DEADLINE.createRefusal("deadline exceeded while planning");

  /** The part of the event that plans. */
  public interface Listener {
    /** Returns the input of a run on a worker. */
    EventInput createInput();

    /** Gives later inputs the current time, or one after {@code boundUs} if that is later. */
    void advanceTime(long boundUs);

    /** Gives later inputs the steps of a huge read, which would otherwise need another gate. */
    void allowLongRun();

    /** Runs the event's code. Thread-safe. */
    RunResult runEvent(EventInput input, StateView view);

    /** Plans again, starting with a run on a worker. */
    void planEvent(Consumer<RunResult> onResult);

    /** Reports about how many contexts of the coordinator's shard the event reads. */
    void onLocalContextsRead(int contextCount);

    /** Refuses the event, because it cannot get the state that it needs, or not in time. */
    void onFetchFailed(Refusal refusal);
  }

  final Listener listener;

  /** The read whose result this event awaits. */
  @Nullable GatedRead gatedRead;

  private final SnapshotReads reads;
  private final LeaderTerm leader;
  private final long deadlineNs;
  private final Consumer<RunResult> onResult;
  private @Nullable ShardSnapshot snapshot;
  private @Nullable SnapshotRun run;
  private int voidGateCount;
  private int shardCount = 1;
  private boolean isDisabled;
  private boolean hasRequestedCut;

  /** Whether a gated run has missed the cache, from which only a first run can fetch. */
  private boolean needsFirstRun;

  SnapshotReader(
      SnapshotReads reads, long deadlineNs, Listener listener, Consumer<RunResult> onResult) {
    this.reads = reads;
    this.leader = reads.leader;
    this.deadlineNs = deadlineNs;
    this.listener = listener;
    this.onResult = onResult;
  }

  /** Returns whether the event has to take access, and so has no use for a snapshot. */
  public boolean isDisabled() {
    return isDisabled;
  }

  /** Returns how many shards the accepted result has read. */
  public int getShardCount() {
    return shardCount;
  }

  /** Returns a silent shard for which the event waits, or -1. */
  public int findSilentShard() {
    return gatedRead == null ? -1 : gatedRead.findSilentShard();
  }

  /** Returns until when the event may go on now, which is later while a huge read is running. */
  public long computeDeadlineNs() {
    return deadlineNs
        + (gatedRead != null && gatedRead.isHugeAndRunning() ? DEADLINE_EXTENSION_NS : 0);
  }

  /** Skips the first run, and returns true, if an equal call has lately needed a gate. */
  public boolean trySkipFirstRun() {
    ReadSet recent = needsFirstRun ? null : reads.recentReads.findReadSet(createKey());
    if (recent != null) {
      reportReadSet(recent);
      awaitGate(recent, /* isShareable= */ true);
    }
    return recent != null;
  }

  /** Takes the snapshot for a first run, which reads the other shards from {@code base}. */
  public void prepareRun(PlanningView base) {
    snapshot = new ShardSnapshot(leader);
    snapshot.openSnapshot();
    run =
        new SnapshotRun(
            snapshot.createViewFactory(base),
            snapshot,
            Map.of(leader.getShard(), snapshot.takeSnapshot()),
            reads.nodeState.getActiveVersion(),
            /* mayRequestCut= */ !hasRequestedCut);
    if (leader.getLog().getSnapshots().getOpenCount() > MAX_OPEN_SNAPSHOTS) {
      snapshot.close();
    }
  }

  /** Applies {@code code} to the view of {@link #prepareRun}, on the calling worker. */
  public RunResult executeRun(Function<StateView, RunResult> code) {
    return Objects.requireNonNull(run).executeRun(code);
  }

  /** Continues after a first run that was complete, and took {@code durationNs}. */
  public void handleResult(RunResult result, long durationNs) {
    SnapshotRun finished = Objects.requireNonNull(run);
    ReadSet readSet = finished.readSet;
    boolean isValid =
        finished.hasStableReads() && !finished.hasEarlyTime(listener.createInput().timeUs());
    discardRun();
    needsFirstRun = false;
    if (readSet != null) {
      reportReadSet(readSet);
    }
    if (isValid) {
      acceptValidResult(result, 1);
    } else if (readSet != null && readSet.isLarge() && isWorthGate(readSet, durationNs)) {
      awaitGate(readSet, !finished.view.hasReadSeed());
    } else if (finished.hasExceededLimits) {
      takeAccess();
    } else {
      // A small read may be small only because the cache is stale.
      isDisabled = readSet == null || readSet.isLarge();
      onResult.accept(result);
    }
  }

  /** Returns whether a first run has been prepared, and has not been handled or discarded. */
  public boolean hasRun() {
    return run != null;
  }

  /**
   * Closes the snapshot of any first run, which was incomplete. Returns whether this reader has
   * interrupted that run, and so continues the event.
   */
  public boolean handleIncompleteRun() {
    boolean needsCut = run != null && run.needsCut;
    discardRun();
    if (needsCut) {
      leader.incrementCounter("read.unbounded_cuts");
      hasRequestedCut = true;
      needsFirstRun = false;
      awaitGate(ReadSet.ofAllContexts(leader), /* isShareable= */ true);
    }
    return needsCut;
  }

  private void reportReadSet(ReadSet readSet) {
    listener.onLocalContextsRead(
        Objects.requireNonNull(readSet.contexts().get(leader.getShard())).getCount());
  }

  private void discardRun() {
    run = null;
    closeSnapshot();
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  /** Releases everything, because the event has ended. */
  public void close() {
    closeSnapshot();
    if (gatedRead != null) {
      gatedRead.removeCaller(this);
    }
  }

  CallKey createKey() {
    return CallKey.of(listener.createInput());
  }

  void acceptValidResult(RunResult result, int readShardCount) {
    leader.incrementCounter("read.snapshot_results");
    shardCount = readShardCount;
    onResult.accept(SnapshotRun.removeFootprint(result));
  }

  /** Waits for a gate on {@code readSet}, unless that is small. */
  void awaitGate(ReadSet readSet, boolean isShareable) {
    if (isOverdue()) {
      listener.onFetchFailed(DEADLINE_REFUSAL);
    } else if (readSet.isLarge()) {
      reads.addCaller(this, readSet, isShareable);
    } else {
      takeAccess();
    }
  }

  /**
   * Continues after a void gate. One that {@code hasDelayedManyWriters} does not count, because the
   * read's access would stop them for longer, and overlapping reads would stop them for good.
   */
  void repeatGate(ReadSet readSet, boolean isShareable, boolean hasDelayedManyWriters) {
    voidGateCount = hasDelayedManyWriters ? 0 : voidGateCount + 1;
    if (voidGateCount >= MAX_VOID_GATES && readSet.mayTakeAccess()) {
      takeAccess();
    } else {
      awaitGate(readSet, isShareable);
    }
  }

  void repeatFirstRun() {
    needsFirstRun = true;
    planAgain();
  }

  /** Continues as an ordinary event. */
  void takeAccess() {
    leader.incrementCounter("read.fallbacks");
    isDisabled = true;
    planAgain();
  }

  private void planAgain() {
    if (isOverdue()) {
      listener.onFetchFailed(DEADLINE_REFUSAL);
    } else {
      listener.planEvent(onResult);
    }
  }

  /** Only the run for which the deadline was extended may finish, so nothing commits that late. */
  private boolean isOverdue() {
    return leader.getNowNs() - deadlineNs >= 0;
  }

  /** The plan of a run may still be valid, which is the better chance if no other run can end. */
  private boolean isWorthGate(ReadSet readSet, long durationNs) {
    return !readSet.mayTakeAccess() || deadlineNs - leader.getNowNs() > 2 * durationNs;
  }
}

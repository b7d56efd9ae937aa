package dev.tenure.core.read;

import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.commit.AttemptId;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ReadMessage;
import dev.tenure.core.commit.ReadMessage.SnapshotTaken;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try of a large read behind gates, for all the equal calls that have joined it before its
 * instant. It closes the gates, takes a {@link Cut}, and runs on that until a run is complete.
 * Event loop only.
 */
final class GatedRead implements Cut.Listener {
  /** The read's time follows that of its shards' writers, unless that is this far in the future. */
  private static final long MAX_TIME_ADVANCE_US = 1_000_000;

  /** An attempt can find a context that has left a silent shard, and a cut cannot. */
  private static final long MAX_SILENCE_NS = 750_000_000;

  /** A read among more writers never takes access. */
  private static final int MAX_DELAYED_WRITERS = 16;

  final CallKey key;

  private final SnapshotReads reads;
  private final LeaderTerm leader;
  private ReadSet expectedReads;
  private final SequencedSet<SnapshotReader> callers = new LinkedHashSet<>();
  private @Nullable Cut cut;

  /** Present if the cut has several shards. */
  private @Nullable FetchedState fetchedState;

  /** That of the run on a worker. */
  private @Nullable PlanningView runView;

  /** Whether the last run has asked for whole collections, which it may not need. */
  private boolean isPredicting;

  private boolean hasEnded;

  GatedRead(SnapshotReads reads, CallKey key, ReadSet expectedReads) {
    this.reads = reads;
    this.leader = reads.leader;
    this.key = key;
    this.expectedReads = expectedReads;
  }

  void addCaller(SnapshotReader caller) {
    callers.add(caller);
    caller.gatedRead = this;
  }

  void removeCaller(SnapshotReader caller) {
    callers.remove(caller);
    caller.gatedRead = null;
    if (callers.isEmpty()) {
      endRead(_ -> {});
    }
  }

  void closeGates(AttemptId id) {
    leader.incrementCounter(expectedReads.spansShards() ? "read.cuts" : "read.local_gates");
    cut = new Cut(leader, id, this);
    cut.closeGates(key.describeReader(), expectedReads);
  }

  boolean isHugeAndRunning() {
    return expectedReads.isHuge() && (runView != null || fetchedState != null);
  }

  int findSilentShard() {
    return cut == null ? -1 : cut.findSilentShard();
  }

  void handleAnswer(int shard, ReadMessage answer) {
    getCut().handleAnswer(shard, answer);
  }

  @Override
  public void onDrained() {
    reads.endDrain(this);
  }

  @Override
  public void onTaken() {
    if (expectedReads.isKnown() && !SnapshotRun.isStable(expectedReads, getCut().snapshots)) {
      repeatRead(expectedReads, /* isShareable= */ true);
      return;
    }
    long nowUs = leader.getEnvironment().clock().takeEventTimeUs();
    long latestUs = SnapshotRun.findLatestTimeUs(getCut().snapshots);
    for (SnapshotReader caller : callers) {
      caller.listener.advanceTime(latestUs - nowUs < MAX_TIME_ADVANCE_US ? latestUs : 0);
    }
    if (expectedReads.spansShards()) {
      fetchedState = new FetchedState(leader);
    }
    if (expectedReads.remoteReads().isEmpty()) {
      startRun();
    } else {
      getCut().fetchUnits(expectedReads.remoteReads());
    }
  }

  @Override
  public void onSlices(int shard, byte[] encodedSlices) {
    Refusal refusal = Objects.requireNonNull(fetchedState).addSlices(shard, encodedSlices);
    if (refusal != null) {
      endRead(caller -> caller.listener.onFetchFailed(refusal));
    } else if (isPredicting && !fetchedState.hasSpareMemory()) {
      getCut().truncateFetch();
    }
  }

  @Override
  public void onFetched() {
    startRun();
  }

  @Override
  public void onLost() {
    leader.incrementCounter("read.lost_snapshots");
    endRead(caller -> caller.awaitGate(expectedReads, /* isShareable= */ true));
  }

  @Override
  public void onShardSilent(int shard, long requestedNs) {
    long nowNs = leader.getNowNs();
    if (!expectedReads.isKnown() && expectedReads.contexts().containsKey(shard)) {
      if (nowNs - requestedNs >= MAX_SILENCE_NS) {
        // The read may not need that shard.
        endRead(caller -> caller.awaitGate(ReadSet.ofAllContexts(leader), /* isShareable= */ true));
      }
    } else if (expectedReads.mayTakeAccess()) {
      if (nowNs - requestedNs >= MAX_SILENCE_NS) {
        reads.recentReads.recordReadSet(key, null);
        endRead(SnapshotReader::takeAccess);
      }
    } else if (leader.getLinks().isUnreachable(shard, requestedNs, nowNs)) {
      Refusal refusal = leader.getLinks().createUnreachableRefusal(shard);
      endRead(caller -> caller.listener.onFetchFailed(refusal));
    }
  }

  private boolean hasDelayedManyWriters() {
    return getCut().snapshots.values().stream().mapToInt(SnapshotTaken::delayedWriterCount).sum()
        > MAX_DELAYED_WRITERS;
  }

  private Cut getCut() {
    return Objects.requireNonNull(cut);
  }

  private void startRun() {
    leader.incrementCounter("event.runs");
    leader.incrementCounter("event.worker_runs");
    FetchedState state = fetchedState;
    PlanningView base = new PlanningView(reads.nodeState, leader.getShard());
    ShardSnapshot local = getCut().local;
    isPredicting = state != null && expectedReads.isHuge() && state.hasSpareMemory();
    SnapshotRun run =
        new SnapshotRun(
            state == null
                ? local.createViewFactory(base)
                : state.createViewFactory(base, local, isPredicting),
            local,
            getCut().snapshots,
            reads.nodeState.getActiveVersion(),
            /* mayRequestCut= */ false);
    SnapshotReader.Listener planner = callers.getFirst().listener;
    if (expectedReads.isHuge()) {
      planner.allowLongRun();
    }
    EventInput input = planner.createInput();
    runView = base;
    leader
        .getEnvironment()
        .workers()
        .resubmit(
            () -> {
              if (base.isAbandoned()) {
                return RunResult.Incomplete.CACHE_MISS;
              } else if (state == null) {
                return run.executeRun(view -> planner.runEvent(input, view));
              }
              return state.executeRun(() -> run.executeRun(view -> planner.runEvent(input, view)));
            },
            result -> {
              if (!hasEnded) {
                handleResult(result, run, input);
              }
            });
  }

  private void handleResult(RunResult result, SnapshotRun run, EventInput input) {
    ReadSet readSet = run.readSet;
    boolean isShareable = !run.view.hasReadSeed();
    if (result instanceof RunResult.Incomplete) {
      handleMiss();
    } else if (readSet == null || run.hasEarlyTime(input.timeUs())) {
      reads.recentReads.recordReadSet(key, null);
      endRead(SnapshotReader::takeAccess);
    } else if (run.hasStableReads()) {
      reads.recentReads.recordReadSet(key, isShareable ? readSet : null);
      SnapshotReader first = callers.getFirst();
      endRead(caller -> {
        if (isShareable || caller.equals(first)) {
          caller.acceptValidResult(result, readSet.contexts().size());
        } else {
          caller.awaitGate(readSet, /* isShareable= */ false);
        }
      });
    } else {
      repeatRead(readSet, isShareable);
    }
  }

  private void handleMiss() {
    EncodedReads misses = fetchedState == null ? null : fetchedState.findNewMisses();
    if (misses != null && getCut().local.isReadable()) {
      if (!expectedReads.isKnown()) {
        // If this call reaches its deadline, an equal one need not repeat the runs so far.
        expectedReads = expectedReads.addReads(misses);
        reads.recentReads.recordReadSet(key, expectedReads);
      }
      leader.incrementCounter("read.repeated_runs");
      getCut().fetchUnits(misses);
    } else {
      // The run needs the node's cache, or a move was half applied.
      reads.recentReads.recordReadSet(key, null);
      endRead(SnapshotReader::repeatFirstRun);
    }
  }

  private void repeatRead(ReadSet readSet, boolean isShareable) {
    leader.incrementCounter("read.void_gates");
    reads.recentReads.recordReadSet(key, isShareable ? readSet : null);
    endRead(caller -> caller.repeatGate(readSet, isShareable, hasDelayedManyWriters()));
  }

  /** Releases everything, and then applies {@code continuation} to each caller. */
  private void endRead(Consumer<SnapshotReader> continuation) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    if (cut != null) {
      cut.close();
    }
    if (fetchedState != null) {
      fetchedState.releaseMemory();
    }
    if (runView != null) {
      runView.abandonRun();
    }
    reads.removeRead(this, cut == null ? null : cut.id);
    // A continuation may end the event of a later caller, which then leaves the set.
    for (SnapshotReader caller : List.copyOf(callers)) {
      if (callers.remove(caller)) {
        caller.gatedRead = null;
        continuation.accept(caller);
      }
    }
  }
}

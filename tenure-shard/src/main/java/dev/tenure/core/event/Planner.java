package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.environment.Workers;
import dev.tenure.core.read.SnapshotReader;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one event's code until a run completes, holding no access.
 *
 * <p>A run starts on the event loop, where a small event costs no thread switch. Rewritten code
 * counts its steps, so a long run is cut off there and repeated on a worker. A run that misses the
 * cache is repeated after the fetch. One that reads a large value is repeated in the node's {@link
 * LargeRunQueue}, with the same few steps. A {@link SnapshotReader} gives a client's first plan on
 * a worker its view, and may spare a read the validation.
 */
final class Planner implements Fetcher.Listener, SnapshotReader.Listener {
  private static final long EVENT_LOOP_STEPS = 2_000;

  /**
   * The budget on the loop of a handed-down event. On a worker it would hold its contended units
   * for two iterations of the loop, which is longer than this many steps take.
   */
  private static final long ANCHORED_LOOP_STEPS = 16_000;

  /**
   * A stale view can make correct code loop, so a run's reads are validated before it gets more.
   */
  private static final long INITIAL_WORKER_STEPS = 1L << 24;

  private static final int STEP_GROWTH_FACTOR = 64;

  /** The pause before a run that missed without anything to fetch: a commit is half applied. */
  private static final long RERUN_DELAY_NS = 2_000_000;

  /** More than a stale route or a cold cache needs, so the event reads entry after entry. */
  private static final int MAX_HOME_FETCHES = 8;

  /**
   * A follow-up is not refused for good, so it also moves to any other shard of this many fetches.
   */
  private static final int MAX_FOLLOW_UP_FETCHES = 64;

  private static final int MAX_PARTIAL_FETCHES = 8;

  private final EventCoordinator events;
  private final EventSpec spec;
  private final Event listener;
  private final UnitCache.Pins pins;
  private final WorkerTimer timer;
  private long randomSeed;
  private long timeUs;
  private long stepBudget = EVENT_LOOP_STEPS;
  private boolean readsLargeValue;
  private boolean hasQueuedForWorker;
  private @Nullable PlanningView view;
  private @Nullable Runnable continuation;

  /** Present from the first run on a worker, if the event may finish without access. */
  private @Nullable SnapshotReader reader;

  private Set<Integer> fetchedShards = Set.of();
  private @Nullable FetchedSlices fetchedSlices;
  private int homeFetchCount;
  private int homeCorrectionCount;
  private int fetchCount;
  private int partialFetchCount;
  private boolean isFinished;

  /** Creates a planner that reports a failed fetch and a remote home to {@code listener}. */
  Planner(EventCoordinator events, EventSpec spec, Event listener) {
    this.events = events;
    this.spec = spec;
    this.listener = listener;
    this.pins = events.nodeState.getCache().createPins();
    this.timer = new WorkerTimer(events.leader.getEnvironment(), spec.isLongFollowUp());
    long nowUs = events.leader.getEnvironment().clock().takeEventTimeUs();
    this.timeUs =
        spec.isFollowUp() ? Math.max(nowUs, OutboxKeys.getMinRunTimeUs(spec.payload())) : nowUs;
    this.randomSeed = events.leader.getEnvironment().random().nextLong();
  }

  /** Passes the result of the first complete run to {@code onResult}, possibly before returning. */
  @Override
  public void planEvent(Consumer<RunResult> onResult) {
    if (homeCorrectionCount > MAX_HOME_FETCHES
        && view != null
        && view.getRoutingContext() != null) {
      listener.getHandDown().onRemoteHome(view.getRoutingShard(), view.getRoutingContext());
      if (isFinished) {
        return;
      }
    }
    SnapshotReader runReader = findReader(onResult);
    if (runReader != null && runReader.trySkipFirstRun()) {
      return;
    }
    PlanningView runView = createView();
    EventInput input = createInput();
    if (input.isOnEventLoop()
        && spec.origin() == EventInput.Origin.CLIENT
        && listener.isFirstSharedRun()) {
      runView.missLargeValues();
      handleResult(events.repeatedReads.findResult(input, runView), runView, onResult);
      return;
    }
    events.runCounter.increment();
    if (input.isOnEventLoop()) {
      runView.missLargeValues();
      handleResult(runEvent(input, runView), runView, onResult);
    } else if (input.isShort()) {
      events.leader.incrementCounter("event.large_value_runs");
      events.largeRuns.submitRun(
          () -> runOnWorker(input, runView, null),
          result -> handleResult(result, runView, onResult));
    } else {
      events.leader.incrementCounter("event.worker_runs");
      timer.recordSubmission();
      if (runReader != null) {
        runReader.prepareRun(runView);
      }
      Workers workers = events.leader.getEnvironment().workers();
      Supplier<RunResult> task =
          () -> {
            timer.startRun();
            return runOnWorker(input, runView, runReader);
          };
      if (spec.isFollowUp()) {
        measureWorkerTime(runView, task);
      }
      Consumer<RunResult> callback = result -> handleResult(result, runView, onResult);
      if (spec.origin() == EventInput.Origin.SYSTEM) {
        workers.submitUrgent(task, callback);
      } else if (hasQueuedForWorker) {
        workers.resubmit(task, callback);
      } else {
        hasQueuedForWorker = true;
        workers.submit(task, callback);
      }
    }
  }

  /**
   * Passes the claim at which the event queues for exclusive admission to {@code onResult}. No
   * guard validates the path to the dominator, so its cached contexts are fetched again.
   */
  void findAdmissionClaim(Consumer<ContextClaims> onResult) {
    findAdmissionClaim(new HashSet<>(), onResult);
  }

  private void findAdmissionClaim(
      Set<ContextKey> refreshedContexts, Consumer<ContextClaims> onResult) {
    PlanningView runView = createView();
    runView.refreshLocatedContexts(refreshedContexts);
    ContextClaims claim;
    try {
      ContextKey dominator = events.runner.findDominator(createInput(), runView);
      claim =
          ExclusiveAdmission.createClaim(
              dominator == null ? 0 : runView.locateContext(dominator), dominator);
    } catch (CacheMissException _) {
      claim = null;
    }
    if (claim != null && runView.collectMisses().isEmpty()) {
      onResult.accept(claim);
    } else {
      fetchMisses(runView, () -> findAdmissionClaim(refreshedContexts, onResult));
    }
  }

  /** Allows later runs more steps, and returns false if they already have the most. */
  boolean raiseStepBudget() {
    if (stepBudget == EVENT_LOOP_STEPS
        || spec.isFollowUp()
        || stepBudget >= events.leader.getEnvironment().workers().getMaxStepBudget()) {
      return false;
    }
    stepBudget *= STEP_GROWTH_FACTOR;
    return true;
  }

  @Override
  public void onLocalContextsRead(int contextCount) {
    events.relocation.recordLargeRead(contextCount);
  }

  @Override
  public void allowLongRun() {
    if (stepBudget == INITIAL_WORKER_STEPS) {
      var _ = raiseStepBudget();
    }
  }

  long computeRank(boolean isExclusive) {
    return Demand.computeRank(isExclusive, timeUs / 1_000, randomSeed);
  }

  /** Returns the time that the last run read, or {@link Demand#NO_TIME}. */
  long getReadTimeUs() {
    return view != null && view.hasReadTime() ? timeUs : Demand.NO_TIME;
  }

  /**
   * Gives later runs a time after {@code boundUs}. The time changes for no other reason, since a
   * key that is derived from it would miss the cache in every run.
   */
  @Override
  public void advanceTime(long boundUs) {
    long nowUs = events.leader.getEnvironment().clock().takeEventTimeUs();
    timeUs = Math.max(Math.max(timeUs, nowUs), boundUs + 1);
  }

  /**
   * Gives later runs another seed, and so other incarnations for the contexts that they create.
   * Only the incarnation guards a final field, and a later leader may commit a staged plan in place
   * of a later plan whose state other nodes have cached.
   */
  void advanceSeed() {
    randomSeed++;
  }

  /**
   * Notes that {@code shard} has corrected an entry of the last plan. A run that assumes entry
   * after entry learns them as slowly as one that fetches them.
   */
  void recordCorrectedEntry(int shard) {
    if (view != null && shard == view.getRoutingShard()) {
      homeCorrectionCount++;
    }
  }

  boolean hasReachedTimeLimit() {
    return timer.hasReachedTimeLimit();
  }

  boolean isRepetitionOnTime(long deadlineNs) {
    return timer.isRepetitionOnTime(deadlineNs);
  }

  /** Returns how many shards the plan of {@code attempt}, or the run on snapshots, has touched. */
  int countShards(Attempt attempt) {
    return Math.max(attempt.getShardCount(), reader == null ? 1 : reader.getShardCount());
  }

  /** Returns the event's deadline, or a later one while it runs as a huge read. */
  long computeDeadlineNs() {
    return reader == null ? spec.deadlineNs() : reader.computeDeadlineNs();
  }

  boolean hasWorkerTask() {
    return timer.hasTask();
  }

  boolean isWaitingForWorker() {
    return timer.isWaitingForWorker();
  }

  int getRoutingShard() {
    return view == null ? -1 : view.getRoutingShard();
  }

  @Nullable ContextKey getRoutingContext() {
    return view == null ? listener.findSenderRoutingContext() : view.getRoutingContext();
  }

  void finishPlanning() {
    isFinished = true;
    pins.releaseAll();
    if (reader != null) {
      reader.close();
    }
    if (view != null && !isOnEventLoop()) {
      view.abandonRun();
    }
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public UnitCache.Pins getPins() {
    return pins;
  }

  @Override
  public void onSlice(int shard, Slice slice) {
    if (spec.canHandDown()) {
      fetchedSlices = fetchedSlices == null ? new FetchedSlices() : fetchedSlices;
      fetchedSlices.addSlice(shard, slice);
    }
  }

  boolean hasFetchedSummary(ContextKey context) {
    return fetchedSlices != null && fetchedSlices.hasSummary(context);
  }

  /** Fetches {@code reads}, although they may be cached, and then runs {@code next}. */
  void fetchUnits(Map<Integer, List<RangeRead>> reads, Runnable next) {
    continuation = next;
    view = null;
    fetchedShards = reads.keySet();
    events.fetcher.fetchUnits(reads, this);
  }

  /** Returns the encoded {@link FetchedSlices} for a hand-down to {@code shard}. */
  byte[] encodeFetchedSlices(int shard) {
    return fetchedSlices == null ? FetchedSlices.NONE : fetchedSlices.encodeSlices(shard);
  }

  @Override
  public void onFetched() {
    if (!isFinished) {
      Objects.requireNonNull(continuation).run();
    }
  }

  @Override
  public boolean acceptPartialFetch() {
    return ++partialFetchCount <= MAX_PARTIAL_FETCHES;
  }

  @Override
  public void onFetchFailed(Refusal refusal) {
    if (!isFinished) {
      listener.refuseEvent(refusal);
    }
  }

  private void measureWorkerTime(PlanningView runView, Supplier<RunResult> task) {
    events.leader.scheduleTask(
        WorkerTimer.SAMPLE_INTERVAL_NS,
        () -> {
          if (!isFinished && runView.equals(view)) {
            if (timer.addSample()) {
              runView.abandonRun();
              events.leader.getEnvironment().workers().onTaskAbandoned(task);
            }
            if (spec.isLongFollowUp() && hasReachedTimeLimit()) {
              listener.refuseEvent(EventRefusals.OVERRUN);
            } else {
              measureWorkerTime(runView, task);
            }
          }
        });
  }

  boolean isOnEventLoop() {
    return stepBudget == EVENT_LOOP_STEPS && !readsLargeValue;
  }

  @Override
  public RunResult runEvent(EventInput input, StateView runView) {
    return RunDispatch.runEvent(events, input, runView);
  }

  /** Returns the reader of the next run, or null if that run gains nothing from a snapshot. */
  private @Nullable SnapshotReader findReader(Consumer<RunResult> onResult) {
    if (stepBudget == EVENT_LOOP_STEPS
        || spec.origin() != EventInput.Origin.CLIENT
        || listener.hasRank()
        || !events.leader.isEnabled(Feature.SNAPSHOT_READS)) {
      return null;
    } else if (reader == null) {
      reader = events.snapshotReads.createReader(spec.deadlineNs(), this, onResult);
    }
    return reader.isDisabled() ? null : reader;
  }

  private RunResult runOnWorker(
      EventInput input, PlanningView runView, @Nullable SnapshotReader runReader) {
    if (runView.isAbandoned()) {
      return RunResult.Incomplete.CACHE_MISS;
    }
    RunResult result =
        runReader == null
            ? runEvent(input, runView)
            : runReader.executeRun(snapshotView -> runEvent(input, snapshotView));
    return RunDispatch.prepareResult(result, runView);
  }

  private PlanningView createView() {
    view = new PlanningView(events.nodeState, events.leader.getShard());
    return view;
  }

  @Override
  public EventInput createInput() {
    return new EventInput(
        spec.origin(),
        spec.payload(),
        timeUs,
        randomSeed,
        isOnEventLoop() && spec.handedDownFor() != null ? ANCHORED_LOOP_STEPS : stepBudget,
        /* isShort= */ stepBudget == EVENT_LOOP_STEPS,
        isOnEventLoop(),
        events.nodeState.getActiveVersion());
  }

  private void handleResult(RunResult result, PlanningView runView, Consumer<RunResult> onResult) {
    if (isFinished) {
      return;
    }
    long durationNs = timer.hasTask() ? timer.finishRun(result instanceof RunResult.Planned) : 0;
    if (runView.isAbandoned()) {
      listener.getRefusals().validateOverrun(result);
      return;
    }
    if (reader != null && result instanceof RunResult.Incomplete && reader.handleIncompleteRun()) {
      return;
    }
    if (runView.hasMissedLargeValue()) {
      readsLargeValue = true;
      planEvent(onResult);
    } else if (result == RunResult.Incomplete.CACHE_MISS) {
      fetchMisses(runView, () -> planEvent(onResult));
    } else if (result == RunResult.Incomplete.NEEDS_WORKER) {
      stepBudget =
          spec.isFollowUp()
              ? spec.followUpStepBudget()
              : Math.max(stepBudget, INITIAL_WORKER_STEPS);
      planEvent(onResult);
    } else if (reader != null && reader.hasRun()) {
      reader.handleResult(result, durationNs);
    } else {
      onResult.accept(result);
    }
  }

  /** Returns whether the planner is waiting for a fetch. */
  boolean isFetching() {
    return view == null;
  }

  /** Returns a silent shard from which the planner is fetching, or -1. */
  int findSilentShard() {
    if (isFetching()) {
      for (int shard : fetchedShards) {
        if (events.leader.getLinks().isSilent(shard)) {
          return shard;
        }
      }
    }
    return reader == null ? -1 : reader.findSilentShard();
  }

  private void fetchMisses(PlanningView runView, Runnable next) {
    continuation = next;
    view = null;
    Map<Integer, List<RangeRead>> reads = runView.collectMisses();
    fetchedShards = reads.keySet();
    int homeShard = runView.getRoutingShard();
    PlanningView.FullScan scan = runView.getFullScan();
    if (scan != null && reads.containsKey(scan.shard())) {
      listener.getHandDown().requestHandDown(scan.shard(), scan.context());
    } else if (reads.containsKey(homeShard) && ++homeFetchCount > MAX_HOME_FETCHES) {
      listener
          .getHandDown()
          .onRemoteHome(homeShard, Objects.requireNonNull(runView.getRoutingContext()));
    } else if (spec.isFollowUp() && reads.size() == 1 && ++fetchCount > MAX_FOLLOW_UP_FETCHES) {
      reads.forEach((shard, shardReads) ->
          listener.getHandDown().onRemoteHome(shard, shardReads.getFirst().context()));
    }
    if (isFinished) {
      return;
    }
    if (reads.isEmpty()) {
      events.leader.scheduleTask(RERUN_DELAY_NS, this::onFetched);
    } else {
      events.fetcher.fetchUnits(reads, this);
    }
  }
}

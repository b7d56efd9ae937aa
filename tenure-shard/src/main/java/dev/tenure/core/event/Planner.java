package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.environment.Workers;
import dev.tenure.core.hook.RunAbortedError;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.OutboxKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one event's code until a run completes, holding no access.
 *
 * <p>A run starts on the event loop, where a small event costs no thread switch. Rewritten code
 * counts its steps, so a long run is cut off there and repeated on a worker. A run that misses the
 * cache is repeated after the fetch. One that reads a large value is repeated in the node's {@link
 * LargeRunQueue}, with the same few steps.
 */
final class Planner implements Fetcher.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Planner.class);
  private static final long EVENT_LOOP_STEPS = 2_000;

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

  private static final long WORKER_SAMPLE_INTERVAL_NS = 250_000_000;

  /** A run that is in a library call for this long after its time limit yields no footprint. */
  private static final long ABORT_TIMEOUT_NS = EventSpec.MAX_TIMEOUT_NS;

  /** A run that gets less than one in this many CPU cycles, or blocks, still reaches its limit. */
  private static final int MAX_CPU_SLOWDOWN = 16;

  /** A shorter run gets enough time from the doubling of an attempt's stuck timeout. */
  private static final long MIN_LONG_RUN_NS = 200_000_000;

  /** Leaves the events that wait for a repeated run's access time to meet their deadlines. */
  private static final long MAX_REPETITION_NS = 4_500_000_000L;

  private final EventCoordinator events;
  private final EventSpec spec;
  private final Event listener;
  private final UnitCache.Pins pins;
  private long randomSeed;
  private long timeUs;
  private long stepBudget = EVENT_LOOP_STEPS;
  private boolean readsLargeValue;
  private boolean hasQueuedForWorker;
  private boolean hasWorkerTask;
  private volatile boolean isOnWorker;
  private long workerTimeNs;
  private long totalWorkerTimeNs;

  // The worker writes these before isOnWorker.
  private long workerStartNs;
  private LongSupplier cpuTimer = () -> 0;

  /** The duration of the last long run that yielded a plan, or 0. */
  private long plannedRunNs;

  private long plannedRunEndNs;
  private @Nullable PlanningView view;
  private @Nullable Runnable continuation;
  private Set<Integer> fetchedShards = Set.of();
  private int homeFetchCount;
  private int fetchCount;
  private int partialFetchCount;
  private boolean isFinished;

  /** Creates a planner that reports a failed fetch and a remote home to {@code listener}. */
  Planner(EventCoordinator events, EventSpec spec, Event listener) {
    this.events = events;
    this.spec = spec;
    this.listener = listener;
    this.pins = events.nodeState.getCache().createPins();
    long nowUs = events.leader.getEnvironment().clock().takeEventTimeUs();
    this.timeUs =
        spec.isFollowUp() ? Math.max(nowUs, OutboxKeys.getDueMs(spec.payload()) * 1_000) : nowUs;
    this.randomSeed = events.leader.getEnvironment().random().nextLong();
  }

  /** Passes the result of the first complete run to {@code onResult}, possibly before returning. */
  void planEvent(Consumer<RunResult> onResult) {
    PlanningView runView = createView();
    EventInput input = createInput();
    events.runCounter.increment();
    if (input.isOnEventLoop()) {
      runView.missLargeValues();
      handleResult(runEvent(input, runView), runView, onResult);
    } else if (input.isShort()) {
      events.leader.incrementCounter("event.large_value_runs");
      events.largeRuns.submitRun(
          () -> runOnWorker(input, runView), result -> handleResult(result, runView, onResult));
    } else {
      events.leader.incrementCounter("event.worker_runs");
      hasWorkerTask = true;
      workerTimeNs = 0;
      Workers workers = events.leader.getEnvironment().workers();
      Supplier<RunResult> task =
          () -> {
            workerStartNs = events.leader.getNowNs();
            if (spec.isLongFollowUp()) {
              cpuTimer = workers.startCpuTimer();
            }
            isOnWorker = true;
            return runOnWorker(input, runView);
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
  void advanceTime(long boundUs) {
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
   * Returns whether the runs of a follow-up's short try have together taken half its timeout, so
   * that it needs a long try. A run of a long try must have reached the time limit and then failed
   * to abort, since its reads are validated otherwise.
   */
  boolean hasReachedTimeLimit() {
    return spec.isLongFollowUp()
        ? isOnWorker && getChargedTimeNs() >= EventSpec.MAX_TIMEOUT_NS + ABORT_TIMEOUT_NS
        : totalWorkerTimeNs >= EventSpec.MAX_TIMEOUT_NS / 2;
  }

  /**
   * Returns whether a worker repeats a long run that has time to finish, for less than twice its
   * last duration. It would starve if it gave up its access meanwhile.
   */
  boolean isRepetitionOnTime(long deadlineNs) {
    long availableNs = Math.min(deadlineNs - plannedRunEndNs, MAX_REPETITION_NS);
    return hasWorkerTask
        && plannedRunNs > 0
        && plannedRunNs < availableNs
        && events.leader.getNowNs() - plannedRunEndNs < Math.min(2 * plannedRunNs, availableNs);
  }

  boolean hasWorkerTask() {
    return hasWorkerTask;
  }

  boolean isWaitingForWorker() {
    return hasWorkerTask && !isOnWorker;
  }

  int getRoutingShard() {
    return view == null ? -1 : view.getRoutingShard();
  }

  @Nullable ContextKey getRoutingContext() {
    return view == null ? null : view.getRoutingContext();
  }

  void finishPlanning() {
    isFinished = true;
    pins.releaseAll();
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

  /** Sums scheduled intervals, so a pause of this process or a wait for a worker adds none. */
  private void measureWorkerTime(PlanningView runView, Supplier<RunResult> task) {
    events.leader.scheduleTask(
        WORKER_SAMPLE_INTERVAL_NS,
        () -> {
          if (!isFinished && runView.equals(view)) {
            long sampleNs = isOnWorker ? WORKER_SAMPLE_INTERVAL_NS : 0;
            workerTimeNs += sampleNs;
            totalWorkerTimeNs += sampleNs;
            if (isOnWorker
                && spec.isLongFollowUp()
                && getChargedTimeNs() >= EventSpec.MAX_TIMEOUT_NS) {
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

  /** A long follow-up is not charged for the CPU time that other threads take from it. */
  private long getChargedTimeNs() {
    return spec.isLongFollowUp()
        ? Math.clamp(cpuTimer.getAsLong(), workerTimeNs / MAX_CPU_SLOWDOWN, workerTimeNs)
        : workerTimeNs;
  }

  private boolean isOnEventLoop() {
    return stepBudget == EVENT_LOOP_STEPS && !readsLargeValue;
  }

  /**
   * A follow-up is in the log, so an exception that stopped this node would stop each next leader.
   */
  private RunResult runEvent(EventInput input, PlanningView runView) {
    try {
      return DirectoryScan.isScan(input)
          ? DirectoryScan.runScan(events.leader, input, runView.getShardCount())
          : events.runner.runEvent(input, runView);
    } catch (RuntimeException | RunAbortedError | StackOverflowError e) {
      LOG.error("The runtime failed while shard {} planned an event", events.leader.getShard(), e);
      return new RunResult.LimitExceeded(
          new Footprint(new ArrayList<>()),
          RefusalCause.INTERNAL_ERROR.createRefusal("internal error: " + e));
    }
  }

  private RunResult runOnWorker(EventInput input, PlanningView runView) {
    return runView.isAbandoned()
        ? RunResult.Incomplete.CACHE_MISS
        : prepareResult(runEvent(input, runView), runView);
  }

  /** Spares the event loop the sorting of a large plan, and the grouping of many misses. */
  private static RunResult prepareResult(RunResult result, PlanningView runView) {
    if (result == RunResult.Incomplete.CACHE_MISS) {
      var _ = runView.collectMisses();
    }
    if (!(result instanceof RunResult.Planned planned)) {
      return result;
    }
    List<ContextClaims> contexts = new ArrayList<>(planned.footprint().contexts());
    contexts.sort(OwnershipOrder.CLAIM_ORDER);
    return new RunResult.Planned(
        new Footprint(contexts), planned.isRejected(), planned.result(), planned.report());
  }

  private PlanningView createView() {
    view = new PlanningView(events.nodeState, events.leader.getShard());
    return view;
  }

  private EventInput createInput() {
    return new EventInput(
        spec.origin(),
        spec.payload(),
        timeUs,
        randomSeed,
        stepBudget,
        /* isShort= */ stepBudget == EVENT_LOOP_STEPS,
        isOnEventLoop());
  }

  private void handleResult(RunResult result, PlanningView runView, Consumer<RunResult> onResult) {
    if (isFinished) {
      return;
    }
    if (hasWorkerTask && result instanceof RunResult.Planned) {
      plannedRunEndNs = events.leader.getNowNs();
      long durationNs = plannedRunEndNs - workerStartNs;
      plannedRunNs = durationNs < MIN_LONG_RUN_NS ? 0 : durationNs;
    }
    hasWorkerTask = false;
    isOnWorker = false;
    if (runView.isAbandoned()) {
      listener.validateOverrun(result);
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
    return -1;
  }

  private void fetchMisses(PlanningView runView, Runnable next) {
    continuation = next;
    view = null;
    Map<Integer, List<RangeRead>> reads = runView.collectMisses();
    fetchedShards = reads.keySet();
    int homeShard = runView.getRoutingShard();
    PlanningView.FullScan scan = runView.getFullScan();
    if (scan != null && reads.containsKey(scan.shard())) {
      listener.requestHandDown(scan.shard(), scan.context());
    } else if (reads.containsKey(homeShard) && ++homeFetchCount > MAX_HOME_FETCHES) {
      listener.onRemoteHome(homeShard, Objects.requireNonNull(runView.getRoutingContext()));
    } else if (spec.isFollowUp() && reads.size() == 1 && ++fetchCount > MAX_FOLLOW_UP_FETCHES) {
      reads.forEach(
          (shard, shardReads) -> listener.onRemoteHome(shard, shardReads.getFirst().context()));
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

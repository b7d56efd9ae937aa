package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Fetcher;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one event's code until a run completes, holding no access.
 *
 * <p>A run starts on the event loop, where a small event costs no thread switch. Rewritten code
 * counts its steps, so a long run is cut off there and repeated on a worker. A run that misses the
 * cache is repeated after the fetch.
 */
final class Planner implements Fetcher.Listener {
  private static final long EVENT_LOOP_STEPS = 2_000;

  /**
   * A stale view can make correct code loop, so a run's reads are validated before it gets more.
   */
  private static final long INITIAL_WORKER_STEPS = 1L << 24;

  private static final int STEP_GROWTH_FACTOR = 64;

  /** The pause before a run that missed without anything to fetch: a commit is half applied. */
  private static final long RERUN_DELAY_NS = 2_000_000;

  private final EventCoordinator events;
  private final EventSpec spec;
  private final Consumer<String> onFailure;
  private final UnitCache.Pins pins;
  private final long timeMs;
  private final long randomSeed;
  private long stepBudget = EVENT_LOOP_STEPS;
  private @Nullable PlanningView view;
  private @Nullable Runnable continuation;
  private Set<Integer> fetchedShards = Set.of();
  private boolean isFinished;

  Planner(EventCoordinator events, EventSpec spec, Consumer<String> onFailure) {
    this.events = events;
    this.spec = spec;
    this.onFailure = onFailure;
    this.pins = events.nodeState.getCache().createPins();
    this.timeMs = events.leader.getEnvironment().scheduler().getWallClockMs();
    this.randomSeed = events.leader.getEnvironment().random().nextLong();
  }

  /** Passes the result of the first complete run to {@code onResult}, possibly before returning. */
  void planEvent(Consumer<RunResult> onResult) {
    PlanningView runView = createView();
    EventInput input = createInput();
    events.runCounter.increment();
    if (input.isOnEventLoop()) {
      handleResult(events.runner.runEvent(input, runView), runView, onResult);
    } else {
      events.leader.incrementCounter("event.worker_runs");
      events
          .leader
          .getEnvironment()
          .workers()
          .submit(
              () ->
                  runView.isAbandoned()
                      ? RunResult.Incomplete.CACHE_MISS
                      : events.runner.runEvent(input, runView),
              result -> handleResult(result, runView, onResult));
    }
  }

  /** Passes the claim at which the event queues for exclusive admission to {@code onResult}. */
  void findAdmissionClaim(Consumer<ContextClaims> onResult) {
    PlanningView runView = createView();
    ContextClaims claim;
    try {
      ContextKey dominator = events.runner.findDominator(createInput(), runView);
      claim =
          ExclusiveAdmission.createClaim(
              dominator == null ? 0 : runView.locateContext(dominator), dominator);
    } catch (CacheMissException _) {
      fetchMisses(runView, () -> findAdmissionClaim(onResult));
      return;
    }
    onResult.accept(claim);
  }

  /** Allows later runs more steps, and returns false if they already have the most. */
  boolean raiseStepBudget() {
    if (stepBudget == EVENT_LOOP_STEPS
        || stepBudget >= events.leader.getEnvironment().workers().getMaxStepBudget()) {
      return false;
    }
    stepBudget *= STEP_GROWTH_FACTOR;
    return true;
  }

  long computeRank(boolean isExclusive) {
    return Demand.computeRank(isExclusive, timeMs, randomSeed);
  }

  int getRoutingShard() {
    return view == null ? -1 : view.getRoutingShard();
  }

  void finishPlanning() {
    isFinished = true;
    pins.releaseAll();
    if (view != null && stepBudget != EVENT_LOOP_STEPS) {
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
  public void onFetchFailed(String reason) {
    onFailure.accept(reason);
  }

  private PlanningView createView() {
    view = new PlanningView(events.nodeState, events.leader.getShard());
    return view;
  }

  private EventInput createInput() {
    return new EventInput(
        spec.origin(),
        spec.payload(),
        timeMs,
        randomSeed,
        stepBudget,
        stepBudget == EVENT_LOOP_STEPS);
  }

  private void handleResult(RunResult result, PlanningView runView, Consumer<RunResult> onResult) {
    if (isFinished) {
      return;
    }
    if (result == RunResult.Incomplete.CACHE_MISS) {
      fetchMisses(runView, () -> planEvent(onResult));
    } else if (result == RunResult.Incomplete.NEEDS_WORKER) {
      stepBudget = Math.max(stepBudget, INITIAL_WORKER_STEPS);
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
    if (reads.isEmpty()) {
      events.leader.scheduleTask(RERUN_DELAY_NS, this::onFetched);
    } else {
      events.fetcher.fetchUnits(reads, this);
    }
  }
}

package dev.tenure.core.event;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.hook.RunAbortedError;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes a single run for a {@link Planner}, on the event loop or on a worker. */
final class RunDispatch {
  private static final Logger LOG = LoggerFactory.getLogger(RunDispatch.class);

  private RunDispatch() {}

  /**
   * A follow-up is in the log, so an exception that stopped this node would stop each next leader.
   */
  static RunResult runEvent(EventCoordinator events, EventInput input, StateView runView) {
    try {
      if (DryRun.isDryRun(input)) {
        return DryRun.runEvent(events.runner, input, runView);
      }
      return DirectoryScan.isScan(input)
          ? DirectoryScan.runScan(events, input, runView.getShardLayout().hashShardCount())
          : events.runner.runEvent(input, runView);
    } catch (RuntimeException | RunAbortedError | StackOverflowError e) {
      LOG.error("The runtime failed while shard {} planned an event", events.leader.getShard(), e);
      return new RunResult.LimitExceeded(
          new Footprint(new ArrayList<>()),
          RefusalCause.INTERNAL_ERROR.createRefusal("internal error: " + e));
    }
  }

  /** Spares the event loop the sorting of a large plan, and the grouping of many misses. */
  static RunResult prepareResult(RunResult result, PlanningView runView) {
    if (result == RunResult.Incomplete.CACHE_MISS) {
      var _ = runView.collectMisses();
    }
    if (!(result instanceof RunResult.Planned planned)) {
      return result;
    }
    List<ContextClaims> contexts = new ArrayList<>(planned.footprint().contexts());
    contexts.sort(OwnershipOrder.CLAIM_ORDER);
    return planned.withFootprint(new Footprint(contexts));
  }
}

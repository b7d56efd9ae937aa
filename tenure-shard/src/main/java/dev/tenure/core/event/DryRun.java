package dev.tenure.core.event;

import dev.tenure.core.commit.Plan;
import dev.tenure.core.event.Explanation.ContextUse;
import dev.tenure.core.event.Explanation.Verdict;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.read.SnapshotReads;
import dev.tenure.core.request.Caller;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.ExceptionCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system event that runs a client's call, discards its writes and log lines, and returns an
 * {@link Explanation}. Its plan has only the call's guards, so it validates the run like a read. A
 * large plan is not validated, because that would delay writers.
 */
public final class DryRun {
  private static final int MAX_LISTED_CONTEXTS = 100;
  private static final byte[] PAYLOAD_PREFIX =
      Invocation.ofSystemEvent(SystemContexts.OUTCOMES, SystemEvents.DRY_RUN, new byte[0]).encode();

  private DryRun() {}

  public static byte[] encodePayload(Invocation call) {
    if (call.kind() == Invocation.Kind.SYSTEM_EVENT) {
      throw new IllegalArgumentException("expected a call or a creation, got a system event");
    }
    return UnitKeys.concatenate(
        PAYLOAD_PREFIX, CallerStamp.stampPayload(call.encode(), Caller.ADMIN.toString()));
  }

  static boolean isDryRun(EventInput input) {
    return input.origin() == EventInput.Origin.SYSTEM
        && UnitKeys.hasPrefix(input.payload(), PAYLOAD_PREFIX);
  }

  /** Runs the call of {@code input} with {@code runner}. Thread-safe. */
  static RunResult runEvent(EventRunner runner, EventInput input, StateView view) {
    EventInput call =
        new EventInput(
            EventInput.Origin.CLIENT,
            Invocation.decode(input.payload()).arguments(),
            input.timeUs(),
            input.randomSeed(),
            input.stepBudget(),
            input.isShort(),
            input.isOnEventLoop(),
            input.activeVersion());
    try {
      return explainResult(runner, call, view, runner.runEvent(call, view));
    } catch (CacheMissException _) {
      return RunResult.Incomplete.CACHE_MISS;
    }
  }

  private static RunResult explainResult(
      EventRunner runner, EventInput call, StateView view, RunResult result) {
    return switch (result) {
      case RunResult.Incomplete _ -> result;
      case RunResult.LimitExceeded exceeded ->
          explainRun(
              runner,
              call,
              view,
              exceeded.footprint(),
              Verdict.REFUSED,
              exceeded.refusal().reason());
      case RunResult.Planned planned when planned.isRejected() ->
          explainRun(
              runner,
              call,
              view,
              planned.footprint(),
              Verdict.REJECTED,
              describeException(planned));
      case RunResult.Planned planned ->
          explainRun(runner, call, view, planned.footprint(), Verdict.COMMITTED, "");
    };
  }

  /**
   * Returns the context to whose shard {@code events} would now hand the call of {@code
   * explanation}, or null. Event loop only.
   */
  public static @Nullable ContextKey findAnchor(EventCoordinator events, Explanation explanation) {
    List<ContextClaims> contexts =
        explanation.contexts().stream().map(ContextUse::createClaims).toList();
    ContextClaims anchor =
        events.contendedUnits.findContendedContext(
            Plan.of(new ArrayList<>(contexts)), events.leader);
    return anchor == null ? null : anchor.context();
  }

  private static RunResult explainRun(
      EventRunner runner,
      EventInput call,
      StateView view,
      Footprint footprint,
      Verdict verdict,
      String reason) {
    ContextKey routingContext = Invocation.decode(call.payload()).findRoutingContext();
    boolean readsSnapshot =
        !call.isShort()
            && SnapshotReads.needsNoAccess(
                footprint, view.getCoordinatorShard(), call.activeVersion());
    Plan plan = Plan.of(new ArrayList<>(footprint.contexts()));
    Explanation explanation =
        new Explanation(
            verdict,
            reason,
            routingContext,
            view.locateContext(routingContext),
            runner.findDominator(call, view),
            plan.isLarge(),
            readsSnapshot,
            plan.contexts().size(),
            plan.contexts().stream().limit(MAX_LISTED_CONTEXTS).map(ContextUse::of).toList());
    List<ContextClaims> guards =
        plan.isLarge()
            ? List.of()
            : RefusalGuards.createPlan(plan.contexts(), plan.timeUs()).contexts();
    return new RunResult.Planned(
        new Footprint(new ArrayList<>(guards)), /* isRejected= */ false, explanation.encode());
  }

  private static String describeException(RunResult.Planned rejection) {
    ExceptionCodec.Summary exception = ExceptionCodec.readSummary(rejection.result());
    return exception.classNames().getFirst()
        + (exception.message() == null ? "" : ": " + exception.message());
  }
}

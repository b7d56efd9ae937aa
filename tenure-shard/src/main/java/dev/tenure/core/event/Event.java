package dev.tenure.core.event;

import dev.tenure.RefusalCode;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Wait;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptListener;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event at its coordinator: plans, prepares, and plans again while the plan is stale, keeping
 * the access that it has. Only the last, validated run counts. {@link EventState} has the states
 * and their transitions. Event loop only.
 *
 * <p>An {@link Attempt} can call its listener before it returns, so the state changes before each
 * call of the attempt.
 */
final class Event implements AttemptListener, RunningEvent {

  /** Plans that follow each other on the loop nest on the stack, so every so many are deferred. */
  private static final int MAX_NESTED_PLANS = 8;

  private static final long SILENCE_CHECK_INTERVAL_NS = 20_000_000;

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Consumer<EventEnd> onEnd;
  private final EventTimeline timeline;
  private final EventProposals proposals;
  private final EventAttempts attempts;
  private final PlanRefusals refusals;
  private final EventHandDown handDown;
  private final @Nullable HandedState handedState;
  private EventState state = EventState.CREATED;
  private Planner planner;
  private @Nullable ExclusiveAdmission admission;

  /** Present in {@link EventState#DEFERRED}. */
  private @Nullable PrepareDeferral deferral;

  /** The node's count of placement changes when the plan was deferred. */
  private long plannedChangeCount;

  private boolean isOverrunConfirmed;

  /** Whether the log may hold a staged plan of this event, which a later leader would commit. */
  private boolean mayBeStaged;

  Event(
      EventCoordinator events,
      EventSpec spec,
      EventTrace trace,
      long arrivalNs,
      @Nullable Attempt adopted,
      @Nullable HandedState handedState,
      Consumer<EventEnd> onEnd) {
    this.events = events;
    this.leader = events.leader;
    this.spec = spec;
    this.timeline = new EventTimeline(leader.getEnvironment().scheduler(), trace, arrivalNs);
    this.onEnd = onEnd;
    this.handedState = handedState;
    this.planner = new Planner(events, spec, this);
    this.proposals = new EventProposals(events, spec, this);
    this.attempts = new EventAttempts(events, spec, this, adopted);
    this.refusals = new PlanRefusals(leader, this, proposals, attempts);
    this.handDown = new EventHandDown(events, this, proposals, attempts);
  }

  EventSpec getSpec() {
    return spec;
  }

  Planner getPlanner() {
    return planner;
  }

  @Nullable ContextKey findSenderRoutingContext() {
    return handedState == null ? null : handedState.getRoutingContext();
  }

  EventHandDown getHandDown() {
    return handDown;
  }

  PlanRefusals getRefusals() {
    return refusals;
  }

  int countShards() {
    return attempts.hasStarted() ? planner.countShards(attempts.getCurrent()) : 1;
  }

  boolean hasEnded() {
    return state.isFinal();
  }

  void start() {
    if (leader.getNowNs() - attempts.getDeadlineNs() >= 0) {
      refuseEvent(EventRefusals.LATE_START);
    } else if (attempts.isExclusive() && admission == null && spec.queuesAtDominator()) {
      leader.incrementCounter("event.exclusive_admissions");
      enterState(EventState.ADMITTING);
      admission =
          new ExclusiveAdmission(
              events.coordinator, attempts.getDeadlineNs(), this, this::planEvent);
      planner.findAdmissionClaim(admission::awaitTurn);
      skipTurnIfSilent(admission);
    } else {
      planEvent();
    }
  }

  @Override
  public @Nullable Stall findStall() {
    if (hasEnded() || !attempts.hasStarted()) {
      return null;
    }
    int silentShard =
        deferral != null && leader.getLinks().isSilent(deferral.getShard())
            ? deferral.getShard()
            : planner.findSilentShard();
    return silentShard >= 0 ? Stall.ofSilentShard(silentShard) : attempts.getCurrent().findStall();
  }

  @Override
  public @Nullable ContextKey findAwaitedContext() {
    return hasEnded() || !attempts.hasStarted() ? null : attempts.getCurrent().findAwaitedContext();
  }

  @Override
  public boolean awaitsOnlyConfirmation() {
    return state == EventState.CONFIRMING
        && proposals.getCurrent().getResultBytes() <= TermMemory.SMALL_RESULT_BYTES;
  }

  @Override
  public boolean isDecided() {
    return state == EventState.COMMITTING;
  }

  @Override
  public int findDeferringShard() {
    return state == EventState.DEFERRED && deferral != null ? deferral.getShard() : -1;
  }

  @Override
  public void setResumeCondition(BooleanSupplier tryResume) {
    Objects.requireNonNull(deferral).setResumeCondition(tryResume);
  }

  /** Returns whether the next run is the first, which may become one of the {@link LocalReads}. */
  boolean isFirstSharedRun() {
    return !attempts.hasStarted();
  }

  boolean hasRank() {
    return attempts.hasRank();
  }

  @Override
  public boolean hasOverrun() {
    return proposals.isAtStepLimit() || isOverrunConfirmed || planner.hasReachedTimeLimit();
  }

  @Override
  public void refuseEvent(Refusal refusal) {
    endEvent(new EventEnd.Completed(EventOutcome.createRefusal(refusal), false, -1));
  }

  @Override
  public void onPrepared() {
    Plan plan = proposals.getPlan();
    Refusal refusal = proposals.getCurrent().findRefusal();
    if (refusal == null) {
      events.relocation.recordPlan(plan.contexts());
      events.shares.recordPlan(plan.contexts(), spec.origin() == EventInput.Origin.SYSTEM);
      if (plan.hasEffect()) {
        commitEvent(plan);
      } else {
        confirmPlan(this::endConfirmedEvent);
      }
    } else if (proposals.isAtStepLimit() && planner.raiseStepBudget()) {
      restartEvent();
    } else {
      // A deposed leader validates guards against stale state.
      confirmPlan(() -> {
        isOverrunConfirmed = proposals.isOverrun();
        refuseEvent(refusal);
      });
    }
  }

  @Override
  public void onCorrections(int shard, List<Correction> received) {
    proposals.addCorrections(shard, received);
  }

  @Override
  public void onStale() {
    attempts.recordStalePlan();
    Refusal shardRefusal = proposals.takeShardRefusal();
    if (proposals.isSuperseded()) {
      endEvent(EventEnd.Aborted.SUPERSEDED);
    } else if (proposals.isOverrun()) {
      refuseEvent(EventRefusals.STALE_OVERRUN);
    } else if (shardRefusal != null) {
      refusals.refusePlan(shardRefusal);
    } else if (attempts.tryEscalate(proposals.getPlan())) {
      restartEvent();
    } else if (attempts.getStalePlanCount() % MAX_NESTED_PLANS == 0) {
      scheduleStep(this::planEvent);
    } else {
      planEvent();
    }
  }

  @Override
  public void onYield() {
    attempts.recordYield();
    if (attempts.tryEscalate(proposals.getPlan())) {
      restartEvent();
    }
  }

  @Override
  public void onWaiting(Wait wait) {
    timeline.enterPhase(Phase.WAITING);
    if (events.anchors.recordRemoteWait(
        spec, proposals.getPlan(), planner, wait, handDown.canHandDown())) {
      handDown.handDownEvent(wait.position().shard(), wait.position().context());
    }
  }

  @Override
  public void onWaitingLocally(Wait wait) {
    timeline.enterPhase(Phase.WAITING);
    events.anchors.recordLocalWait(wait);
  }

  @Override
  public void onLeaderMissing(int shard) {
    if (attempts.tryReroute(shard, proposals.getPlan())) {
      restartEvent();
    }
  }

  @Override
  public boolean isPlanningInline() {
    return planner.isOnEventLoop();
  }

  @Override
  public boolean isPlanningOnTime() {
    return planner.isRepetitionOnTime(attempts.getDeadlineNs());
  }

  @Override
  public void onFailed(Attempt.Failure failure, Refusal refusal) {
    switch (failure) {
      case REFUSED -> {
        if (refusal.getCode() == RefusalCode.TOO_LARGE) {
          refusals.handleOversizedPart(refusal);
        } else if (!hasEnded() && attempts.tryRenewDeadline()) {
          endTurn();
          attempts.replaceAttempt();
        } else {
          refuseEvent(refusals.explainRefusal(refusal, deferral));
        }
      }
      case ACCESS_LOST -> restartEvent();
      case LEADERSHIP_LOST -> endEvent(EventEnd.Aborted.LEADERSHIP_LOST);
    }
  }

  /** Hands the event down, defers it or prepares its plan. */
  void submitPlan() {
    Plan plan = proposals.getPlan();
    ContextClaims anchor = events.anchors.findAnchor(spec, plan, handDown.canHandDown());
    if (anchor != null && anchor.shard() != leader.getShard()) {
      if (state != EventState.PLANNING
          || !handDown.tryRefreshCopies(anchor, () -> planner.planEvent(this::proposeRun))) {
        handDown.handDownEvent(anchor.shard(), anchor.context());
      }
      return;
    }
    proposals.recordReads();
    attempts.rankIfLarge(plan);
    // An attempt that may hold access must not make others wait for a window too.
    boolean mayHoldAccess =
        attempts.getStalePlanCount() > 0 || attempts.getCurrent().getId().isCarried();
    // A move or a split is what ends an overload.
    boolean isUrgent = mayHoldAccess || spec.origin() == EventInput.Origin.SYSTEM;
    deferral = isUrgent ? null : PrepareDeferral.createIfNeeded(leader, this, plan);
    if (deferral != null) {
      enterState(EventState.DEFERRED);
      plannedChangeCount = events.nodeState.getPlacementChangeCount();
      deferral.awaitRoom();
    } else {
      enterState(EventState.PREPARING);
      attempts.getCurrent().preparePlan(plan, proposals.canStage() ? this::stageOutcome : null);
      events.anchors.recordPrepare(spec, plan, planner, attempts.getCurrent());
    }
  }

  /** An overloaded shard is spared a plan that a move or a split has probably made stale. */
  void resumeDeferredPlan() {
    if (plannedChangeCount == events.nodeState.getPlacementChangeCount()) {
      proposals.substituteNewCopies();
      submitPlan();
    } else {
      deferral = null;
      planEvent();
    }
  }

  /** Prepares the current plan, which has only the reads that have led to a refusal. */
  void validateRefusal() {
    enterState(EventState.PREPARING);
    attempts.getCurrent().preparePlan(proposals.getPlan());
  }

  private void enterState(EventState next) {
    state.requireTransition(next, leader.getShard());
    state = next;
    Phase phase = next.getPhase();
    if (phase != null) {
      timeline.enterPhase(phase);
    }
  }

  /**
   * Only progress depends on the turn, so the event does without it if a shard on the way is
   * silent.
   */
  private void skipTurnIfSilent(ExclusiveAdmission turn) {
    if (state != EventState.ADMITTING) {
      return;
    }
    if (planner.findSilentShard() >= 0 || turn.isShardSilent()) {
      leader.incrementCounter("event.skipped_admissions");
      turn.endTurn();
      planner.finishPlanning();
      planner = new Planner(events, spec, this);
      planEvent();
    } else {
      leader.scheduleTask(SILENCE_CHECK_INTERVAL_NS, () -> skipTurnIfSilent(turn));
    }
  }

  private void restartEvent() {
    if (proposals.isOverrun()) {
      // Another plan would be taken for that of the aborted run.
      refuseEvent(EventRefusals.UNVALIDATED_OVERRUN);
    } else {
      attempts.replaceAttempt();
      start();
    }
  }

  private void planEvent() {
    if (hasEnded()) {
      return;
    }
    enterState(EventState.PLANNING);
    RunResult handedRun = handedState == null ? null : handedState.takeRun();
    if (handedRun != null) {
      proposeRun(handedRun);
      return;
    }
    Plan provisional = handedState == null ? null : handedState.takeProvisionalPlan();
    if (provisional != null && attempts.hasCarriedGrant()) {
      leader.incrementCounter("event.provisional_plans");
      proposals.proposeProvisionalPlan(provisional);
      enterState(EventState.PREPARING);
      attempts.getCurrent().prepareProvisionalPlan(provisional);
      return;
    } else if (proposals.isProvisional()) {
      // Other events have written the anchor's units meanwhile, with later times.
      planner.advanceTime(0);
    }
    planner.planEvent(this::proposeRun);
    if (state == EventState.PLANNING) {
      attempts.startFirstAttempt();
      if (planner.isFetching()) {
        attempts.getCurrent().releaseOwnUnits();
      }
    }
  }

  private void proposeRun(RunResult result) {
    if (result instanceof RunResult.Planned run && !run.footprint().hasGuards()) {
      confirmLocalRead(run);
      return;
    }
    attempts.startFirstAttempt();
    Refusal refusal = proposals.proposeRun(result, /* mayUseCopies= */ !attempts.isExclusive());
    if (refusal != null) {
      refusals.refusePlan(refusal);
    } else if (proposals.getPlan().isSliced()) {
      scheduleStep(this::submitPlan);
    } else {
      submitPlan();
    }
  }

  private void confirmLocalRead(RunResult.Planned run) {
    Refusal refusal = proposals.proposeLocalRead(run);
    if (refusal != null) {
      refuseEvent(refusal);
    } else {
      enterState(EventState.CONFIRMING);
      // By the confirmation, the planner and the proposal have left the processor's cache.
      events.localReads.addRead(this, createConfirmedEnd());
    }
  }

  /** Runs {@code step} in a later task, unless the event has ended. */
  private void scheduleStep(Runnable step) {
    leader.scheduleTask(
        1,
        () -> {
          if (!hasEnded()) {
            step.run();
          }
        });
  }

  private byte[] stageOutcome() {
    mayBeStaged = true;
    planner.advanceSeed();
    return proposals.getEncodedOutcome();
  }

  private void confirmPlan(Runnable onConfirmed) {
    enterState(EventState.CONFIRMING);
    attempts.getCurrent().confirmPlan(onConfirmed);
  }

  private void commitEvent(Plan plan) {
    // From here on nothing may refuse the event, so everything that has a deadline ends first.
    enterState(EventState.COMMITTING);
    releaseResources();
    if (spec.handedDownFor() != null) {
      events.contention.recordAssignments(spec.handedDownFor(), plan);
    }
    attempts
        .getCurrent()
        .commitPlan(
            proposals.getEncodedOutcome(),
            () -> {
              proposals.releaseMemory();
              reportEnd(
                  new EventEnd.Completed(proposals.getOutcome(), true, planner.getRoutingShard()));
            });
    proposals.cacheEffects();
  }

  void endEvent(EventEnd end) {
    if (hasEnded()) {
      return;
    }
    enterState(EventState.ENDED);
    releaseResources();
    proposals.releaseMemory();
    attempts.abortAttempt();
    if (!mayBeStaged) {
      reportEnd(end);
    } else if (end != EventEnd.Aborted.LEADERSHIP_LOST) {
      leader.getLog().runAfterCommit(() -> reportEnd(end));
    }
  }

  private void reportEnd(EventEnd end) {
    events.diagnostics.reportEnd(spec, timeline, proposals.getReport(), end);
    onEnd.accept(end);
  }

  private void endConfirmedEvent() {
    // The confirmation has waited for every earlier write, and so for the withdrawal of any stage.
    mayBeStaged = false;
    endEvent(createConfirmedEnd());
  }

  private EventEnd createConfirmedEnd() {
    return new EventEnd.Completed(proposals.getOutcome(), false, planner.getRoutingShard());
  }

  private void releaseResources() {
    planner.finishPlanning();
    endTurn();
  }

  private void endTurn() {
    if (admission != null) {
      admission.endTurn();
    }
  }
}

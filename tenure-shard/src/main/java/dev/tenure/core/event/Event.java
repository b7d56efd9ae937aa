package dev.tenure.core.event;

import dev.tenure.RefusalCode;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import java.util.List;
import java.util.Objects;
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
final class Event implements Attempt.Listener, RunningEvent {
  /** An event that writes moves to exclusive admission after this many stale plans and yields. */
  private static final int MAX_SHARED_RETRIES = 16;

  /** A long follow-up with this many stale plans lacks access, not time, and frees its slot. */
  private static final int MAX_STALE_PLANS_FOR_RENEWAL = 4;

  /** Plans that follow each other on the loop nest on the stack, so every so many are deferred. */
  private static final int MAX_NESTED_PLANS = 8;

  /** A move to a shard without a leader also has a context whose home is elsewhere. */
  private static final int MAX_REROUTES = 4;

  private static final long SILENCE_CHECK_INTERVAL_NS = 20_000_000;

  /** How the event queues for access. It only ever rises. */
  private enum Priority {
    SHARED,
    LARGE,
    EXCLUSIVE
  }

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Consumer<EventEnd> onEnd;
  private final EventTimeline timeline;
  private final EventMemory memory;
  private final long startedNs;
  private EventState state = EventState.CREATED;
  private Priority priority;
  private long deadlineNs;
  private Planner planner;
  private Attempt attempt;
  private @Nullable ExclusiveAdmission admission;
  private @Nullable PlanCorrections corrections;
  private @Nullable Proposal proposal;

  /** Present in {@link EventState#DEFERRED}. */
  private @Nullable PrepareDeferral deferral;

  private int stalePlanCount;
  private int yieldCount;
  private int rerouteCount;
  private boolean isOverrunConfirmed;

  /** False if {@link StandingAccess} has found no remote part that only reads and has no copies. */
  private boolean hasUncopiedPart;

  /** Whether the log may hold a staged plan of this event, which a later leader would commit. */
  private boolean mayBeStaged;

  Event(
      EventCoordinator events,
      EventSpec spec,
      EventTrace trace,
      long arrivalNs,
      @Nullable Attempt adopted,
      Consumer<EventEnd> onEnd) {
    this.events = events;
    this.leader = events.leader;
    this.spec = spec;
    this.timeline = new EventTimeline(leader.getEnvironment().scheduler(), trace, arrivalNs);
    this.memory = new EventMemory(leader);
    this.startedNs = leader.getNowNs();
    this.deadlineNs = spec.deadlineNs();
    this.onEnd = onEnd;
    this.planner = new Planner(events, spec, this);
    this.priority =
        spec.isExclusive() || !leader.isEnabled(Feature.SHARED_ADMISSION)
            ? Priority.EXCLUSIVE
            : Priority.SHARED;
    this.attempt = adopted == null ? startAttempt() : continueAttempt(adopted);
  }

  EventSpec getSpec() {
    return spec;
  }

  boolean hasEnded() {
    return state.isFinal();
  }

  void start() {
    if (leader.getNowNs() - deadlineNs >= 0) {
      refuseEvent(EventRefusals.LATE_START);
    } else if (priority == Priority.EXCLUSIVE && admission == null && spec.queuesAtDominator()) {
      leader.incrementCounter("event.exclusive_admissions");
      enterState(EventState.ADMITTING);
      admission = new ExclusiveAdmission(events.coordinator, deadlineNs, this, this::planEvent);
      planner.findAdmissionClaim(admission::awaitTurn);
      skipTurnIfSilent(admission);
    } else {
      planEvent();
    }
  }

  @Override
  public @Nullable Stall findStall() {
    if (hasEnded()) {
      return null;
    }
    int silentShard =
        deferral != null && leader.getLinks().isSilent(deferral.getShard())
            ? deferral.getShard()
            : planner.findSilentShard();
    return silentShard >= 0 ? Stall.ofSilentShard(silentShard) : attempt.findStall();
  }

  @Override
  public @Nullable ContextKey findAwaitedContext() {
    return hasEnded() ? null : attempt.findAwaitedContext();
  }

  boolean hasRank() {
    return priority != Priority.SHARED;
  }

  @Override
  public boolean hasOverrun() {
    return isAtStepLimit() || isOverrunConfirmed || planner.hasReachedTimeLimit();
  }

  @Override
  public void refuseEvent(Refusal refusal) {
    endEvent(new EventEnd.Completed(EventOutcome.createRefusal(refusal), false, -1));
  }

  /**
   * Called when {@code shard}, the home of {@code context}, would be a far better coordinator.
   * Moves the event there if an idempotency key or an outbox has selected this shard, and not its
   * target.
   */
  void onRemoteHome(int shard, ContextKey context) {
    if (spec.isFollowUp() || spec.hasIdempotencyKey(leader.borrowCursor())) {
      requestHandDown(shard, context);
    }
  }

  /** Moves the event to {@code shard}, the home of {@code context}, if it may be handed down. */
  void requestHandDown(int shard, ContextKey context) {
    if (canHandDown() && shard != leader.getShard()) {
      endEvent(new EventEnd.HandedDown(shard, context, HandedSlices.NONE, null));
    }
  }

  /**
   * Ends a follow-up whose run was aborted at its time limit with {@code result}. A stale view may
   * be the cause, so that is an overrun only if the reads are valid.
   */
  void validateOverrun(RunResult result) {
    if (result instanceof RunResult.Incomplete) {
      refuseEvent(EventRefusals.STALE_OVERRUN);
      return;
    }
    Plan plan = RefusalGuards.createPlan(getFootprint(result).contexts(), planner.getReadTimeUs());
    proposal = Proposal.ofRefusal(plan, EventRefusals.OVERRUN);
    attempt.abortAttempt();
    attempt =
        events.coordinator.startAttempt(
            plan.isLarge() ? planner.computeRank(false) : Demand.SHARED_RANK,
            leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS,
            this);
    enterState(EventState.PREPARING);
    attempt.preparePlan(plan);
  }

  @Override
  public void onPrepared() {
    Plan plan = getPlan();
    Refusal refusal = getProposal().findRefusal();
    if (refusal == null) {
      if (plan.hasEffect()) {
        commitEvent(plan);
      } else {
        confirmPlan(this::endConfirmedEvent);
      }
      if (hasUncopiedPart) {
        events.standingAccess.recordReads(plan);
      }
    } else if (isAtStepLimit() && planner.raiseStepBudget()) {
      restartEvent();
    } else {
      // A deposed leader validates guards against stale state.
      confirmPlan(() -> {
        isOverrunConfirmed = isValidatingOverrun();
        refuseEvent(refusal);
      });
    }
  }

  @Override
  public void onCorrections(int shard, List<Correction> received) {
    corrections = corrections == null ? new PlanCorrections(events) : corrections;
    corrections.addCorrections(shard, received, planner);
  }

  @Override
  public void onStale() {
    leader.incrementCounter("event.stale_plans");
    stalePlanCount++;
    Refusal shardRefusal = corrections == null ? null : corrections.takeShardRefusal();
    if (corrections != null && corrections.isSuperseded()) {
      endEvent(EventEnd.Aborted.SUPERSEDED);
    } else if (isValidatingOverrun()) {
      refuseEvent(EventRefusals.STALE_OVERRUN);
    } else if (shardRefusal != null) {
      refusePlan(shardRefusal);
    } else if (isStarving()) {
      escalateEvent();
    } else if (stalePlanCount % MAX_NESTED_PLANS == 0) {
      scheduleStep(this::planEvent);
    } else {
      planEvent();
    }
  }

  @Override
  public void onYield() {
    yieldCount++;
    if (isStarving()) {
      escalateEvent();
    }
  }

  @Override
  public void onWaiting(Wait wait) {
    timeline.enterPhase(Phase.WAITING);
    if (events.anchors.recordRemoteWait(spec, wait, canHandDown(), startedNs)) {
      handDownEvent(wait.position().shard(), wait.position().context());
    }
  }

  @Override
  public void onWaitingLocally(Wait wait) {
    timeline.enterPhase(Phase.WAITING);
    events.anchors.recordLocalWait(wait);
  }

  /** Only {@code shard} could correct a cached route to it, so the others are asked instead. */
  @Override
  public void onLeaderMissing(int shard) {
    for (ContextClaims claims : getPlan().contexts()) {
      if (claims.shard() != shard || claims.level() == 0 || rerouteCount == MAX_REROUTES) {
        continue;
      }
      int homeShard = events.nodeState.getCache().findHomeShard(claims.context());
      if (homeShard >= 0 && homeShard != shard) {
        rerouteCount++;
        restartEvent();
        return;
      }
      events.fetcher.searchHome(claims.context());
    }
  }

  @Override
  public boolean isPlanningOnTime() {
    return planner.isRepetitionOnTime(deadlineNs);
  }

  @Override
  public void onFailed(Attempt.Failure failure, Refusal refusal) {
    switch (failure) {
      case REFUSED -> {
        if (refusal.getCode() == RefusalCode.TOO_LARGE) {
          handleOversizedPart(refusal);
        } else if (!tryRenewDeadline()) {
          refuseEvent(explainRefusal(refusal));
        }
      }
      case ACCESS_LOST -> restartEvent();
      case LEADERSHIP_LOST -> endEvent(EventEnd.Aborted.LEADERSHIP_LOST);
    }
  }

  /** Hands the event down, defers it or prepares its plan. */
  void submitPlan() {
    Plan plan = getPlan();
    ContextClaims anchor = events.anchors.findAnchor(spec, plan, canHandDown());
    if (anchor != null && anchor.shard() != leader.getShard()) {
      handDownEvent(anchor.shard(), anchor.context());
      return;
    }
    rankIfLarge(plan);
    // An attempt that may hold access must not make others wait for a window too.
    boolean mayHoldAccess = stalePlanCount > 0 || attempt.getId().isCarried();
    deferral = mayHoldAccess ? null : PrepareDeferral.createIfNeeded(leader, this, plan);
    if (deferral != null) {
      enterState(EventState.DEFERRED);
      deferral.awaitRoom();
    } else {
      enterState(EventState.PREPARING);
      attempt.preparePlan(plan, canStage() ? this::stageOutcome : null);
    }
  }

  private void enterState(EventState next) {
    if (!state.canChangeTo(next)) {
      throw new IllegalStateException(
          "the event of attempt "
              + attempt.getId()
              + " cannot change from "
              + state
              + " to "
              + next);
    }
    state = next;
    Phase phase = next.getPhase();
    if (phase != null) {
      timeline.enterPhase(phase);
    }
  }

  private Proposal getProposal() {
    return Objects.requireNonNull(proposal);
  }

  private Plan getPlan() {
    return getProposal().getPlan();
  }

  private boolean isAtStepLimit() {
    return proposal != null && proposal.hasRefusalCause(RefusalCause.STEP_LIMIT);
  }

  /** Returns whether the plan holds only the reads of a run that reached its time limit. */
  private boolean isValidatingOverrun() {
    return proposal != null && EventRefusals.OVERRUN.equals(proposal.findRefusal());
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

  /**
   * Continues a long follow-up whose deadline has passed during a run. Another try would have a new
   * time and seed, and so new cache misses, and no more CPU. All access is given up.
   */
  private boolean tryRenewDeadline() {
    // An exclusive try needs its access for a whole run after the current one.
    long nextDeadlineNs =
        leader.getNowNs() + (spec.isExclusive() ? 3 : 1) * EventSpec.MAX_TIMEOUT_NS;
    if (!spec.isLongFollowUp()
        || hasEnded()
        || !planner.hasWorkerTask()
        || stalePlanCount >= MAX_STALE_PLANS_FOR_RENEWAL
        || nextDeadlineNs - startedNs > EventInput.MAX_FOLLOW_UP_DURATION_NS) {
      return false;
    }
    deadlineNs = nextDeadlineNs;
    if (admission != null) {
      admission.endTurn();
    }
    replaceAttempt();
    return true;
  }

  private static Footprint getFootprint(RunResult result) {
    return result instanceof RunResult.Planned planned
        ? planned.footprint()
        : ((RunResult.LimitExceeded) result).footprint();
  }

  private Refusal explainRefusal(Refusal refusal) {
    if (deferral != null) {
      return leader.getLinks().createBacklogRefusal(deferral.getShard());
    }
    if (planner.isWaitingForWorker()) {
      return RefusalCause.NO_WORKER.createRefusal(
          "overloaded: the leader of shard " + leader.getShard() + " has no free worker thread");
    }
    if (spec.isLongFollowUp()
        && planner.hasWorkerTask()
        && stalePlanCount >= MAX_STALE_PLANS_FOR_RENEWAL) {
      return EventRefusals.STARVATION;
    }
    if (isAtStepLimit()) {
      // A step budget is raised until it reaches the limit, so its reason is not the event's.
      return refusal.appendToReason(
          ": the event's code had not finished; check that it terminates, or split it");
    }
    Refusal unvalidated = proposal == null ? null : proposal.findRefusal();
    return unvalidated == null ? refusal : refusal.appendToReason(": " + unvalidated.reason());
  }

  private Attempt startAttempt() {
    long rank =
        hasRank() ? planner.computeRank(priority == Priority.EXCLUSIVE) : Demand.SHARED_RANK;
    Attempt started = events.coordinator.startAttempt(rank, deadlineNs, this);
    events.reportAttempt(started, spec);
    return started;
  }

  /** Returns {@code adopted}, which has a carried grant, or a new attempt if it is of no use. */
  private Attempt continueAttempt(Attempt adopted) {
    if (hasRank() || !adopted.tryAttachListener(this)) {
      adopted.abortAttempt();
      return startAttempt();
    }
    planner.advanceTime(adopted.getCarriedTimeUs());
    events.reportAttempt(adopted, spec);
    return adopted;
  }

  /** Gives up all access. */
  private void replaceAttempt() {
    attempt.abortAttempt();
    attempt = startAttempt();
  }

  private boolean isStarving() {
    return priority != Priority.EXCLUSIVE
        && stalePlanCount + yieldCount >= MAX_SHARED_RETRIES
        && getPlan().hasEffect();
  }

  private void escalateEvent() {
    leader.incrementCounter("event.escalations");
    priority = Priority.EXCLUSIVE;
    restartEvent();
  }

  private void restartEvent() {
    if (isValidatingOverrun()) {
      // Another plan would be taken for that of the aborted run.
      refuseEvent(EventRefusals.UNVALIDATED_OVERRUN);
    } else {
      replaceAttempt();
      start();
    }
  }

  private void planEvent() {
    if (hasEnded()) {
      return;
    }
    enterState(EventState.PLANNING);
    planner.planEvent(this::proposeRun);
    if (planner.isFetching()) {
      attempt.releaseOwnUnits();
    }
  }

  private void proposeRun(RunResult result) {
    discardShardRefusal();
    Plan plan = buildPlan(getFootprint(result));
    proposal =
        result instanceof RunResult.Planned planned
            ? Proposal.ofRun(plan, planned)
            : Proposal.ofRefusal(plan, ((RunResult.LimitExceeded) result).refusal());
    Refusal refusal = memory.reserveMemory(spec, proposal);
    if (refusal != null) {
      refusePlan(refusal);
    } else if (plan.isSliced()) {
      scheduleStep(this::submitPlan);
    } else {
      submitPlan();
    }
  }

  private void discardShardRefusal() {
    if (corrections != null) {
      var _ = corrections.takeShardRefusal();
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

  private void handleOversizedPart(Refusal refusal) {
    ContextKey routingContext = planner.getRoutingContext();
    if (routingContext != null) {
      // The coordinator's own guards are in no message.
      onRemoteHome(planner.getRoutingShard(), routingContext);
    }
    if (!hasEnded()) {
      attempt = startAttempt();
      validateSizeRefusal(refusal);
    }
  }

  private void refusePlan(Refusal refusal) {
    if (refusal.getCode() == RefusalCode.TOO_LARGE
        || refusal.getCode() == RefusalCode.STORAGE_FULL) {
      validateSizeRefusal(refusal);
    } else {
      refuseEvent(refusal);
    }
  }

  /** Refuses the event for the size of its plan, unless a stale read may have caused that. */
  private void validateSizeRefusal(Refusal refusal) {
    discardShardRefusal();
    Plan plan = RefusalGuards.createPlan(getPlan().contexts(), planner.getReadTimeUs());
    proposal = Proposal.ofRefusal(plan, isValidatingOverrun() ? EventRefusals.OVERRUN : refusal);
    Refusal memoryRefusal = memory.reserveMemory(spec, proposal);
    if (memoryRefusal != null) {
      refuseEvent(memoryRefusal);
    } else {
      rankIfLarge(plan);
      enterState(EventState.PREPARING);
      attempt.preparePlan(plan);
    }
  }

  /** Continues with an attempt that queues for all its contexts at once. */
  private void rankIfLarge(Plan plan) {
    if (plan.isLarge() && !hasRank()) {
      leader.incrementCounter("event.large_plans");
      priority = Priority.LARGE;
      replaceAttempt();
    }
  }

  private Plan buildPlan(Footprint footprint) {
    List<ContextClaims> contexts = footprint.contexts();
    Recalls recalls = corrections == null ? null : corrections.findRecalls();
    hasUncopiedPart = true;
    if (recalls != null) {
      recalls.addClaims(contexts);
    } else if (priority != Priority.EXCLUSIVE) {
      hasUncopiedPart = events.standingAccess.substituteCopies(contexts);
    }
    if (spec.outcomeClaim() != null && Plan.hasAnyEffect(contexts)) {
      contexts.add(spec.outcomeClaim());
    }
    return Plan.of(contexts, planner.getReadTimeUs());
  }

  private EventOutcome getOutcome() {
    return getProposal().getOutcome(planner.countShards(attempt), spec, leader.borrowCursor());
  }

  private byte[] getEncodedOutcome() {
    return getProposal()
        .getEncodedOutcome(planner.countShards(attempt), spec, leader.borrowCursor());
  }

  /** Only a client of this shard gains from an answer that precedes the decision. */
  private boolean canStage() {
    return getProposal().findRefusal() == null
        && getPlan().hasEffect()
        && spec.outcomeClaim() != null
        && spec.outcomeClaim().shard() == leader.getShard()
        && leader.isEnabled(Feature.PARALLEL_COMMIT);
  }

  private byte[] stageOutcome() {
    mayBeStaged = true;
    planner.advanceSeed();
    return getEncodedOutcome();
  }

  private boolean canHandDown() {
    return spec.canHandDown()
        && priority != Priority.EXCLUSIVE
        && leader.isEnabled(Feature.HAND_DOWN);
  }

  private void handDownEvent(int shard, ContextKey anchor) {
    endEvent(events.anchors.createHandDown(shard, anchor, spec, getProposal(), planner));
  }

  private void confirmPlan(Runnable onConfirmed) {
    enterState(EventState.CONFIRMING);
    attempt.confirmPlan(onConfirmed);
  }

  private void commitEvent(Plan plan) {
    // From here on nothing may refuse the event, so everything that has a deadline ends first.
    enterState(EventState.COMMITTING);
    releaseResources();
    if (spec.handedDownFor() != null) {
      events.contention.recordAssignments(spec.handedDownFor(), plan);
    }
    attempt.commitPlan(
        getEncodedOutcome(),
        () -> {
          memory.releaseMemory();
          reportEnd(new EventEnd.Completed(getOutcome(), true, planner.getRoutingShard()));
        });
    for (int index = 0; index < plan.contexts().size(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      if (claims.shard() != leader.getShard() && claims.hasEffect()) {
        events.nodeState.getCache().applyEffects(claims);
      }
    }
  }

  private void endEvent(EventEnd end) {
    if (hasEnded()) {
      return;
    }
    enterState(EventState.ENDED);
    releaseResources();
    memory.releaseMemory();
    attempt.abortAttempt();
    if (!mayBeStaged) {
      reportEnd(end);
    } else if (end != EventEnd.Aborted.LEADERSHIP_LOST) {
      leader.getLog().runAfterCommit(() -> reportEnd(end));
    }
  }

  private void reportEnd(EventEnd end) {
    RunReport report = proposal == null ? RunReport.EMPTY : proposal.getReport();
    events.diagnostics.reportEnd(spec, timeline, report, end);
    onEnd.accept(end);
  }

  private void endConfirmedEvent() {
    // The confirmation has waited for every earlier write, and so for the withdrawal of any stage.
    mayBeStaged = false;
    endEvent(new EventEnd.Completed(getOutcome(), false, planner.getRoutingShard()));
  }

  private void releaseResources() {
    planner.finishPlanning();
    if (admission != null) {
      admission.endTurn();
    }
  }
}

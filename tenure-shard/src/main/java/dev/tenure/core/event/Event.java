package dev.tenure.core.event;

import dev.tenure.RefusalCode;
import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.PrepareWindow;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.commit.Stall;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.commit.WriteLimits;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.schema.CallFingerprint;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event at its coordinator: plans, prepares, and plans again while the plan is stale, keeping
 * the access that it has. Only the last, validated run counts. Event loop only.
 */
final class Event implements Attempt.Listener, RunningEvent {
  /** An event that writes moves to exclusive admission after this many stale plans. */
  private static final int MAX_STALE_PLANS = 16;

  /** A long follow-up with this many stale plans lacks access, not time, and frees its slot. */
  private static final int MAX_STALE_PLANS_FOR_RENEWAL = 4;

  /** Plans that follow each other on the loop nest on the stack, so every so many are deferred. */
  private static final int MAX_NESTED_PLANS = 8;

  /** A move to a shard without a leader also has a context whose home is elsewhere. */
  private static final int MAX_REROUTES = 4;

  private static final long SILENCE_CHECK_INTERVAL_NS = 20_000_000;

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Consumer<EventEnd> onEnd;
  private final EventTrace trace;
  private final long startedNs;
  private long deadlineNs;
  private Planner planner;
  private boolean isExclusive;
  private boolean isLarge;
  private Attempt attempt;
  private @Nullable ExclusiveAdmission admission;
  private @Nullable Recalls recalls;
  private @Nullable RunResult run;
  private @Nullable Plan plan;

  /** The outcome of {@link #run}, once it has been needed. */
  private @Nullable EventOutcome outcome;

  private byte @Nullable [] encodedOutcome;
  private int stalePlanCount;
  private int rerouteCount;
  private boolean isSuperseded;

  /** Whether {@link #plan} holds only the reads of a run that reached its time limit. */
  private boolean isValidatingOverrun;

  private boolean isOverrunConfirmed;

  /** False if {@link StandingAccess} has found no remote part that only reads and has no copies. */
  private boolean hasUncopiedPart;

  private long reservedBytes;

  /** Why a shard has no room for the plan. */
  private @Nullable Refusal shardRefusal;

  /** Whether the log may hold a staged plan of this event, which a later leader would commit. */
  private boolean mayBeStaged;

  /** The shard for whose {@code PrepareWindow} the event waits, or -1. */
  private int deferringShard = -1;

  Event(EventCoordinator events, EventSpec spec, EventTrace trace, Consumer<EventEnd> onEnd) {
    this.events = events;
    this.leader = events.leader;
    this.spec = spec;
    this.trace = trace;
    this.startedNs = leader.getNowNs();
    this.deadlineNs = spec.deadlineNs();
    this.onEnd = onEnd;
    this.planner = new Planner(events, spec, this);
    this.isExclusive = spec.isExclusive() || !leader.isEnabled(Feature.SHARED_ADMISSION);
    this.attempt = startAttempt();
  }

  EventSpec getSpec() {
    return spec;
  }

  void start() {
    if (leader.getNowNs() - deadlineNs >= 0) {
      refuseEvent(EventRefusals.LATE_START);
    } else if (isExclusive && admission == null && spec.queuesAtDominator()) {
      leader.incrementCounter("event.exclusive_admissions");
      trace.enterPhase(Phase.WAITING);
      admission = new ExclusiveAdmission(events.coordinator, deadlineNs, this, this::planEvent);
      planner.findAdmissionClaim(admission::awaitTurn);
      skipTurnIfSilent(admission);
    } else {
      planEvent();
    }
  }

  @Override
  public @Nullable Stall findStall() {
    if (planner.isFinished()) {
      return null;
    }
    int silentShard =
        deferringShard >= 0 && leader.getLinks().isSilent(deferringShard)
            ? deferringShard
            : planner.findSilentShard();
    return silentShard >= 0 ? Stall.ofSilentShard(silentShard) : attempt.findStall();
  }

  @Override
  public @Nullable ContextKey findAwaitedContext() {
    return planner.isFinished() ? null : attempt.findAwaitedContext();
  }

  @Override
  public boolean hasRank() {
    return isExclusive || isLarge;
  }

  @Override
  public boolean hasOverrun() {
    return (run instanceof RunResult.LimitExceeded exceeded && exceeded.isStepLimit())
        || isOverrunConfirmed
        || planner.hasReachedTimeLimit();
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
    if ((spec.isFollowUp() || spec.hasIdempotencyKey(leader.borrowCursor()))
        && canHandDown()
        && shard != leader.getShard()) {
      endEvent(new EventEnd.HandedDown(shard, context, HandedSlices.NONE));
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
    isValidatingOverrun = true;
    plan = RefusalGuards.createPlan(getFootprint(result).contexts(), planner.getReadTimeUs());
    replaceExpiredAttempt(plan.isLarge() ? planner.computeRank(false) : Demand.SHARED_RANK);
    trace.enterPhase(Phase.PREPARING);
    attempt.preparePlan(plan);
  }

  @Override
  public void onPrepared() {
    Plan validated = Objects.requireNonNull(plan);
    if (isValidatingOverrun) {
      attempt.confirmPlan(() -> {
        isOverrunConfirmed = true;
        refuseEvent(EventRefusals.OVERRUN);
      });
    } else if (run instanceof RunResult.Planned) {
      if (validated.hasEffect()) {
        commitEvent(validated);
      } else {
        trace.enterPhase(Phase.CONFIRMING);
        attempt.confirmPlan(this::endConfirmedEvent);
      }
      if (hasUncopiedPart) {
        events.standingAccess.recordReads(validated);
      }
    } else if (run instanceof RunResult.LimitExceeded exceeded
        && exceeded.isStepLimit()
        && planner.raiseStepBudget()) {
      restartEvent();
    } else {
      // A deposed leader validates guards against stale state.
      Refusal refusal = ((RunResult.LimitExceeded) Objects.requireNonNull(run)).refusal();
      trace.enterPhase(Phase.CONFIRMING);
      attempt.confirmPlan(() -> refuseEvent(refusal));
    }
  }

  @Override
  public void onCorrections(int shard, List<Correction> corrections) {
    UnitCache cache = events.nodeState.getCache();
    for (Correction correction : corrections) {
      ContextKey context = correction.context();
      if (correction.kind() == Correction.Kind.REFUSAL) {
        shardRefusal = Refusal.decode(Objects.requireNonNull(correction.value()));
      } else if (context.equals(SystemContexts.OUTCOMES)) {
        isSuperseded = true;
      } else if (correction.kind() == Correction.Kind.TIME) {
        leader.incrementCounter("event.advanced_times");
        planner.advanceTime(CounterCodec.decode(correction.value()));
      } else if (correction.kind() == Correction.Kind.RECALL) {
        leader.incrementCounter("standing.recalls");
        recalls = recalls == null ? new Recalls() : recalls;
        recalls.addRecall(shard, correction);
      } else if (correction.kind() == Correction.Kind.HEADER) {
        cache.correctHeader(shard, context, correction.value(), planner.getPins());
      } else if (correction.kind() == Correction.Kind.RANGE) {
        cache.forgetRange(
            shard, context, correction.key(), Objects.requireNonNull(correction.value()));
      } else if (shard != leader.getShard()) {
        cache.putValue(shard, context, correction.key(), correction.value());
        planner.getPins().pinContext(shard, context);
      } else if (!context.isSystem()) {
        events.contention.recordConflict(context, correction.key());
      }
    }
  }

  @Override
  public void onStale() {
    leader.incrementCounter("event.stale_plans");
    stalePlanCount++;
    if (isSuperseded) {
      endEvent(EventEnd.Aborted.SUPERSEDED);
    } else if (isValidatingOverrun) {
      refuseEvent(EventRefusals.STALE_OVERRUN);
    } else if (shardRefusal != null) {
      refusePlan(shardRefusal);
    } else if (!isExclusive
        && stalePlanCount >= MAX_STALE_PLANS
        && plan != null
        && plan.hasEffect()) {
      leader.incrementCounter("event.escalations");
      isExclusive = true;
      restartEvent();
    } else if (stalePlanCount % MAX_NESTED_PLANS == 0) {
      scheduleStep(this::planEvent);
    } else {
      planEvent();
    }
  }

  @Override
  public void onWaiting(Wait wait) {
    trace.enterPhase(Phase.WAITING);
    byte[] contendedKey = wait.contendedKey();
    if (contendedKey != null && !wait.position().context().isSystem()) {
      events.contendedUnits.markUnit(wait.position().context(), contendedKey, leader.getNowNs());
      if (canHandDown()) {
        handDownEvent(wait.position().shard(), wait.position().context());
      } else if (spec.handedDownFor() != null) {
        events.colocation.recordWait(
            spec.handedDownFor(), wait.position(), leader.getNowNs() - startedNs);
      }
    }
  }

  @Override
  public void onWaitingLocally(Wait wait) {
    trace.enterPhase(Phase.WAITING);
    byte[] contendedKey = wait.contendedKey();
    if (contendedKey != null && !wait.position().context().isSystem()) {
      events.contention.recordWait(wait.position().context(), contendedKey);
    }
  }

  /** Only {@code shard} could correct a cached route to it, so the others are asked instead. */
  @Override
  public void onLeaderMissing(int shard) {
    for (ContextClaims claims : Objects.requireNonNull(plan).contexts()) {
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
        ContextKey routingContext = planner.getRoutingContext();
        if (routingContext != null && refusal.getCode() == RefusalCode.TOO_LARGE) {
          // The coordinator's own guards are in no message.
          onRemoteHome(planner.getRoutingShard(), routingContext);
        }
        if (refusal.getCode() == RefusalCode.TOO_LARGE && !planner.isFinished()) {
          attempt = startAttempt();
          validateSizeRefusal(refusal);
        } else if (!tryRenewDeadline()) {
          refuseEvent(explainRefusal(refusal));
        }
      }
      case ACCESS_LOST -> restartEvent();
      case LEADERSHIP_LOST -> endEvent(EventEnd.Aborted.LEADERSHIP_LOST);
    }
  }

  /**
   * Only progress depends on the turn, so the event does without it if a shard on the way is
   * silent.
   */
  private void skipTurnIfSilent(ExclusiveAdmission turn) {
    if (planner.isFinished() || turn.isAdmitted()) {
      return;
    }
    if (planner.findSilentShard() >= 0 || turn.isShardSilent()) {
      leader.incrementCounter("event.skipped_admissions");
      turn.skipTurn();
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
        || planner.isFinished()
        || !planner.hasWorkerTask()
        || stalePlanCount >= MAX_STALE_PLANS_FOR_RENEWAL
        || nextDeadlineNs - startedNs > EventInput.MAX_FOLLOW_UP_DURATION_NS) {
      return false;
    }
    deadlineNs = nextDeadlineNs;
    if (admission != null) {
      admission.skipTurn();
    }
    attempt.abortAttempt();
    attempt = startAttempt();
    return true;
  }

  private void replaceExpiredAttempt(long rank) {
    attempt.abortAttempt();
    attempt =
        events.coordinator.startAttempt(rank, leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS, this);
  }

  private static Footprint getFootprint(RunResult result) {
    return result instanceof RunResult.Planned planned
        ? planned.footprint()
        : ((RunResult.LimitExceeded) result).footprint();
  }

  private Refusal explainRefusal(Refusal refusal) {
    if (deferringShard >= 0) {
      return leader.getLinks().createBacklogRefusal(deferringShard);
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
    if (run instanceof RunResult.LimitExceeded exceeded) {
      // A step budget is raised until it reaches the limit, so its reason is not the event's.
      return refusal.appendToReason(
          ": "
              + (exceeded.isStepLimit()
                  ? "the event's code had not finished; check that it terminates, or split it"
                  : exceeded.refusal().reason()));
    }
    return refusal;
  }

  private Attempt startAttempt() {

    Attempt started =
        events.coordinator.startAttempt(
            hasRank() ? planner.computeRank(isExclusive) : Demand.SHARED_RANK, deadlineNs, this);
    events.reportAttempt(started, spec);
    return started;
  }

  private void restartEvent() {
    if (isValidatingOverrun) {
      // Another plan would be taken for that of the aborted run.
      refuseEvent(EventRefusals.UNVALIDATED_OVERRUN);
      return;
    }
    attempt.abortAttempt();
    attempt = startAttempt();
    start();
  }

  private void planEvent() {
    if (planner.isFinished()) {
      return;
    }
    trace.enterPhase(Phase.PLANNING);
    planner.planEvent(this::prepareRun);
    if (planner.isFetching()) {
      attempt.releaseOwnUnits();
    }
  }

  private void prepareRun(RunResult result) {
    run = result;
    outcome = null;
    encodedOutcome = null;
    shardRefusal = null;
    plan = buildPlan(getFootprint(result));
    Refusal refusal =
        reserveMemory(
            plan, result instanceof RunResult.Planned planned ? planned.result().length : 0);
    if (refusal != null) {
      refusePlan(refusal);
    } else if (plan.isSliced()) {
      scheduleStep(this::submitPlan);
    } else {
      submitPlan();
    }
  }

  private void submitPlan() {
    Plan next = Objects.requireNonNull(plan);
    if (!tryHandDown(next)) {
      trace.enterPhase(Phase.PREPARING);
      rankIfLarge(next);
      prepareWithinWindows(next);
    }
  }

  /** Runs {@code step} in a later task, unless the event has ended or replaced its planner. */
  private void scheduleStep(Runnable step) {
    Planner currentPlanner = planner;
    leader.scheduleTask(
        1,
        () -> {
          if (!currentPlanner.isFinished()) {
            step.run();
          }
        });
  }

  private void refusePlan(Refusal refusal) {
    if (refusal.getCode() == RefusalCode.TOO_LARGE
        || refusal.getCode() == RefusalCode.STORAGE_FULL) {
      validateSizeRefusal(refusal);
    } else {
      refuseEvent(refusal);
    }
  }

  /** Refuses the event for the size of {@link #plan}, unless a stale read may have caused that. */
  private void validateSizeRefusal(Refusal refusal) {
    shardRefusal = null;
    plan =
        RefusalGuards.createPlan(Objects.requireNonNull(plan).contexts(), planner.getReadTimeUs());
    run = new RunResult.LimitExceeded(new Footprint(plan.contexts()), refusal);
    Refusal memoryRefusal = reserveMemory(plan, 0);
    if (memoryRefusal != null) {
      refuseEvent(memoryRefusal);
    } else {
      trace.enterPhase(Phase.PREPARING);
      rankIfLarge(plan);
      attempt.preparePlan(plan);
    }
  }

  /** Replaces the previous plan's reservation, and returns null, or why {@code next} is refused. */
  private @Nullable Refusal reserveMemory(Plan next, int resultBytes) {
    releaseMemory();
    TermMemory memory = leader.getMemory();
    long writtenBytes = 0;
    if (next.hasEffect()) {
      writtenBytes = WriteLimits.countWrittenBytes(next.contexts(), leader.borrowCursor());
      Refusal refusal = EventMemory.findWriteRefusal(memory, spec, next, writtenBytes, resultBytes);
      if (refusal != null) {
        return refusal;
      }
    }
    long byteCount = EventMemory.computeReservation(next, writtenBytes, resultBytes);
    if (byteCount > 0 && !memory.hasRoomForEvent(byteCount)) {
      leader.incrementCounter("event.memory_refusals");
      return RefusalCause.MEMORY.createRefusal(
          "overloaded: the leader of shard "
              + leader.getShard()
              + " has no memory for more large events and results");
    }
    reservedBytes = byteCount;
    memory.addEventBytes(byteCount);
    return null;
  }

  private void releaseMemory() {
    leader.getMemory().addEventBytes(-reservedBytes);
    reservedBytes = 0;
  }

  private boolean tryHandDown(Plan next) {
    ContextClaims contended = findContendedContext(next);
    if (contended == null || contended.shard() == leader.getShard()) {
      return false;
    }
    handDownEvent(contended.shard(), contended.context());
    return true;
  }

  /** Continues with an attempt that queues for all its contexts at once. */
  private void rankIfLarge(Plan next) {
    if (next.isLarge() && !hasRank()) {
      leader.incrementCounter("event.large_plans");
      isLarge = true;
      attempt.abortAttempt();
      attempt = startAttempt();
    }
  }

  private @Nullable ContextClaims findContendedContext(Plan next) {
    if (spec.handedDownFor() != null) {
      for (ContextClaims claims : next.contexts()) {
        if (claims.level() > 0 && claims.context().equals(spec.handedDownFor())) {
          return claims;
        }
      }
    }
    return canHandDown() ? events.contendedUnits.findContendedContext(next, leader) : null;
  }

  private void prepareWithinWindows(Plan next) {
    if (planner.isFinished()) {
      return;
    }
    // A later plan already holds access, and must not make others wait for a window too.
    int shard = stalePlanCount == 0 ? findShardWithFullWindow(next) : -1;
    deferringShard = shard;
    if (shard < 0) {
      attempt.preparePlan(next, canStage(next) ? this::stageOutcome : null);
    } else {
      deferPlan(next, shard);
    }
  }

  private void deferPlan(Plan next, int shard) {
    ShardLinks links = leader.getLinks();
    long deferredNs = leader.getNowNs();
    Planner deferredPlanner = planner;
    PrepareWindow.Waiter resumption =
        isOverdue -> {
          if (deferredPlanner.isFinished()) {
            return;
          }
          if (links.isSilent(shard) && links.isUnreachable(shard, deferredNs, leader.getNowNs())) {
            refuseEvent(links.createUnreachableRefusal(shard));
          } else if (isOverdue) {
            refuseEvent(links.createBacklogRefusal(shard));
          } else if (!tryHandDown(next)) {
            prepareWithinWindows(next);
          }
        };
    if (links.getPrepareWindow(shard).tryDefer(resumption)) {
      leader.incrementCounter("event.deferred_prepares");
    } else {
      refuseEvent(links.createBacklogRefusal(shard));
    }
  }

  private int findShardWithFullWindow(Plan next) {
    for (int index = 0; index < next.contexts().size(); index++) {
      ContextClaims claims = next.contexts().get(index);
      if (claims.shard() != leader.getShard()
          && leader.getLinks().getPrepareWindow(claims.shard()).isFull()) {
        return claims.shard();
      }
    }
    return -1;
  }

  private Plan buildPlan(Footprint footprint) {
    List<ContextClaims> contexts = footprint.contexts();
    hasUncopiedPart = true;
    if (recalls != null) {
      recalls.addClaims(contexts);
    } else if (!isExclusive) {
      hasUncopiedPart = events.standingAccess.substituteCopies(contexts);
    }
    if (spec.outcomeClaim() != null && Plan.hasAnyEffect(contexts)) {
      contexts.add(spec.outcomeClaim());
    }
    return Plan.of(contexts, planner.getReadTimeUs());
  }

  private EventOutcome getOutcome() {
    if (outcome == null) {
      outcome = createOutcome((RunResult.Planned) Objects.requireNonNull(run));
    }
    return outcome;
  }

  private byte[] getEncodedOutcome() {
    if (encodedOutcome == null) {
      encodedOutcome = getOutcome().encode();
    }
    return encodedOutcome;
  }

  private EventOutcome createOutcome(RunResult.Planned planned) {
    boolean isKeyed = spec.hasIdempotencyKey(leader.borrowCursor());
    return new EventOutcome(
        planned.isRejected() ? Reply.Status.REJECTED : Reply.Status.COMMITTED,
        attempt.getShardCount(),
        planned.result(),
        isKeyed ? CallFingerprint.computeFingerprint(spec.payload()) : RequestId.NO_FINGERPRINT);
  }

  /** Only a client of this shard gains from an answer that precedes the decision. */
  private boolean canStage(Plan next) {
    return run instanceof RunResult.Planned
        && next.hasEffect()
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
    return spec.canHandDown() && !isExclusive && leader.isEnabled(Feature.HAND_DOWN);
  }

  private void handDownEvent(int shard, ContextKey contended) {
    endEvent(
        new EventEnd.HandedDown(
            shard, contended, HandedSlices.encodeSlices(Objects.requireNonNull(plan), leader)));
  }

  private void commitEvent(Plan validated) {
    // From here on nothing may refuse the event, so everything that has a deadline ends first.
    releaseResources();
    if (spec.handedDownFor() != null) {
      events.contention.recordAssignments(spec.handedDownFor(), validated);
    }
    trace.enterPhase(Phase.REPLICATING);
    attempt.commitPlan(
        getEncodedOutcome(),
        () -> {
          releaseMemory();
          onEnd.accept(new EventEnd.Completed(getOutcome(), true, planner.getRoutingShard()));
        });
    for (int index = 0; index < validated.contexts().size(); index++) {
      ContextClaims claims = validated.contexts().get(index);
      if (claims.shard() != leader.getShard() && claims.hasEffect()) {
        events.nodeState.getCache().applyEffects(claims);
      }
    }
  }

  private void endEvent(EventEnd end) {
    if (!planner.isFinished()) {
      releaseResources();
      releaseMemory();
      attempt.abortAttempt();
      if (!mayBeStaged) {
        onEnd.accept(end);
      } else if (end != EventEnd.Aborted.LEADERSHIP_LOST) {
        leader.getLog().runAfterCommit(() -> onEnd.accept(end));
      }
    }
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

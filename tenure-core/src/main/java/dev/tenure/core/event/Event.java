package dev.tenure.core.event;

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
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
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

  /** Plans that follow each other on the loop nest on the stack, so every so many are deferred. */
  private static final int MAX_NESTED_PLANS = 8;

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Consumer<EventEnd> onEnd;
  private final Planner planner;
  private final EventTrace trace;
  private final long startedNs;
  private boolean isExclusive;
  private boolean isLarge;
  private Attempt attempt;
  private @Nullable ExclusiveAdmission admission;
  private @Nullable Recalls recalls;
  private @Nullable RunResult run;
  private @Nullable Plan plan;
  private int stalePlanCount;
  private boolean isSuperseded;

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
    this.onEnd = onEnd;
    this.planner = new Planner(events, spec, this::refuseEvent);
    this.isExclusive =
        spec.isExclusive() || !leader.getOptions().isEnabled(Feature.SHARED_ADMISSION);
    this.attempt = startAttempt();
  }

  EventSpec getSpec() {
    return spec;
  }

  void start() {
    if (leader.getNowNs() - spec.deadlineNs() >= 0) {
      refuseEvent("deadline exceeded before the event could start");
    } else if (isExclusive && admission == null && spec.queuesAtDominator()) {
      leader.incrementCounter("event.exclusive_admissions");
      trace.enterPhase(Phase.WAITING);
      admission =
          new ExclusiveAdmission(events.coordinator, spec.deadlineNs(), this, this::planEvent);
      planner.findAdmissionClaim(admission::awaitTurn);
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
  public void refuseEvent(String reason) {
    endEvent(new EventEnd.Completed(EventOutcome.createRefusal(reason), false, -1));
  }

  @Override
  public void onPrepared() {
    Plan validated = Objects.requireNonNull(plan);
    if (run instanceof RunResult.Planned planned) {
      EventOutcome outcome = createOutcome(planned);
      if (validated.hasEffect()) {
        commitEvent(validated, outcome);
      } else {
        trace.enterPhase(Phase.CONFIRMING);
        attempt.confirmPlan(() -> endConfirmedEvent(outcome));
      }
      events.standingAccess.recordReads(validated);
    } else if (run instanceof RunResult.LimitExceeded exceeded
        && exceeded.isStepLimit()
        && planner.raiseStepBudget()) {
      restartEvent();
    } else {
      refuseEvent(((RunResult.LimitExceeded) Objects.requireNonNull(run)).reason());
    }
  }

  @Override
  public void onCorrections(int shard, List<Correction> corrections) {
    UnitCache cache = events.nodeState.getCache();
    for (Correction correction : corrections) {
      ContextKey context = correction.context();
      if (context.equals(SystemContexts.OUTCOMES)) {
        isSuperseded = true;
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
    } else if (!isExclusive
        && stalePlanCount >= MAX_STALE_PLANS
        && plan != null
        && plan.hasEffect()) {
      leader.incrementCounter("event.escalations");
      isExclusive = true;
      restartEvent();
    } else if (stalePlanCount % MAX_NESTED_PLANS == 0) {
      leader.scheduleTask(1, this::planEvent);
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

  @Override
  public void onFailed(Attempt.Failure failure, String reason) {
    switch (failure) {
      case REFUSED -> refuseEvent(explainRefusal(reason));
      case ACCESS_LOST -> restartEvent();
      case LEADERSHIP_LOST -> endEvent(EventEnd.Aborted.LEADERSHIP_LOST);
    }
  }

  private String explainRefusal(String reason) {
    if (deferringShard >= 0) {
      return leader.getLinks().describeBacklog(deferringShard);
    }
    return run instanceof RunResult.LimitExceeded exceeded
        ? reason + ": " + exceeded.reason()
        : reason;
  }

  private Attempt startAttempt() {

    Attempt started =
        events.coordinator.startAttempt(
            hasRank() ? planner.computeRank(isExclusive) : Demand.SHARED_RANK,
            spec.deadlineNs(),
            this);
    events.reportAttempt(started, spec);
    return started;
  }

  private void restartEvent() {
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
    plan =
        buildPlan(
            result instanceof RunResult.Planned planned
                ? planned.footprint()
                : ((RunResult.LimitExceeded) result).footprint());
    if (recalls != null && !Recalls.fitsInLogEntry(plan, leader.getShard())) {
      refuseEvent(
          "with its recalls of standing access, the event writes more than "
              + Recalls.MAX_LOCAL_BYTES
              + " bytes; split it into several events");
    } else if (!tryHandDown(plan)) {
      trace.enterPhase(Phase.PREPARING);
      rankIfLarge(plan);
      prepareWithinWindows(plan);
    }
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
    PrepareWindow.Waiter resumption =
        isOverdue -> {
          if (links.isSilent(shard) && links.isUnreachable(shard, deferredNs, leader.getNowNs())) {
            refuseEvent(ShardLinks.describeUnreachable(shard));
          } else if (isOverdue) {
            refuseEvent(links.describeBacklog(shard));
          } else if (!tryHandDown(next)) {
            prepareWithinWindows(next);
          }
        };
    if (links.getPrepareWindow(shard).tryDefer(resumption)) {
      leader.incrementCounter("event.deferred_prepares");
    } else {
      refuseEvent(links.describeBacklog(shard));
    }
  }

  private int findShardWithFullWindow(Plan next) {
    for (ContextClaims claims : next.contexts()) {
      if (claims.shard() != leader.getShard()
          && leader.getLinks().getPrepareWindow(claims.shard()).isFull()) {
        return claims.shard();
      }
    }
    return -1;
  }

  private Plan buildPlan(Footprint footprint) {
    List<ContextClaims> contexts = new ArrayList<>(footprint.contexts().size() + 2);
    contexts.addAll(footprint.contexts());
    if (recalls != null) {
      recalls.addClaims(contexts);
    } else if (!isExclusive) {
      events.standingAccess.substituteCopies(contexts);
    }
    if (spec.outcomeClaim() != null && Plan.hasAnyEffect(contexts)) {
      contexts.add(spec.outcomeClaim());
    }
    return Plan.of(contexts);
  }

  private EventOutcome createOutcome(RunResult.Planned planned) {
    return new EventOutcome(
        planned.isRejected() ? Reply.Status.REJECTED : Reply.Status.COMMITTED,
        attempt.getShardCount(),
        planned.result());
  }

  /** Only a client of this shard gains from an answer that precedes the decision. */
  private boolean canStage(Plan next) {
    return run instanceof RunResult.Planned
        && next.hasEffect()
        && spec.outcomeClaim() != null
        && spec.outcomeClaim().shard() == leader.getShard()
        && leader.getOptions().isEnabled(Feature.PARALLEL_COMMIT);
  }

  private byte[] stageOutcome() {
    mayBeStaged = true;
    return createOutcome((RunResult.Planned) Objects.requireNonNull(run)).encode();
  }

  private boolean canHandDown() {
    return spec.canHandDown() && !isExclusive && leader.getOptions().isEnabled(Feature.HAND_DOWN);
  }

  private void handDownEvent(int shard, ContextKey contended) {
    endEvent(
        new EventEnd.HandedDown(
            shard, contended, HandedSlices.encodeSlices(Objects.requireNonNull(plan), leader)));
  }

  private void commitEvent(Plan validated, EventOutcome outcome) {
    // From here on nothing may refuse the event, so everything that has a deadline ends first.
    releaseResources();
    if (spec.handedDownFor() != null) {
      events.contention.recordAssignments(spec.handedDownFor(), validated);
    }
    trace.enterPhase(Phase.REPLICATING);
    attempt.commitPlan(
        outcome.encode(),
        () -> onEnd.accept(new EventEnd.Completed(outcome, true, planner.getRoutingShard())));
    for (ContextClaims claims : validated.contexts()) {
      if (claims.shard() != leader.getShard()) {
        events.nodeState.getCache().applyEffects(claims);
      }
    }
  }

  private void endEvent(EventEnd end) {
    if (!planner.isFinished()) {
      releaseResources();
      attempt.abortAttempt();
      if (!mayBeStaged) {
        onEnd.accept(end);
      } else if (end != EventEnd.Aborted.LEADERSHIP_LOST) {
        leader.getLog().runAfterCommit(() -> onEnd.accept(end));
      }
    }
  }

  private void endConfirmedEvent(EventOutcome outcome) {
    // The confirmation has waited for every earlier write, and so for the withdrawal of any stage.
    mayBeStaged = false;
    endEvent(new EventEnd.Completed(outcome, false, planner.getRoutingShard()));
  }

  private void releaseResources() {
    planner.finishPlanning();
    if (admission != null) {
      admission.endTurn();
    }
  }
}

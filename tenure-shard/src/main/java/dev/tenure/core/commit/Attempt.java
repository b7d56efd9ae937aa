package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.access.Wait;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.Inquire;
import dev.tenure.core.commit.ShardMessage.Stale;
import dev.tenure.core.commit.ShardMessage.Waiting;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the access that successive plans of one event need, and ends in a commit, a confirmation or
 * an abort. Event loop only.
 *
 * <pre>
 * PLANNING -> PREPARING -> PREPARED -> ENDED (commit)
 *     ^___________|            |-----> CONFIRMING -> ENDED
 * </pre>
 *
 * <p>Other shards are asked in parallel. A plan that meets no contention takes the coordinator's
 * own units meanwhile, in a {@link Stage}. Otherwise they are taken last, at the instant of the
 * decision, so they are never held across a round trip. {@link OwnUnits} has the exceptions. {@link
 * Parts} tracks what each shard has been asked, and {@link WaitingRule} what it may keep.
 */
public final class Attempt extends AttemptTable.Entry<Attempt> {
  /** Why an attempt failed. */
  public enum Failure {
    /** The deadline passed, a shard is unreachable, or a limit is exceeded. */
    REFUSED,
    /** A participant lost an unlogged grant in a change of leader. Another attempt may succeed. */
    ACCESS_LOST,
    LEADERSHIP_LOST
  }

  enum State {
    PLANNING,
    PREPARING,
    PREPARED,
    CONFIRMING,
    ENDED
  }

  private final Coordinator coordinator;
  private final LeaderTerm leader;
  AttemptListener listener;
  private final boolean isExclusive;
  private final long deadlineNs;
  private final Parts parts;
  private final WaitPolicy waitPolicy;
  private final WaitingRule waitingRule;
  private final OwnUnits ownUnits;
  private State state = State.PLANNING;
  private Plan plan = Plan.EMPTY;

  /** How many contexts have been asked for, one at a time or else all at once. */
  private int sequentialCount;

  /**
   * Present until the attempt meets a queue or a stale part, so a staged plan waits only at gates.
   */
  private @Nullable Stage stage;

  private int pendingConfirmationCount;
  private @Nullable Runnable onConfirmed;

  /**
   * That of the commit notices if nobody waits for them. It is chosen while the plan is in the
   * processor's cache.
   */
  private Urgency plannedUrgency = Urgency.IMMEDIATE;

  Attempt(
      Coordinator coordinator,
      LeaderTerm leader,
      AttemptId id,
      long rank,
      long deadlineNs,
      AttemptListener listener) {
    super(id);
    this.coordinator = coordinator;
    this.leader = leader;

    this.listener = listener;
    this.isExclusive = Demand.isExclusiveRank(rank);
    this.deadlineNs = deadlineNs;
    this.parts =
        new Parts(leader, id, rank, new LocalPart(leader, this, coordinator.awaitedContexts));
    this.waitPolicy =
        new WaitPolicy(rank != Demand.SHARED_RANK || !leader.isEnabled(Feature.OWN_UNITS_LAST));
    this.waitingRule = new WaitingRule(leader, this, parts, waitPolicy, rank);
    this.ownUnits = new OwnUnits(leader, parts, waitPolicy);
  }

  void adoptGrant(CarriedGrant grant) {
    parts.adoptGrant(grant);
    waitPolicy.recordProgress(leader.getNowNs());
  }

  /** Gives an adopted attempt its event's listener. Returns false if it has ended in the queue. */
  public boolean tryAttachListener(AttemptListener eventListener) {
    listener = eventListener;
    return state != State.ENDED;
  }

  /** Returns the time of the carried grant of an adopted attempt, which covers no earlier one. */
  public long getCarriedTimeUs() {
    return Objects.requireNonNull(parts.local.next).getTimeUs();
  }

  public AttemptId getId() {
    return attemptId;
  }

  /** Returns how many shards the current plan touches, counting the coordinator's. */
  public int getShardCount() {
    return parts.countPlannedShards();
  }

  /** Returns why this attempt makes no progress, or null if it does. */
  public @Nullable Stall findStall() {
    return parts.findStall(
        waitPolicy.isStalled(leader.getNowNs()) || parts.local.isBlockedByLongHold());
  }

  /** Returns a context for which this attempt contends with others, or null. */
  public @Nullable ContextKey findAwaitedContext() {
    Stall stall = parts.findStall(true);
    return stall == null || parts.waitsForBlockedHolder() ? null : stall.awaitedContext();
  }

  /**
   * Returns a shard other than {@code excludedShard} that is prepared again because this shard's
   * units keep changing, or -1.
   */
  public int findDependentShard(int excludedShard) {
    return state == State.PREPARING && waitPolicy.isRepeatedlyStaleInOwnUnits()
        ? parts.findRepreparedShard(excludedShard)
        : -1;
  }

  /** Takes the access that {@code next} needs, keeping what it can of the previous plan's. */
  public void preparePlan(Plan next) {
    preparePlan(next, null);
  }

  /**
   * Prepares {@code next}, and may stage it unless {@code outcome} is null. Once {@code outcome}
   * has been called, the plan can commit even after an abort, until the log's next commit.
   */
  public void preparePlan(Plan next, @Nullable Supplier<byte[]> outcome) {
    requireState(State.PLANNING);
    state = State.PREPARING;
    waitingRule.allowEverything();
    boolean isParallel = leader.isEnabled(Feature.PARALLEL_PREPARE) || !plan.contexts().isEmpty();
    boolean isFirstPlan = plan.contexts().isEmpty() && !attemptId.isCarried();
    sequentialCount = isParallel ? next.contexts().size() : 1;
    plan = next;
    plannedUrgency = NoticeUrgency.chooseUrgency(next, leader.getShard(), leader.borrowCursor());
    parts.assignPlan(next, coordinator.partsByShard, coordinator.coverage);
    boolean mayStage =
        isParallel && waitPolicy.allowsStaging() && parts.local.state == Part.State.IDLE;
    if (outcome != null && mayStage) {
      parts.avoidLateEffects();
    }
    RemotePart lastPart =
        outcome != null && mayStage && isFirstPlan
            ? Stage.withholdLastPrepare(leader, next, parts)
            : null;
    requestAccess();
    if (outcome != null && mayStage) {
      stage = Stage.tryStagePlan(leader, attemptId, parts, lastPart, outcome);
    }
    onPartChanged();
  }

  /**
   * Takes the other shards' access of {@code provisional}, waits for this shard's if that is not
   * free, and then reports the plan as stale. It can never commit.
   */
  public void prepareProvisionalPlan(Plan provisional) {
    waitPolicy.expectStalePlan();
    preparePlan(provisional);
  }

  /** Takes {@code claims} without logging them, and holds them until the attempt is aborted. */
  public void holdAccess(ContextClaims claims) {
    waitPolicy.holdOwnUnits();
    preparePlan(new Plan(List.of(claims), false, Demand.NO_TIME));
  }

  /**
   * Gives up the coordinator's own units, which were kept for a new plan that now needs a round
   * trip.
   */
  public void releaseOwnUnits() {
    ownUnits.releaseUnits();
  }

  /**
   * Appends the coordinator's effects and the decision as one atomic write, and frees its units.
   *
   * @param outcome the value of the plan's outcome unit, if it has one
   * @param onCommitted runs when the commit is durable, unless leadership ends first
   */
  public void commitPlan(byte @Nullable [] outcome, Runnable onCommitted) {
    requireState(State.PREPARED);
    List<DecisionLog.Notice> notices = parts.createNotices(outcome);
    byte[] summary = notices.isEmpty() ? null : parts.getWriteSummary();
    leader.units.applyEffects(
        parts.getPlannedDemand(parts.local), outcome, true, parts.local::releaseAccess);
    endAttempt();
    Urgency urgency =
        notices.isEmpty() || parts.hasAwaitedPart() || waitPolicy.hasWaitedRemotely() || isExclusive
            ? Urgency.IMMEDIATE
            : plannedUrgency;
    if (stage != null) {
      stage.recordOnePhaseCommit();
    }
    if (stage != null && (stage.isApplied() || !parts.hasFencedGrant())) {
      coordinator.decisions.logStagedDecision(attemptId, notices, summary, urgency);
      stage.runWhenDurable(onCommitted);
      return;
    }
    coordinator.decisions.logDecision(attemptId, notices, summary, urgency, onCommitted);
  }

  /**
   * Ends a plan that writes nothing. {@code callback} runs once every shard has confirmed that it
   * held the access until now, that it still leads, and that the state that was read is committed.
   */
  public void confirmPlan(Runnable callback) {
    requireState(State.PREPARED);
    state = State.CONFIRMING;
    onConfirmed = callback;
    pendingConfirmationCount = 1 + parts.requestConfirmations();
    parts.local.releaseAccess();
    leader.getLog().runAfterConfirmation(this::countConfirmation);
  }

  /** Releases everything. Has no effect on an attempt that has ended. */
  public void abortAttempt() {
    if (state != State.ENDED && stage != null && stage.isInDoubt()) {
      stage.transferToRecovery(coordinator);
      endAttempt();
    } else if (state != State.ENDED) {
      withdrawStage();
      parts.releaseAll();
      endAttempt();
    }
  }

  void handleAnswer(int shard, Answer answer) {
    RemotePart part = parts.findRemotePart(shard);
    if (state != State.PREPARING
        || part == null
        || part.state != Part.State.PENDING
        || answer.sequence() != part.sequence) {
      return;
    }
    if (stage != null) {
      stage.recordAnswer(part);
    }
    part.recordAnswer();
    leader.getLinks().recordRoundTrip(shard);
    part.isGated = answer instanceof Waiting waiting && waiting.queuedAt().isGated();
    if (!(answer instanceof Granted) && !part.isGated) {
      withdrawStage();
    }
    switch (answer) {
      case Granted granted -> part.recordGrant(granted);
      case Stale stale -> {
        part.state = Part.State.STALE;
        reportCorrections(shard, stale.corrections());
      }
      case Waiting waiting -> {
        handleWaiting(part, waiting.queuedAt());
        return;
      }
    }
    part.queuedAt = null;
    if (stage != null) {
      stage.sendLastPrepareIfDue();
    }
    onPartChanged();
  }

  void handleConfirmed(int shard, boolean wasHeld) {
    RemotePart part = parts.findRemotePart(shard);
    if (state != State.CONFIRMING || part == null || part.state != Part.State.PENDING) {
      return;
    }
    if (wasHeld) {
      part.state = Part.State.IDLE;
      countConfirmation();
    } else {
      leader.incrementCounter("coordinator.lost_read_grants");
      failAttempt(
          Failure.ACCESS_LOST,
          RefusalCause.ABORTED.createRefusal("shard " + shard + " changed its leader"));
    }
  }

  void handleInquiry(int shard, Inquire inquiry) {
    RemotePart part = parts.findRemotePart(shard);
    if (part != null && inquiry.sequence() < part.sequence) {
      part.resendRequest();
    } else if (inquiry.isContended()) {
      handleAwaited(shard);
      onContention();
    }
  }

  void handleAwaited(int shard) {
    RemotePart part = parts.findRemotePart(shard);
    if (part != null) {
      handleAwaited(part);
    }
  }

  void handleAwaited(Part part) {
    part.isAwaited = true;
    waitingRule.reviewWaits();
  }

  void reportCorrections(int shard, List<Correction> corrections) {
    if (!corrections.isEmpty()) {
      listener.onCorrections(shard, corrections);
    }
  }

  void onPartChanged() {
    waitPolicy.recordProgress(leader.getNowNs());
    advanceAttempt();
  }

  /** Gives up access that others wait for, if this attempt is stuck. */
  void onContention() {
    boolean isUndecided = state == State.PLANNING || state == State.PREPARING;
    long nowNs = leader.getNowNs();
    if (!isUndecided
        || (stage != null && stage.isInDoubt())
        || waitingRule.allowsNothing()
        || (state == State.PLANNING && listener.isPlanningOnTime())
        || !waitPolicy.isStuck(plan, leader.getLinks().getStuckTimeoutNs(), nowNs)
        || (isExclusive && parts.findSilentPart(nowNs) == null)) {
      return;
    }
    leader.incrementCounter("coordinator.stuck_yields");
    waitPolicy.recordStuckYield();
    withdrawStage();
    waitingRule.yieldEverything();
    advanceAttempt();
  }

  void onLeaderChanged(int shard) {
    RemotePart part = parts.findRemotePart(shard);
    if (part != null && part.state == Part.State.PENDING) {
      part.resendRequest();
    }
  }

  /** Resends and refuses as time requires. */
  void checkTimeouts(long nowNs) {
    RemotePart leaderless = state == State.PREPARING ? parts.findLeaderlessPart() : null;
    if (leaderless != null) {
      listener.onLeaderMissing(leaderless.shard);
    }
    if (state == State.ENDED) {
      return;
    }
    Refusal refusal = parts.findRefusal(state, deadlineNs, nowNs);
    if (refusal == null) {
      parts.resendDueRequests(nowNs);
    } else {
      failAttempt(Failure.REFUSED, refusal);
    }
  }

  void failAttempt(Failure failure, Refusal refusal) {
    if (state != State.ENDED) {
      abortAttempt();
      listener.onFailed(failure, refusal);
    }
  }

  private void handleWaiting(RemotePart part, Wait wait) {
    part.lastContactNs = leader.getNowNs();
    if (part.queuedAt == null || !part.queuedAt.position().equals(wait.position())) {
      waitPolicy.recordProgress(part.lastContactNs);
    }
    part.queuedAt = wait.isGated() ? null : wait;
    if (!wait.isGated()) {
      waitPolicy.recordRemoteWait();
    }
    listener.onWaiting(wait);
    advanceAttempt();
  }

  boolean isPreparing() {
    return state == State.PREPARING;
  }

  boolean isAwaitingFirstPlan() {
    return state == State.PLANNING && plan.contexts().isEmpty();
  }

  void advanceAttempt() {
    while (state == State.PREPARING) {
      if (waitingRule.isRestricted()) {
        if (waitingRule.applyScope()) {
          waitingRule.reviewWaits();
          return;
        }
        waitingRule.allowEverything();
        requestAccess();
      } else if (parts.hasPartIn(Part.State.PENDING)) {
        waitingRule.reviewWaits();
        return;
      } else if (parts.hasPartIn(Part.State.STALE) || waitPolicy.isStalePlanExpected()) {
        if (!parts.hasPartIn(Part.State.STALE) && ownUnits.tryAwaitTurn()) {
          continue;
        }
        state = State.PLANNING;
        if (parts.local.state == Part.State.STALE || waitPolicy.isStalePlanExpected()) {
          waitPolicy.recordPlanStaleInOwnUnits();
        }
        listener.onStale();
        return;
      } else if (sequentialCount < plan.contexts().size()) {
        sequentialCount++;
        requestAccess();
      } else if (ownUnits.takeUnits(listener.isPlanningInline())) {
        state = State.PREPARED;
        listener.onPrepared();
      }
    }
  }

  void requestAccess() {
    boolean isRoundTripPending = false;
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      requestPart(part);
      isRoundTripPending |= part.state == Part.State.PENDING;
    }
    if (isRoundTripPending) {
      releaseOwnUnits();
    }
    if (waitPolicy.shouldHoldOwnUnits(parts.local)) {
      requestPart(parts.local);
    }
  }

  private void requestPart(Part part) {
    if (sequentialCount < plan.contexts().size()) {
      parts.requestUpTo(part, OwnershipOrder.of(plan.contexts().get(sequentialCount - 1)));
    } else {
      parts.requestPlanned(part);
    }
  }

  void withdrawStage() {
    if (stage != null) {
      stage.withdrawPlan();
      stage = null;
    }
  }

  private void countConfirmation() {
    if (state == State.CONFIRMING && --pendingConfirmationCount == 0) {
      endAttempt();
      Objects.requireNonNull(onConfirmed).run();
    }
  }

  private void endAttempt() {
    state = State.ENDED;
    coordinator.removeAttempt(this);
    waitingRule.cancelGrace();
  }

  private void requireState(State expected) {
    if (state != expected) {
      throw new IllegalStateException(attemptId + " is " + state + ", expected " + expected);
    }
  }
}

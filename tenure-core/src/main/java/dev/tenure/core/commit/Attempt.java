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
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.ContextClaims;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
 * <p>Other shards are asked in parallel. The coordinator's own units are taken last, at the instant
 * of the decision, so they are never held across a round trip. An attempt that keeps losing them
 * falls back to holding them like any others.
 */
public final class Attempt {
  /**
   * How long a wait may be out of ownership order. Giving up a logged grant costs a replication
   * round.
   */
  private static final long WRITE_GRACE_NS = 8_000_000;

  /**
   * The grace of a wait for own units that the attempt has lost before, if its other units were
   * free.
   */
  private static final long LONG_GRACE_NS = 64_000_000;

  /** The grace of a read, and of an attempt for whose access others are probably waiting. */
  private static final long SHORT_GRACE_NS = 1_000_000;

  /** After this long without progress, an attempt gives up the access that others wait for. */
  private static final long STUCK_TIMEOUT_NS = 25_000_000;

  private static final long STUCK_TIMEOUT_PER_CONTEXT_NS = 20_000;
  private static final int MAX_STUCK_DOUBLINGS = 8;

  /**
   * Passing through a full queue of writers takes hundreds of milliseconds, and is not being stuck.
   */
  private static final int CONTENDED_STUCK_DOUBLINGS = 4;

  private static final int MAX_OWN_UNIT_LOSSES = 6;

  /** Receives an attempt's results. */
  public interface Listener {
    /** Every guard holds and all access is held. Commit or confirm before returning. */
    void onPrepared();

    /** The plan was stale. Prepare another or abort. */
    void onStale();

    /** The attempt has been aborted, and will never commit. */
    void onFailed(Failure failure, String reason);

    /** Reports why a part was stale, ahead of {@link #onStale}. Must not call the attempt. */
    default void onCorrections(int shard, List<Correction> corrections) {}

    /** A remote part is queued. The listener may abort the attempt. */
    default void onWaiting(Wait wait) {}

    /** The part on this shard is queued. Must not call the attempt. */
    default void onWaitingLocally() {}
  }

  /** Why an attempt failed. */
  public enum Failure {
    /** The deadline passed, a shard is unreachable, or a limit is exceeded. */
    REFUSED,
    /** A participant lost an unlogged grant in a change of leader. Another attempt may succeed. */
    ACCESS_LOST,
    LEADERSHIP_LOST
  }

  private enum State {
    PLANNING,
    PREPARING,
    PREPARED,
    CONFIRMING,
    ENDED
  }

  /** How much of the plan the attempt may hold. */
  private enum Scope {
    EVERYTHING,
    UP_TO_FRONTIER,
    NOTHING
  }

  final AttemptId id;

  private final Coordinator coordinator;
  private final LeaderTerm leader;
  final Listener listener;
  private final boolean isExclusive;
  private final long deadlineNs;
  private final Parts parts;
  private State state = State.PLANNING;
  private Scope scope = Scope.EVERYTHING;
  private Plan plan = new Plan(List.of(), false);
  private boolean isHoldingOwnUnits;
  private int ownUnitLossCount;
  private int stuckCount;
  private long lastProgressNs;
  private boolean hasWaited;
  private boolean hasQueuedBehindWriters;

  /**
   * How many contexts have been asked for one at a time; the plan's size once all are asked for.
   */
  private int sequentialCount;

  private Scheduler.@Nullable Cancellable graceTimer;
  private int pendingConfirmationCount;
  private @Nullable Runnable onConfirmed;

  Attempt(
      Coordinator coordinator,
      LeaderTerm leader,
      AttemptId id,
      long rank,
      long deadlineNs,
      Listener listener) {
    this.coordinator = coordinator;
    this.leader = leader;
    this.id = id;
    this.listener = listener;
    this.isExclusive = Demand.isExclusiveRank(rank);
    this.deadlineNs = deadlineNs;
    this.parts = new Parts(leader, id, rank, new LocalPart(leader, this));
    this.isHoldingOwnUnits =
        rank != Demand.SHARED_RANK || !leader.getOptions().isEnabled(Feature.OWN_UNITS_LAST);
  }

  /** Returns how many shards the current plan touches, counting the coordinator's. */
  public int getShardCount() {
    return parts.countPlannedShards();
  }

  /** Returns why this attempt makes no progress, or null if it does. */
  public @Nullable Stall findStall() {
    Part queued = parts.local.queuedAt == null ? null : parts.local;
    for (RemotePart part : parts.getRemoteParts()) {
      if (part.queuedAt != null) {
        queued = part;
      } else if (part.state == Part.State.PENDING && leader.getLinks().isSilent(part.shard)) {
        return new Stall(part.shard, true);
      }
    }
    return queued != null && leader.getNowNs() - lastProgressNs > STUCK_TIMEOUT_NS
        ? new Stall(queued.shard, false)
        : null;
  }

  /** Takes the access that {@code next} needs, keeping what it can of the previous plan's. */
  public void preparePlan(Plan next) {
    requireState(State.PLANNING);
    state = State.PREPARING;
    scope = Scope.EVERYTHING;
    boolean isParallel =
        leader.getOptions().isEnabled(Feature.PARALLEL_PREPARE) || !plan.contexts().isEmpty();
    sequentialCount = isParallel ? next.contexts().size() : 1;
    plan = next;
    parts.assignPlan(next.contexts(), next.hasEffect());
    requestAccess();
    onPartChanged();
  }

  /** Takes {@code claims} without logging them, and holds them until the attempt is aborted. */
  public void holdAccess(ContextClaims claims) {
    isHoldingOwnUnits = true;
    preparePlan(new Plan(List.of(claims), false));
  }

  /**
   * Gives up the coordinator's own units, which were kept for a new plan that now needs a round
   * trip.
   */
  public void releaseOwnUnits() {
    if (!shouldHoldOwnUnits() && parts.local.state != Part.State.IDLE) {
      leader.incrementCounter("coordinator.own_unit_losses");
      isHoldingOwnUnits = ++ownUnitLossCount >= MAX_OWN_UNIT_LOSSES;
      if (!shouldHoldOwnUnits()) {
        parts.local.releaseAccess();
      }
    }
  }

  /**
   * Appends the coordinator's effects and the decision as one atomic write, and frees its units.
   *
   * @param outcome the value of the plan's outcome unit, if it has one
   * @param onCommitted runs when the decision is durable, unless leadership ends first
   */
  public void commitPlan(byte @Nullable [] outcome, Runnable onCommitted) {
    requireState(State.PREPARED);
    List<DecisionLog.Notice> notices = new ArrayList<>(parts.getRemoteParts().size());
    for (RemotePart part : parts.getRemoteParts()) {
      if (part.state == Part.State.GRANTED) {
        notices.add(
            new DecisionLog.Notice(
                part.shard, part.getGrant(), part.hasOutcomeUnit() ? outcome : null));
      }
    }
    ShardUnits.applyEffects(leader, parts.local.planned, outcome, true);
    parts.local.releaseAccess();
    endAttempt();
    coordinator.decisions.logDecision(
        id, notices, hasWaited || isExclusive ? Urgency.IMMEDIATE : Urgency.SOON, onCommitted);
  }

  /**
   * Ends a plan that writes nothing. {@code callback} runs once every shard has confirmed that it
   * held the access until now, that it still leads, and that the state that was read is committed.
   */
  public void confirmPlan(Runnable callback) {
    requireState(State.PREPARED);
    state = State.CONFIRMING;
    onConfirmed = callback;
    pendingConfirmationCount = 1;
    for (RemotePart part : parts.getRemoteParts()) {
      if (part.state == Part.State.GRANTED) {
        pendingConfirmationCount++;
        part.requestConfirmation();
      }
    }
    parts.local.releaseAccess();
    leader.getLog().runAfterConfirmation(this::countConfirmation);
  }

  /** Releases everything. Has no effect on an attempt that has ended. */
  public void abortAttempt() {
    if (state != State.ENDED) {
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
    part.leaveWindow();
    switch (answer) {
      case Granted granted -> part.recordGrant(granted.grant());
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
      failAttempt(Failure.ACCESS_LOST, "shard " + shard + " changed its leader");
    }
  }

  void handleInquiry(int shard, Inquire inquiry) {
    RemotePart part = parts.findRemotePart(shard);
    if (part != null && inquiry.sequence() < part.sequence) {
      part.resendRequest();
    } else if (inquiry.isContended()) {
      onContention();
    }
  }

  void reportCorrections(int shard, List<Correction> corrections) {
    if (!corrections.isEmpty()) {
      listener.onCorrections(shard, corrections);
    }
  }

  void onPartChanged() {
    lastProgressNs = leader.getNowNs();
    advanceAttempt();
  }

  /**
   * Gives up access that others wait for, if this attempt is stuck. The timeout grows, so it cannot
   * starve.
   */
  void onContention() {
    long timeoutNs =
        (STUCK_TIMEOUT_NS + STUCK_TIMEOUT_PER_CONTEXT_NS * plan.contexts().size())
            << Math.min(stuckCount, MAX_STUCK_DOUBLINGS);
    boolean isUndecided = state == State.PLANNING || state == State.PREPARING;
    long nowNs = leader.getNowNs();
    if (!isUndecided
        || scope == Scope.NOTHING
        || nowNs - lastProgressNs < timeoutNs
        || (isExclusive && findSilentPart(nowNs) == null)) {
      return;
    }
    leader.incrementCounter("coordinator.stuck_yields");
    stuckCount++;
    scope = Scope.NOTHING;
    parts.yieldAll();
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
    RemotePart silent = findSilentPart(nowNs);
    boolean isExpired = nowNs - deadlineNs >= 0;
    if (silent != null
        && leader.getLinks().isUnreachable(silent.shard, silent.lastContactNs, nowNs)) {
      failAttempt(Failure.REFUSED, ShardLinks.describeUnreachable(silent.shard));
    } else if (isExpired) {
      failAttempt(
          Failure.REFUSED,
          "deadline exceeded while "
              + state.name().toLowerCase(Locale.ROOT)
              + (silent == null ? "" : ", waiting for shard " + silent.shard));
    }
    for (RemotePart part : parts.getRemoteParts()) {
      if (part.isOversized) {
        failAttempt(
            Failure.REFUSED,
            "the footprint on shard "
                + part.shard
                + " exceeds "
                + RemotePart.MAX_DEMAND_BYTES
                + " bytes");
      } else if (state != State.ENDED && part.state == Part.State.PENDING) {
        part.resendIfDue(nowNs);
      }
    }
  }

  void failAttempt(Failure failure, String reason) {
    if (state != State.ENDED) {
      abortAttempt();
      listener.onFailed(failure, reason);
    }
  }

  private void handleWaiting(RemotePart part, Wait wait) {
    part.lastContactNs = leader.getNowNs();
    if (part.queuedAt == null || !part.queuedAt.position().equals(wait.position())) {
      lastProgressNs = part.lastContactNs;
    }
    part.queuedAt = wait;
    hasWaited = true;
    hasQueuedBehindWriters |= wait.contendedKey() != null;
    listener.onWaiting(wait);
    advanceAttempt();
  }

  private void advanceAttempt() {
    while (state == State.PREPARING) {
      if (scope != Scope.EVERYTHING) {
        if (applyScope()) {
          return;
        }
        scope = Scope.EVERYTHING;
        requestAccess();
      } else if (parts.hasPartIn(Part.State.PENDING)) {
        startGraceIfWaiting();
        return;
      } else if (parts.hasPartIn(Part.State.STALE)) {
        state = State.PLANNING;
        listener.onStale();
        return;
      } else if (sequentialCount < plan.contexts().size()) {
        sequentialCount++;
        requestAccess();
      } else if (takeOwnUnits()) {
        state = State.PREPARED;
        listener.onPrepared();
      }
    }
  }

  /** Gives up what the scope excludes, and returns whether the reason for the scope remains. */
  private boolean applyScope() {
    if (scope == Scope.NOTHING) {
      if (parts.hasPartIn(Part.State.PENDING)) {
        parts.yieldAll();
      }
      return parts.hasPartIn(Part.State.PENDING);
    }
    Part frontier = parts.findFrontier();
    if (frontier != null) {
      if (frontier != parts.local) {
        releaseOwnUnits();
      }
      parts.yieldTo(frontier);
    }
    return parts.findFrontier() != null;
  }

  private void requestAccess() {
    boolean isRoundTripPending = false;
    for (RemotePart part : parts.getRemoteParts()) {
      requestPart(part);
      isRoundTripPending |= part.state == Part.State.PENDING;
    }
    if (isRoundTripPending) {
      releaseOwnUnits();
    }
    if (shouldHoldOwnUnits()) {
      requestPart(parts.local);
    }
  }

  /** Units that are only read are held after one loss, because readers share the round trip. */
  private boolean shouldHoldOwnUnits() {
    return isHoldingOwnUnits || (ownUnitLossCount > 0 && !Plan.hasAnyEffect(parts.local.planned));
  }

  private void requestPart(Part part) {
    if (sequentialCount < plan.contexts().size()) {
      parts.requestUpTo(part, OwnershipOrder.of(plan.contexts().get(sequentialCount - 1)));
    } else {
      parts.requestPlanned(part);
    }
  }

  /** Asks for the coordinator's own units, and returns whether they are granted. */
  private boolean takeOwnUnits() {
    if (isHoldingOwnUnits
        || !parts.local.tryGrantInstantly(parts.createDemand(parts.local.planned))) {
      parts.requestPlanned(parts.local);
    }
    return parts.local.state == Part.State.GRANTED || parts.local.state == Part.State.IDLE;
  }

  private void startGraceIfWaiting() {
    Part frontier = graceTimer == null ? parts.findFrontier() : null;
    if (frontier == null) {
      return;
    }
    boolean isDoublyContended = hasQueuedBehindWriters && frontier == parts.local;
    if (isDoublyContended) {
      // Taking own units last would win one queue only to lose the other, so take both in order.
      isHoldingOwnUnits = true;
      stuckCount = Math.max(stuckCount, CONTENDED_STUCK_DOUBLINGS);
    }
    boolean isUrgent = isDoublyContended || Objects.requireNonNull(frontier.queuedAt).isOutranked();
    // If the local queue is longer than the grace, every writer would lose until it holds its
    // units.
    long graceNs =
        frontier == parts.local && ownUnitLossCount > 0 && !hasWaited
            ? LONG_GRACE_NS
            : WRITE_GRACE_NS;
    graceTimer =
        leader.scheduleTask(
            plan.hasEffect() && !isUrgent ? graceNs : SHORT_GRACE_NS, this::endGrace);
  }

  private void endGrace() {
    graceTimer = null;
    if (state == State.PREPARING && scope == Scope.EVERYTHING && parts.findFrontier() != null) {
      leader.incrementCounter("coordinator.ordered_waits");
      scope = Scope.UP_TO_FRONTIER;
      advanceAttempt();
    }
  }

  private @Nullable RemotePart findSilentPart(long nowNs) {
    RemotePart silent = null;
    for (RemotePart part : parts.getRemoteParts()) {
      if (part.state == Part.State.PENDING
          && leader.getLinks().checkSilence(part.shard, part.lastContactNs, nowNs)
          && part.isAnswerOverdue(nowNs)) {
        silent = part;
      }
    }
    return silent;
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
    if (graceTimer != null) {
      graceTimer.cancel();
    }
  }

  private void requireState(State expected) {
    if (state != expected) {
      throw new IllegalStateException(id + " is " + state + ", expected " + expected);
    }
  }

  public AttemptId getId() {
    return id;
  }
}

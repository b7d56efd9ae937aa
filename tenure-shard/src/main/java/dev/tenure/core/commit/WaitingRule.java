package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.access.Wait;
import dev.tenure.core.environment.Scheduler;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says what one attempt may hold while it waits, and gives up the rest.
 *
 * <p>An attempt asks for everything at once. Its <em>frontier</em> is the earliest context for
 * which it waits. It keeps what it holds until another request waits for a part that extends beyond
 * the frontier. After a grace it then keeps only what precedes the frontier. Chains of lasting
 * waits thus point down the ownership order, and cannot form a cycle.
 *
 * <p>A gate has no position in that order, and its holders may wait for anything. So an attempt at
 * a gate gives up each awaited part without a grace, and asks for it again once the gate is open.
 */
final class WaitingRule {
  /** How much of the plan the attempt may hold. */
  private enum Scope {
    EVERYTHING,
    UP_TO_FRONTIER,
    /** What it has not given up at a gate, until that opens. */
    UNAWAITED,
    NOTHING
  }

  private final LeaderTerm leader;
  private final Attempt attempt;
  private final Parts parts;
  private final WaitPolicy waitPolicy;
  private final long rank;
  private Scope scope = Scope.EVERYTHING;
  private Scheduler.@Nullable Cancellable graceTimer;

  WaitingRule(LeaderTerm leader, Attempt attempt, Parts parts, WaitPolicy waitPolicy, long rank) {
    this.leader = leader;
    this.attempt = attempt;
    this.parts = parts;
    this.waitPolicy = waitPolicy;
    this.rank = rank;
  }

  /** Returns whether the attempt may hold only a part of its plan, or nothing. */
  boolean isRestricted() {
    return scope != Scope.EVERYTHING;
  }

  boolean allowsNothing() {
    return scope == Scope.NOTHING;
  }

  void allowEverything() {
    scope = Scope.EVERYTHING;
  }

  /** Gives up all that is held, until no request of the attempt is pending. */
  void yieldEverything() {
    scope = Scope.NOTHING;
    keepQueuePositions();
  }

  /** Gives up what the scope excludes, and returns whether the reason for the scope remains. */
  boolean applyScope() {
    if (scope == Scope.NOTHING) {
      if (parts.hasPartIn(Part.State.PENDING)) {
        keepQueuePositions();
      }
      return parts.hasPartIn(Part.State.PENDING);
    } else if (scope == Scope.UNAWAITED) {
      return isGated();
    }
    Part frontier = findFrontier();
    if (frontier != null) {
      if (frontier != parts.local) {
        waitPolicy.recordLastingRemoteWait();
        attempt.releaseOwnUnits();
      }
      yieldTo(frontier);
    }
    return findFrontier() != null;
  }

  /** Arranges to give up what the attempt's waits require. Changes no access in this task. */
  void reviewWaits() {
    if (isBlockingAtGate()) {
      leader.runBeforeFlush(this::yieldAtGate);
    }
    if (graceTimer == null && (mustYield() || isBlockingWithoutPlan())) {
      graceTimer = leader.scheduleTask(WaitPolicy.GRACE_NS, this::endGrace);
    }
  }

  void cancelGrace() {
    if (graceTimer != null) {
      graceTimer.cancel();
    }
  }

  private void endGrace() {
    graceTimer = null;
    if (isBlockingWithoutPlan()) {
      leader.incrementCounter("coordinator.queued_yields");
      parts.releaseAll();
    } else if (mustYield()) {
      leader.incrementCounter("coordinator.ordered_waits");
      scope = Scope.UP_TO_FRONTIER;
      if (findFrontier() == parts.local) {
        waitPolicy.recordYieldForOwnUnits();
      }
      attempt.listener.onYield();
      attempt.advanceAttempt();
    }
  }

  private boolean isBlockingAtGate() {
    return isGated() && attempt.isPreparing() && hasPart(WaitingRule::isBlocking);
  }

  private boolean isGated() {
    return hasPart(part -> part.isGated);
  }

  private boolean hasPart(Predicate<Part> filter) {
    for (Part part = parts.local; part != null; part = part.next) {
      if (filter.test(part)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isBlocking(Part part) {
    return part.isAwaited && !part.isGated && part.state != Part.State.IDLE;
  }

  private void yieldAtGate() {
    if (!isBlockingAtGate()) {
      return;
    }
    leader.incrementCounter("gate.yields");
    attempt.withdrawStage();
    for (Part part = parts.local; part != null; part = part.next) {
      if (isBlocking(part)) {
        part.releaseAccess();
      }
    }
    if (scope != Scope.NOTHING) {
      scope = Scope.UNAWAITED;
    }
    attempt.advanceAttempt();
  }

  /** The event of a carried grant may be queued for a slot that the grant's waiter occupies. */
  private boolean isBlockingWithoutPlan() {
    return attempt.isAwaitingFirstPlan() && parts.hasAwaitedPart();
  }

  /** Returns whether the attempt waits, and may hold access that keeps that wait from ending. */
  private boolean mustYield() {
    Part frontier = attempt.isPreparing() && !isRestricted() ? findFrontier() : null;
    if (frontier == null) {
      return false;
    }
    Wait wait = Objects.requireNonNull(frontier.queuedAt);
    if (wait.isOutranked() && frontier.contexts.size() > 1) {
      return true;
    }
    // The frontier's own shard grants in ownership order, and so holds only earlier contexts.
    for (Part part = parts.local; part != null; part = part.next) {
      if (part != frontier
          && part.state != Part.State.IDLE
          && (wait.isOutranked()
              || part == parts.local
              || (part.isAwaited && part.hasContextAfter(wait.position())))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the part with the earliest wait that obliges the attempt to give up access, or null.
   */
  private @Nullable Part findFrontier() {
    Part frontier = null;
    OwnershipOrder earliest = null;
    for (Part part = parts.local; part != null; part = part.next) {
      Wait wait = part.queuedAt;
      // An attempt with a rank may wait in any order, since those in its way give up.
      if (wait != null
          && (rank == Demand.SHARED_RANK || wait.isOutranked())
          && (earliest == null || wait.position().compareTo(earliest) < 0)) {
        frontier = part;
        earliest = wait.position();
      }
    }
    return frontier;
  }

  /** The local part is left alone if it has not been asked. */
  private void yieldTo(Part frontier) {
    Wait wait = Objects.requireNonNull(frontier.queuedAt);
    for (Part part = parts.local; part != null; part = part.next) {
      if (part == frontier) {
        continue;
      }
      if (wait.isOutranked()) {
        part.releaseAccess();
      } else if (part != parts.local || part.isAsked()) {
        parts.requestUpTo(part, wait.position());
      }
    }
    if (wait.isOutranked()) {
      keepQueuePosition(frontier);
    }
  }

  /** Gives up all that is held, and keeps only queue positions and unanswered requests. */
  private void keepQueuePositions() {
    for (Part part = parts.local; part != null; part = part.next) {
      if (part.state != Part.State.PENDING || part.queuedAt != null) {
        keepQueuePosition(part);
      }
    }
  }

  private void keepQueuePosition(Part part) {
    Wait wait = part.queuedAt;
    parts.requestSubset(part, position -> wait != null && position.equals(wait.position()));
  }
}

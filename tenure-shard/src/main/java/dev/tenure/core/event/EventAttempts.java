package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextClaims;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The current attempt of one event, and the priority and deadline with which the next starts. */
final class EventAttempts {
  /** An event that writes moves to exclusive admission after this many stale plans and yields. */
  private static final int MAX_SHARED_RETRIES = 16;

  /** A long follow-up with this many stale plans lacks access, not time, and frees its slot. */
  private static final int MAX_STALE_PLANS_FOR_RENEWAL = 4;

  /** A move to a shard without a leader also has a context whose home is elsewhere. */
  private static final int MAX_REROUTES = 4;

  /** How the event queues for access. It only ever rises. */
  private enum Priority {
    SHARED,
    LARGE,
    EXCLUSIVE
  }

  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Event event;
  private final long startedNs;
  private Priority priority;
  private long deadlineNs;

  /** Null until the first run of a shared event has shown that it needs one. */
  private @Nullable Attempt attempt;

  private int stalePlanCount;
  private int yieldCount;
  private int rerouteCount;

  /** Continues {@code adopted}, which has a carried grant, unless it is null or of no use. */
  EventAttempts(EventCoordinator events, EventSpec spec, Event event, @Nullable Attempt adopted) {
    this.events = events;
    this.leader = events.leader;
    this.spec = spec;
    this.event = event;
    this.startedNs = leader.getNowNs();
    this.deadlineNs = spec.deadlineNs();
    this.priority =
        spec.isExclusive() || !leader.isEnabled(Feature.SHARED_ADMISSION)
            ? Priority.EXCLUSIVE
            : Priority.SHARED;
    if (adopted != null) {
      attempt = continueAttempt(adopted);
    } else if (hasRank()) {
      attempt = startAttempt();
    }
  }

  boolean hasStarted() {
    return attempt != null;
  }

  /** Starts an attempt, which also enforces the deadline, unless the event has had one. */
  void startFirstAttempt() {
    if (attempt == null) {
      attempt = startAttempt();
    }
  }

  boolean hasCarriedGrant() {
    return attempt != null && attempt.getId().isCarried();
  }

  Attempt getCurrent() {
    return Objects.requireNonNull(attempt);
  }

  void abortAttempt() {
    if (attempt != null) {
      attempt.abortAttempt();
    }
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  int getStalePlanCount() {
    return stalePlanCount;
  }

  boolean hasRank() {
    return priority != Priority.SHARED;
  }

  boolean isExclusive() {
    return priority == Priority.EXCLUSIVE;
  }

  void recordStalePlan() {
    leader.incrementCounter("event.stale_plans");
    stalePlanCount++;
  }

  void recordYield() {
    yieldCount++;
  }

  /** Makes later attempts exclusive if {@code plan} starves, and returns whether it does. */
  boolean tryEscalate(Plan plan) {
    if (isExclusive() || stalePlanCount + yieldCount < MAX_SHARED_RETRIES || !plan.hasEffect()) {
      return false;
    }
    leader.incrementCounter("event.escalations");
    priority = Priority.EXCLUSIVE;
    return true;
  }

  /**
   * Returns whether a context that {@code plan} expects on {@code shard}, which has no leader, is
   * known to live elsewhere. Only that shard could correct a cached route to it, so the others are
   * asked instead.
   */
  boolean tryReroute(int shard, Plan plan) {
    for (ContextClaims claims : plan.contexts()) {
      if (claims.shard() != shard || claims.level() == 0 || rerouteCount == MAX_REROUTES) {
        continue;
      }
      int homeShard = events.nodeState.getCache().findHomeShard(claims.context());
      if (homeShard >= 0 && homeShard != shard) {
        rerouteCount++;
        return true;
      }
      events.fetcher.searchHome(claims.context());
    }
    return false;
  }

  /** Gives up all access. */
  void replaceAttempt() {
    abortAttempt();
    attempt = startAttempt();
  }

  /** Continues with an attempt that queues for all its contexts at once. */
  void rankIfLarge(Plan plan) {
    if (plan.isLarge() && !hasRank()) {
      leader.incrementCounter("event.large_plans");
      priority = Priority.LARGE;
      replaceAttempt();
    }
  }

  /** Continues with an attempt that has a deadline of its own, for the reads of an aborted run. */
  void startOverrunAttempt(Plan plan) {
    abortAttempt();
    attempt =
        events.coordinator.startAttempt(
            plan.isLarge() ? event.getPlanner().computeRank(false) : Demand.SHARED_RANK,
            leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS,
            event);
  }

  boolean isStarvedFollowUp() {
    return isLongFollowUpRunning() && stalePlanCount >= MAX_STALE_PLANS_FOR_RENEWAL;
  }

  /**
   * Gives later attempts of a long follow-up, whose deadline has passed during a run, another.
   * Another try would have a new time and seed, and so new cache misses, and no more CPU. A huge
   * read on snapshots gets one extension.
   */
  boolean tryRenewDeadline() {
    long extendedDeadlineNs = event.getPlanner().computeDeadlineNs();
    if (extendedDeadlineNs - deadlineNs > 0) {
      deadlineNs = extendedDeadlineNs;
      return true;
    }
    // An exclusive try needs its access for a whole run after the current one.
    long nextDeadlineNs =
        leader.getNowNs() + (spec.isExclusive() ? 3 : 1) * EventSpec.MAX_TIMEOUT_NS;
    if (!isLongFollowUpRunning()
        || isStarvedFollowUp()
        || nextDeadlineNs - startedNs > EventInput.MAX_FOLLOW_UP_DURATION_NS) {
      return false;
    }
    deadlineNs = nextDeadlineNs;
    return true;
  }

  private boolean isLongFollowUpRunning() {
    return spec.isLongFollowUp() && event.getPlanner().hasWorkerTask();
  }

  private Attempt startAttempt() {
    long rank = hasRank() ? event.getPlanner().computeRank(isExclusive()) : Demand.SHARED_RANK;
    Attempt started = events.coordinator.startAttempt(rank, deadlineNs, event);
    events.reportAttempt(started);
    return started;
  }

  private Attempt continueAttempt(Attempt adopted) {
    if (hasRank() || !adopted.tryAttachListener(event)) {
      adopted.abortAttempt();
      return startAttempt();
    }
    event.getPlanner().advanceTime(adopted.getCarriedTimeUs());
    events.reportAttempt(adopted);
    return adopted;
  }
}

package dev.tenure.core.event;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.Map;

/** Ends one event at this coordinator, so that another shard coordinates it. */
final class EventHandDown {
  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Event event;
  private final EventProposals proposals;
  private final EventAttempts attempts;
  private boolean hasRefreshedCopies;

  EventHandDown(
      EventCoordinator events, Event event, EventProposals proposals, EventAttempts attempts) {
    this.events = events;
    this.leader = events.leader;
    this.spec = event.getSpec();
    this.event = event;
    this.proposals = proposals;
    this.attempts = attempts;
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
      event.endEvent(new EventEnd.HandedDown(shard, context, HandedState.NONE, null, -1));
    }
  }

  boolean canHandDown() {
    return spec.canHandDown() && !attempts.isExclusive() && leader.isEnabled(Feature.HAND_DOWN);
  }

  void handDownEvent(int shard, ContextKey anchor) {
    event.endEvent(
        events.anchors.createHandDown(
            shard, anchor, spec, proposals.getCurrent(), event.getPlanner()));
  }

  /**
   * Returns whether it fetches the copies that a hand-down of the first plan for {@code anchor}
   * needs, and will then run {@code next}; see {@link ProvisionalPlans}.
   */
  boolean tryRefreshCopies(ContextClaims anchor, Runnable next) {
    if (hasRefreshedCopies || attempts.getStalePlanCount() > 0) {
      return false;
    }
    hasRefreshedCopies = true;
    Map<Integer, List<RangeRead>> reads =
        events.anchors.listReadsToRefresh(anchor, spec, proposals.getCurrent(), event.getPlanner());
    if (!reads.isEmpty()) {
      event.getPlanner().fetchUnits(reads, next);
    }
    return !reads.isEmpty();
  }
}

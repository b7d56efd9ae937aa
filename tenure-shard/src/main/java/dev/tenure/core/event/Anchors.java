package dev.tenure.core.event;

import dev.tenure.core.access.Wait;
import dev.tenure.core.commit.CarryRequest;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Chooses an event's <em>anchor</em>: the contended context at whose shard it is coordinated, so
 * that the contended units are not held across a round trip. It also records the waits from which
 * later events are routed.
 */
final class Anchors {
  private final EventCoordinator events;

  Anchors(EventCoordinator events) {
    this.events = events;
  }

  /** Returns the claims of {@code plan} on its anchor, or null if it has none. */
  @Nullable ContextClaims findAnchor(EventSpec spec, Plan plan, boolean canHandDown) {
    if (spec.handedDownFor() != null) {
      for (ContextClaims claims : plan.contexts()) {
        if (claims.level() > 0 && claims.context().equals(spec.handedDownFor())) {
          return claims;
        }
      }
    }
    return canHandDown ? events.contendedUnits.findContendedContext(plan, events.leader) : null;
  }

  /** Returns the end of an event that moves to {@code shard}, the home of {@code anchor}. */
  EventEnd.HandedDown createHandDown(
      int shard, ContextKey anchor, EventSpec spec, Proposal proposal, Planner planner) {
    Plan plan = proposal.getPlan();
    ContextClaims outcomeClaim = spec.outcomeClaim();
    if (outcomeClaim != null
        && spec.handedDownFor() == null
        && events.leader.isEnabled(Feature.CARRIED_GRANTS)
        && proposal.isWriteOrRejection()
        && CarryRequest.isSmallPlan(plan)) {
      CarryRequest carry = new CarryRequest(plan, outcomeClaim, planner.getRoutingContext());
      return new EventEnd.HandedDown(shard, anchor, HandedSlices.NONE, carry);
    }
    return new EventEnd.HandedDown(
        shard, anchor, HandedSlices.encodeSlices(plan, null, events.leader), null);
  }

  /**
   * Records a wait on another shard, and returns whether the event should be handed to that shard.
   */
  boolean recordRemoteWait(EventSpec spec, Wait wait, boolean canHandDown, long startedNs) {
    byte[] contendedKey = wait.contendedKey();
    if (contendedKey == null || wait.position().context().isSystem()) {
      return false;
    }
    long nowNs = events.leader.getNowNs();
    events.contendedUnits.markUnit(wait.position().context(), contendedKey, nowNs);
    if (!canHandDown && spec.handedDownFor() != null) {
      events.colocation.recordWait(spec.handedDownFor(), wait.position(), nowNs - startedNs);
    }
    return canHandDown;
  }

  void recordLocalWait(Wait wait) {
    byte[] contendedKey = wait.contendedKey();
    if (contendedKey != null && !wait.position().context().isSystem()) {
      events.contention.recordWait(wait.position().context(), contendedKey);
    }
  }
}

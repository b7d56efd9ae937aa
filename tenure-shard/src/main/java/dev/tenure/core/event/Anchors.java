package dev.tenure.core.event;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.access.Wait;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.CarryRequest;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.relocation.Obstacle;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Map;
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
    if (!canHandDown) {
      return null;
    }
    ContextClaims contended = events.contendedUnits.findContendedContext(plan, events.leader);
    return contended != null ? contended : NearLimits.findContext(plan, events);
  }

  /**
   * Returns what to fetch again before a hand-down for {@code anchor}; see {@link
   * ProvisionalPlans}.
   */
  Map<Integer, List<RangeRead>> listReadsToRefresh(
      ContextClaims anchor, EventSpec spec, Proposal proposal, Planner planner) {
    return canCarryGrant(spec, proposal)
            && !HandedRuns.isReusable(events, proposal, anchor.context())
        ? ProvisionalPlans.listUnfetchedReads(
            proposal.getPlan(), anchor.shard(), planner, events.leader)
        : Map.of();
  }

  /** Returns the end of an event that moves to {@code shard}, the home of {@code anchor}. */
  EventEnd.HandedDown createHandDown(
      int shard, ContextKey anchor, EventSpec spec, Proposal proposal, Planner planner) {
    Plan plan = proposal.getPlan();
    byte[] fetchedSlices = planner.encodeFetchedSlices(shard);
    ContextClaims outcomeClaim = spec.outcomeClaim();
    CarryRequest carry = null;
    if (outcomeClaim != null && canCarryGrant(spec, proposal)) {
      carry =
          new CarryRequest(
              plan,
              outcomeClaim,
              planner.getRoutingContext(),
              fetchedSlices,
              HandedRuns.encodeRuns(events, proposal, planner, shard, anchor));
    }
    if (events.contendedUnits.findContendedContext(plan, events.leader) == null) {
      NearLimits.cacheAddition(plan, events);
    }
    byte[] state =
        carry == null
            ? HandedState.encodeState(
                List.of(), ProvisionalPlans.NONE, null, fetchedSlices, plan, null, events.leader)
            : HandedState.NONE;
    return new EventEnd.HandedDown(shard, anchor, state, carry, planner.getRoutingShard());
  }

  /**
   * Records a wait on another shard, and returns whether the event should be handed to that shard.
   */
  boolean recordRemoteWait(
      EventSpec spec, Plan plan, Planner planner, Wait wait, boolean canHandDown) {
    ContextKey context = wait.position().context();
    // A queue behind a move, or behind another event with a rank, ends with that event.
    if (SystemContexts.isSharedTable(context) || wait.isOutranked() || wait.isGated()) {
      return false;
    } else if (SystemContexts.isPublication(context)) {
      return canHandDown && recordPublicationWait(spec, plan, planner, context);
    }
    recordObstacle(spec, plan, planner, context, wait.position().shard());
    byte[] contendedKey = wait.contendedKey();
    if (contendedKey == null
        || (hasContendedCaller(spec, planner) && !readsExactly(plan, context, contendedKey))) {
      return false;
    }
    events.contendedUnits.markUnit(context, contendedKey, events.leader.getNowNs());
    if (tryRedirectSender(spec, plan, wait, contendedKey)) {
      return true;
    }
    return canHandDown;
  }

  /** Records that {@code attempt} has been asked to prepare {@code plan}. */
  void recordPrepare(EventSpec spec, Plan plan, Planner planner, Attempt attempt) {
    ContextKey anchor = spec.handedDownFor();
    // The sender's part is prepared again if it has carried no grant, which no move would change.
    int senderShard = spec.outcomeClaim() == null ? -1 : spec.outcomeClaim().shard();
    int shard = anchor == null ? -1 : attempt.findDependentShard(senderShard);
    if (anchor != null && shard >= 0) {
      recordObstacle(spec, plan, planner, anchor, shard);
    }
  }

  void recordLocalWait(Wait wait) {
    byte[] contendedKey = wait.contendedKey();
    ContextKey context = wait.position().context();
    if (contendedKey != null && !SystemContexts.isSharedTable(context) && !wait.isOutranked()) {
      events.contention.recordWait(context, contendedKey);
    }
  }

  private boolean canCarryGrant(EventSpec spec, Proposal proposal) {
    return spec.outcomeClaim() != null
        && spec.handedDownFor() == null
        && events.leader.isEnabled(Feature.CARRIED_GRANTS)
        && proposal.isWriteOrRejection()
        && CarryRequest.isSmallPlan(proposal.getPlan());
  }

  /**
   * Returns whether the event's routing context is on this shard and contended. Another coordinator
   * would hold it across a round trip, and the event probably waits only for that caller's others.
   */
  private boolean hasContendedCaller(EventSpec spec, Planner planner) {
    ContextKey caller = planner.getRoutingContext();
    return spec.handedDownFor() == null
        && caller != null
        && planner.getRoutingShard() == events.leader.getShard()
        && events.contention.isContended(caller);
  }

  /**
   * Marks the published key {@code context}, for which an event has waited behind another shard's,
   * and returns whether it is now that event's anchor.
   */
  private boolean recordPublicationWait(
      EventSpec spec, Plan plan, Planner planner, ContextKey context) {
    if (hasContendedCaller(spec, planner)) {
      return false;
    }
    events.contendedUnits.markUnit(context, UnitKeys.ENTRIES, events.leader.getNowNs());
    ContextClaims anchor = events.contendedUnits.findContendedContext(plan, events.leader);
    return anchor != null && anchor.context().equals(context);
  }

  /** Two such units on two shards must be gathered, which only a handed-down event starts. */
  private boolean readsExactly(Plan plan, ContextKey context, byte[] key) {
    for (ContextClaims claims : plan.contexts()) {
      if (claims.context().equals(context)) {
        ClaimCursor claim = events.leader.borrowCursor().moveTo(claims);
        return claim.advanceTo(key)
            && claim.getGuardTag() == GuardTag.EXACT
            && claim.isKeyOfKind(UnitKeys.FIELDS);
      }
    }
    return false;
  }

  /**
   * Tells the sender of a handed-down request about a contended unit that precedes its anchor, and
   * returns whether it did. With two anchors, each one's events would hold what the other's need,
   * and every event would wait for a grace. Every contended unit precedes a published key.
   */
  private boolean tryRedirectSender(EventSpec spec, Plan plan, Wait wait, byte[] contendedKey) {
    ContextClaims anchor = findAnchor(spec, plan, /* canHandDown= */ false);
    ContextClaims outcomeClaim = spec.outcomeClaim();
    if (outcomeClaim == null) {
      return false;
    }
    // The sender's own contexts are contended by the requests of one caller, which end soon.
    boolean isEarlier =
        anchor != null
            && outcomeClaim.shard() != wait.position().shard()
            && wait.position().compareTo(OwnershipOrder.of(anchor)) < 0;
    if (!isEarlier && !isAnchoredAtPublication(spec)) {
      return false;
    }
    events.leader.incrementCounter("event.redirections");
    Contended notice = new Contended(wait.position().context(), contendedKey);
    events.leader.sendMessage(outcomeClaim.shard(), notice, Urgency.IMMEDIATE);
    return true;
  }

  private static boolean isAnchoredAtPublication(EventSpec spec) {
    return spec.handedDownFor() != null && SystemContexts.isPublication(spec.handedDownFor());
  }

  private void recordObstacle(
      EventSpec spec, Plan plan, Planner planner, ContextKey context, int shard) {
    ContextKey anchor = spec.handedDownFor();
    if (anchor != null
        && !context.isSystem()
        && !isAnchoredAtPublication(spec)
        && plan.hasEffect()
        && !plan.isLarge()) {
      events.leader.incrementCounter("relocation.obstacles");
      events.relocation.recordObstacle(
          new Obstacle(plan, anchor, planner.getRoutingContext(), context, shard));
    }
  }
}

package dev.tenure.core.event;

import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.CounterCodec;
import org.jspecify.annotations.Nullable;

/**
 * Finds the remote counters of which a plan takes one of the last units. Escrow admits few such
 * plans at once, so in a race the others would each prepare, wait and only then be handed down.
 */
final class NearLimits {
  /** A counter is near its limit if so many equal additions would pass it. */
  private static final int NEAR_ADDITION_COUNT = 4;

  private NearLimits() {}

  /**
   * Returns the earliest context with such a counter, or null. A plan that writes several other
   * shards has none, since it needs a round trip wherever it is coordinated.
   */
  static @Nullable ContextClaims findContext(Plan plan, EventCoordinator events) {
    ContextClaims found = null;
    int writtenShard = -1;
    for (int index = 0; index < plan.contexts().size() && !plan.isLarge(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      if (!claims.hasEffect() || claims.shard() == events.leader.getShard()) {
        continue;
      } else if (writtenShard >= 0 && claims.shard() != writtenShard) {
        return null;
      }
      writtenShard = claims.shard();
      if (found == null && claims.affectsCache() && findKey(claims, events) != null) {
        found = claims;
      }
    }
    return found == null || hasContendedOwnContext(plan, events) ? null : found;
  }

  /** Another coordinator would hold such a context across a round trip. */
  private static boolean hasContendedOwnContext(Plan plan, EventCoordinator events) {
    for (ContextClaims claims : plan.contexts()) {
      if (claims.shard() == events.leader.getShard()
          && events.contention.isContended(claims.context())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Assumes that the handed-down {@code plan} commits. No hand-down corrects the cache, so a
   * counter would otherwise seem near its limit for ever. A plan that is rejected by it is
   * prepared.
   */
  static void cacheAddition(Plan plan, EventCoordinator events) {
    ContextClaims claims = findContext(plan, events);
    if (claims != null) {
      events.nodeState.getCache().applyEffects(claims);
    }
  }

  /** Returns the key of the first such counter of {@code claims}, or null. */
  static byte @Nullable [] findKey(ContextClaims claims, EventCoordinator events) {
    for (ClaimCursor claim = events.leader.borrowCursor().moveTo(claims);
        claim.advanceToUpdate(); ) {
      if (claim.getEffectTag() != EffectTag.ADD || claim.getGuardTag() != GuardTag.INTERVAL) {
        continue;
      }
      byte[] key = claim.copyKey();
      byte[] value = events.nodeState.getCache().findValue(claims.shard(), claims.context(), key);
      double bound = claim.getDelta() > 0 ? claim.getMax() : claim.getMin();
      if (value != null
          && CounterCodec.isCounter(value, 0)
          && (bound - CounterCodec.decode(value)) / claim.getDelta() + 1 < NEAR_ADDITION_COUNT) {
        return key;
      }
    }
    return null;
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.UnitKeys;

/**
 * Decides how long the commit notices of a plan that nobody waits for may wait for a piggyback.
 *
 * <p>Additions and entries rarely conflict, and whoever needs them queues for their access, which
 * hastens the notice. Other effects must not linger: an assigned field conflicts with its next use,
 * runs read headers and edges before they take access, and a follow-up starts only once applied.
 */
final class NoticeUrgency {
  private NoticeUrgency() {}

  static Urgency chooseUrgency(Plan plan, int coordinatorShard, ClaimCursor cursor) {
    for (int index = 0; index < plan.contexts().size(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      if (claims.hasEffect() && !canLinger(claims, claims.shard() == coordinatorShard, cursor)) {
        return Urgency.SOON;
      }
    }
    return Urgency.BACKGROUND;
  }

  private static boolean canLinger(ContextClaims claims, boolean isOwn, ClaimCursor claim) {
    if (claims.context().isSystem()) {
      return isOwn;
    }
    for (claim.moveTo(claims); claim.advanceToUpdate(); ) {
      if (claim.hasEffect()
          && !claim.isKeyOfKind(UnitKeys.ENTRIES)
          && !(claim.isKeyOfKind(UnitKeys.FIELDS)
              && (isOwn || claim.getEffectTag() == EffectTag.ADD))) {
        return false;
      }
    }
    return true;
  }
}

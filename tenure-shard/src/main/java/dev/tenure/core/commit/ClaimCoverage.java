package dev.tenure.core.commit;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Guard;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Decides whether granted access also validates a later plan that only reads. So an event that
 * finds a quota exhausted when it takes that unit last is rejected without another round of
 * prepares, during which the quota could change again.
 */
final class ClaimCoverage {
  private ClaimCoverage() {}

  /** Both lists are in ownership order. */
  static boolean coversReads(List<ContextClaims> granted, List<ContextClaims> needed) {
    for (ContextClaims claims : needed) {
      int index = Collections.binarySearch(granted, claims, OwnershipOrder.CLAIM_ORDER);
      if (index < 0) {
        return false;
      }
      List<Claim> heldClaims = granted.get(index).claims();
      for (Claim claim : claims.claims()) {
        Claim held = Claim.findClaim(heldClaims, claim.key());
        if (held == null || claim.hasEffect() || !impliesGuard(held.guard(), claim.guard())) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean impliesGuard(Guard held, Guard needed) {
    return switch (needed) {
      case Guard.Presence presence -> held == presence;
      case Guard.Exact exact ->
          held instanceof Guard.Exact other && Arrays.equals(exact.value(), other.value());
      case Guard.Interval interval ->
          held instanceof Guard.Interval other
              && interval.min() <= other.min()
              && other.max() <= interval.max();
      case Guard.Digest _, Guard.Range _ -> false;
    };
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;

/**
 * Writes the units of a large, decided demand over several tasks, into the log entry of its
 * decision. Their exclusive access is held meanwhile, so other events treat them as prepared.
 *
 * <p>Units that others may write meanwhile are not deferred, since the store must receive their
 * writes in log order. Those are escrow counters, and the system contexts other than the outbox.
 */
final class SlicedCommit implements ShardLog.DeferredWriter {
  /** A demand with more claims is never granted without holding its access. */
  private static final int SLICE_CLAIMS = 2 * SlicedValidation.MAX_UNSLICED_CLAIMS;

  private final LeaderTerm leader;
  private final Demand demand;
  private final Runnable onApplied;
  private final ClaimCursor claim = new ClaimCursor();
  private int nextContextIndex;

  /** The size of the written claims of that context. */
  private int writtenBytes;

  SlicedCommit(LeaderTerm leader, Demand demand, Runnable onApplied) {
    this.leader = leader;
    this.demand = demand;
    this.onApplied = onApplied;
  }

  static boolean isNeeded(Demand demand) {
    int claimCount = 0;
    for (int index = 0; index < demand.contexts().size() && claimCount <= SLICE_CLAIMS; index++) {
      ContextClaims claims = demand.contexts().get(index);
      claimCount += canDefer(claims) ? claims.getClaimCount() : 0;
    }
    return claimCount > SLICE_CLAIMS;
  }

  static boolean canDefer(ContextClaims claims) {
    return claims.hasEffect()
        && (!claims.context().isSystem() || claims.context().equals(SystemContexts.OUTBOX));
  }

  @Override
  public boolean writeSlice() {
    int claimCount = 0;
    while (claimCount < SLICE_CLAIMS && nextContextIndex < demand.contexts().size()) {
      ContextClaims claims = demand.contexts().get(nextContextIndex);
      if (canDefer(claims) && claims.getStart() + writtenBytes < claims.getEnd()) {
        claimCount += writeClaims(claims, SLICE_CLAIMS - claimCount);
      } else {
        nextContextIndex++;
        writtenBytes = 0;
      }
    }
    if (nextContextIndex < demand.contexts().size()) {
      return false;
    }
    onApplied.run();
    return true;
  }

  /** Writes about {@code targetCount} further claims, and returns their count. */
  private int writeClaims(ContextClaims claims, int targetCount) {
    int start = claims.getStart() + writtenBytes;
    int count = 0;
    for (claim.moveTo(claims.getData(), start, claims.getEnd()); claim.advance(); ) {
      if (++count >= targetCount && (claims.context().isSystem() || isBeyondFields())) {
        break;
      }
    }
    writtenBytes = claim.getClaimEnd() - claims.getStart();
    leader.units.applyDeferredEffects(claims, start, claim.getClaimEnd(), demand.timeUs());
    return count;
  }

  /** Only the header guards a final field, so no fetch may see one without the other. */
  private boolean isBeyondFields() {
    return UnitKeys.compare(
            claim.getData(), claim.getKeyOffset(), claim.getKeyLength(), UnitKeys.OWNERS)
        >= 0;
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Guard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * {@link ShardUnits#validateClaims} of a large demand, spread over several tasks. The access is
 * held meanwhile, so a guard that has been checked still holds at the end.
 */
final class SlicedValidation {
  /** The work of one task, in the unit of {@link Guard.Range#cost}. */
  private static final int SLICE_COST = 8192;

  /** A whole window of events may each validate ranges of this cost before the next heartbeat. */
  private static final int MAX_UNSLICED_RANGE_COST = 1024;

  /** A guard needs a look-up, which costs as much as several units of a range. */
  private static final int CLAIM_COST = 4;

  static final int MAX_UNSLICED_CLAIMS = SLICE_COST / CLAIM_COST;

  private final LeaderTerm leader;
  private final Demand demand;
  private final boolean isCoordinatedHere;
  private final Consumer<List<Correction>> onValidated;
  private final List<Correction> corrections = new ArrayList<>();
  private int nextContextIndex;

  /** The size of the validated claims of that context. */
  private int validatedBytes;

  private boolean isCancelled;

  /** Starts validating in a later task. */
  SlicedValidation(
      LeaderTerm leader,
      Demand demand,
      boolean isCoordinatedHere,
      Consumer<List<Correction>> onValidated) {
    this.leader = leader;
    this.demand = demand;
    this.isCoordinatedHere = isCoordinatedHere;
    this.onValidated = onValidated;
    leader.slices.addSlice(this::validateSlice);
  }

  static boolean isNeeded(Demand demand, ClaimCursor cursor) {
    long cost = 0;
    long rangeCost = 0;
    for (int index = 0; index < demand.contexts().size(); index++) {
      ContextClaims claims = demand.contexts().get(index);
      cost += (long) CLAIM_COST * claims.getClaimCount();
      rangeCost += claims.getRangeCost();
      if (cost + rangeCost > SLICE_COST || rangeCost > MAX_UNSLICED_RANGE_COST) {
        return true;
      }
    }
    return false;
  }

  /** Must be called when the access is replaced or released. */
  void cancel() {
    isCancelled = true;
  }

  private void validateSlice() {
    if (isCancelled) {
      return;
    }
    leader.incrementCounter("access.validation_slices");
    long cost = 0;
    while (cost < SLICE_COST && nextContextIndex < demand.contexts().size()) {
      ContextClaims claims = demand.contexts().get(nextContextIndex);
      int start = claims.getStart() + validatedBytes;
      ClaimCursor claim = leader.borrowCursor().moveTo(claims.getData(), start, claims.getEnd());
      while (cost < SLICE_COST && claim.advance()) {
        cost += claim.getGuardTag() == GuardTag.ANY ? 1 : (long) CLAIM_COST + claim.getRangeCost();
      }
      int end = claim.getClaimEnd();
      leader.units.validateGuards(
          claims, start, end, /* isHeld= */ false, isCoordinatedHere, corrections);
      validatedBytes = end - claims.getStart();
      if (end == claims.getEnd()) {
        nextContextIndex++;
        validatedBytes = 0;
      }
    }

    if (nextContextIndex < demand.contexts().size()) {
      leader.slices.addSlice(this::validateSlice);
    } else {
      leader.units.validateTimeAndSize(demand, isCoordinatedHere, corrections);
      onValidated.accept(corrections);
    }
  }
}

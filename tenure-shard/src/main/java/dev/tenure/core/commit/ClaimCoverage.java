package dev.tenure.core.commit;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a grant <em>covers</em> a later plan: its guards imply the plan's, and it holds
 * exclusively whatever the plan writes differently. That plan then needs no further prepare.
 */
final class ClaimCoverage {
  private final ClaimCursor held = new ClaimCursor();
  private final ClaimCursor needed = new ClaimCursor();

  /**
   * Both lists are in ownership order.
   *
   * @param wholeContext see {@link CarriedGrant#wholeContext}
   */
  boolean coversPlan(
      List<ContextClaims> granted, @Nullable Slice wholeContext, List<ContextClaims> planned) {
    for (ContextClaims claims : planned) {
      int index = Collections.binarySearch(granted, claims, OwnershipOrder.CLAIM_ORDER);
      if (index < 0 || !coversContext(granted.get(index), wholeContext, claims)) {
        return false;
      }
    }
    return true;
  }

  private boolean coversContext(
      ContextClaims granted, @Nullable Slice wholeContext, ContextClaims planned) {
    if (granted.equals(planned)) {
      return true;
    }
    if (!planned.context().isSystem()) {
      held.moveToFirst(granted);
      needed.moveToFirst(planned);
      if (held.hasEffect() && held.getGuardTag() == GuardTag.ABSENT) {
        // The writer of a header excludes every other event, and a new context has no units.
        return holdsForUnits(planned, List.of());
      } else if (needed.hasEffect() && !isSameClaim()) {
        // Only the participant can check the recalls and the times that a header's change needs.
        return false;
      } else if (wholeContext != null && wholeContext.context().equals(planned.context())) {
        // The run read the node's cache, in which a late fetch may have replaced the carried state.
        return holdsForUnits(planned, wholeContext.units());
      }
    }
    return coversUnits(granted, planned);
  }

  private boolean coversUnits(ContextClaims granted, ContextClaims planned) {
    // The offset of the first granted claim whose key does not precede the needed one.
    int start = granted.getStart();
    for (needed.moveTo(planned); needed.advance(); ) {
      held.moveTo(granted.getData(), start, granted.getEnd());
      int order;
      do {
        if (!held.advance()) {
          return false;
        }
        order = compareKeys();
        if (order > 0) {
          return false;
        } else if (order < 0) {
          start = held.getClaimEnd();
        }
      } while (order < 0 || !impliesGuard() || !allowsEffect());
    }
    return true;
  }

  private int compareKeys() {
    return UnitKeys.compare(
        held.getData(),
        held.getKeyOffset(),
        held.getKeyLength(),
        needed.getData(),
        needed.getKeyOffset(),
        needed.getKeyLength());
  }

  private boolean isSameClaim() {
    return Arrays.equals(
        held.getData(),
        held.getClaimOffset(),
        held.getClaimEnd(),
        needed.getData(),
        needed.getClaimOffset(),
        needed.getClaimEnd());
  }

  private boolean impliesGuard() {
    if (held.isRange() || needed.isRange()) {
      return isSameClaim();
    }
    GuardTag neededTag = needed.getGuardTag();
    return neededTag == GuardTag.ANY
        || switch (held.getGuardTag()) {
          case ABSENT -> needed.holdsFor(null, 0, 0);
          case EXACT ->
              needed.holdsFor(held.getData(), held.getGuardOffset(), held.getGuardLength());
          case PRESENT -> neededTag == GuardTag.PRESENT;
          case DIGEST ->
              neededTag == GuardTag.DIGEST
                  && needed.isGuardEqualTo(
                      held.getData(), held.getGuardOffset(), held.getGuardLength());
          case INTERVAL ->
              neededTag == GuardTag.INTERVAL
                  && needed.getMin() <= held.getMin()
                  && held.getMax() <= needed.getMax();
          case ANY, RANGE, UNITS -> false;
        };
  }

  /** The other holders of an escrow allow for the granted delta or for none, but for no other. */
  private boolean allowsEffect() {
    return !needed.hasEffect()
        || held.getMode() == AccessMode.EXCLUSIVE
        || (needed.getEffectTag() == EffectTag.ADD
            && held.getEffectTag() == EffectTag.ADD
            && needed.getDelta() == held.getDelta());
  }

  /** Returns whether the guards of {@code planned} hold for a context with the sorted units. */
  private boolean holdsForUnits(ContextClaims planned, List<Unit> units) {
    int index = 0;
    for (needed.moveTo(planned); needed.advance(); ) {
      while (index < units.size() && compareNeededKey(units.get(index)) > 0) {
        index++;
      }
      byte[] value =
          index < units.size() && compareNeededKey(units.get(index)) == 0
              ? units.get(index).value()
              : null;
      if (needed.isRange()
          ? !holdsForRange(units.subList(index, units.size()))
          : !needed.holdsFor(value, 0, value == null ? 0 : value.length)) {
        return false;
      }
    }
    return true;
  }

  private int compareNeededKey(Unit unit) {
    return UnitKeys.compare(
        needed.getData(), needed.getKeyOffset(), needed.getKeyLength(), unit.key());
  }

  private boolean holdsForRange(List<Unit> unitsFromStart) {
    Guard.Range range = (Guard.Range) needed.decodeClaim().guard();
    List<Unit> units =
        unitsFromStart.stream()
            .takeWhile(unit -> UnitKeys.compare(unit.key(), range.end()) < 0)
            .toList();
    return Arrays.equals(range.digest(), Digests.digestUnits(units));
  }
}

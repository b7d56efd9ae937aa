package dev.tenure.core.access;

import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import org.jspecify.annotations.Nullable;

/**
 * The holders of one unit, all in one mode.
 *
 * <p>Under escrow the counter will end between {@code value + pendingDecrease} and {@code value +
 * pendingIncrease}, depending on which holders commit. Every holder's guard holds in every case
 * exactly if that interval lies within {@code [floor, ceiling]}, so the check takes constant time.
 */
final class UnitAccess {
  final AccessMode mode;

  /** When the holders were last told that others wait for them. */
  long lastReportNs;

  private @Nullable Hold oldest;
  private @Nullable Hold newest;
  private long pendingDecrease;
  private long pendingIncrease;

  // A release leaves these too tight. They are recomputed only when that would make a request wait.
  private long floor = Long.MIN_VALUE;
  private long ceiling = Long.MAX_VALUE;

  UnitAccess(AccessMode mode, long nowNs) {
    this.mode = mode;
    this.lastReportNs = nowNs;
  }

  @Nullable Hold getOldestHold() {
    return oldest;
  }

  void addHold(Hold hold) {
    hold.previous = newest;
    if (newest == null) {
      oldest = hold;
    } else {
      newest.next = hold;
    }
    newest = hold;
    if (mode == AccessMode.ESCROW) {
      pendingDecrease += getDecrease(hold.claim);
      pendingIncrease += getIncrease(hold.claim);
      narrowBounds(hold.claim);
    }
  }

  void removeHold(Hold hold) {
    if (hold.previous == null) {
      oldest = hold.next;
    } else {
      hold.previous.next = hold.next;
    }
    if (hold.next == null) {
      newest = hold.previous;
    } else {
      hold.next.previous = hold.previous;
    }
    // A dead hold in the old generation would otherwise keep every later one alive.
    hold.previous = null;
    hold.next = null;
    if (mode == AccessMode.ESCROW) {
      pendingDecrease -= getDecrease(hold.claim);
      pendingIncrease -= getIncrease(hold.claim);
    }
  }

  /**
   * Decides whether {@code claim} can join the escrow holders of a counter that has {@code value}.
   */
  Verdict evaluateEscrow(Claim claim, long value) {
    Guard.Interval guard = (Guard.Interval) claim.guard();
    long lowest = value + pendingDecrease;
    long highest = value + pendingIncrease;
    if (lowest > value || highest < value) {
      // Overflow: the only holder planned on a stale value, and is about to plan again.
      return Verdict.WAIT;
    }
    if (highest < guard.min() || lowest > guard.max()) {
      return Verdict.TURN_BACK;
    }
    if (lowest < guard.min() || highest > guard.max()) {
      return Verdict.WAIT;
    }
    lowest += getDecrease(claim);
    highest += getIncrease(claim);
    if (lowest < floor || highest > ceiling) {
      recomputeBounds();
    }
    return lowest < floor || highest > ceiling ? Verdict.WAIT : Verdict.GRANT;
  }

  private void recomputeBounds() {
    floor = Long.MIN_VALUE;
    ceiling = Long.MAX_VALUE;
    for (Hold hold = oldest; hold != null; hold = hold.next) {
      narrowBounds(hold.claim);
    }
  }

  private void narrowBounds(Claim claim) {
    // A guard constrains the value before the holder's own delta, which the pending sums include.
    Guard.Interval guard = (Guard.Interval) claim.guard();
    floor = Math.max(floor, guard.min() + getDecrease(claim));
    ceiling = Math.min(ceiling, guard.max() + getIncrease(claim));
  }

  private static long getDecrease(Claim claim) {
    return claim.effect() instanceof Effect.Add add ? Math.min(add.delta(), 0) : 0;
  }

  private static long getIncrease(Claim claim) {
    return claim.effect() instanceof Effect.Add add ? Math.max(add.delta(), 0) : 0;
  }
}

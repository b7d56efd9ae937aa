package dev.tenure.core.commit;

import dev.tenure.core.access.Wait;

/**
 * The contention that one attempt has met, and what follows from it: the length of its grace, when
 * it counts as stuck, and whether it holds its own units while other shards prepare. These choices
 * affect progress, never a result.
 */
final class WaitPolicy {
  /**
   * How long a wait may be out of ownership order. Giving up a logged grant costs a replication
   * round.
   */
  private static final long WRITE_GRACE_NS = 8_000_000;

  /**
   * The grace of a wait for own units that the attempt has lost before, if its other units were
   * free.
   */
  private static final long LONG_GRACE_NS = 64_000_000;

  private static final int MAX_GRACE_DOUBLINGS = 3;

  /** The grace of a read, and of an attempt for whose access others are probably waiting. */
  private static final long SHORT_GRACE_NS = 1_000_000;

  private static final long STUCK_TIMEOUT_PER_CONTEXT_NS = 20_000;
  private static final int MAX_STUCK_DOUBLINGS = 8;

  /**
   * Passing through a full queue of writers takes hundreds of milliseconds, and is not being stuck.
   */
  private static final int CONTENDED_STUCK_DOUBLINGS = 4;

  private static final int MAX_OWN_UNIT_LOSSES = 6;

  private boolean isHoldingOwnUnits;
  private int ownUnitLossCount;
  private int stuckCount;
  private long lastProgressNs;
  private boolean hasWaitedRemotely;
  private boolean hasQueuedBehindWriters;

  WaitPolicy(boolean isHoldingOwnUnits) {
    this.isHoldingOwnUnits = isHoldingOwnUnits;
  }

  void recordProgress(long nowNs) {
    lastProgressNs = nowNs;
  }

  void recordRemoteWait(Wait wait) {
    hasWaitedRemotely = true;
    hasQueuedBehindWriters |= wait.contendedKey() != null;
  }

  boolean hasWaitedRemotely() {
    return hasWaitedRemotely;
  }

  /** Returns whether the attempt has met no contention, and so is likely to commit at once. */
  boolean allowsStaging() {
    return !isHoldingOwnUnits && !hasWaitedRemotely && ownUnitLossCount == 0 && stuckCount == 0;
  }

  /** Returns whether there has been no progress for the initial stuck timeout. */
  boolean isStalled(long nowNs) {
    return nowNs - lastProgressNs > ShardLinks.MIN_STUCK_TIMEOUT_NS;
  }

  /** Returns whether there has been no progress for the current stuck timeout. */
  boolean isStuck(Plan plan, long baseTimeoutNs, long nowNs) {
    long timeoutNs =
        (baseTimeoutNs + STUCK_TIMEOUT_PER_CONTEXT_NS * plan.contexts().size())
            << Math.min(stuckCount, MAX_STUCK_DOUBLINGS);
    return nowNs - lastProgressNs >= timeoutNs;
  }

  /** Doubles the stuck timeout, so that an attempt that keeps yielding cannot starve. */
  void recordStuckYield() {
    stuckCount++;
  }

  void holdOwnUnits() {
    isHoldingOwnUnits = true;
  }

  void recordOwnUnitLoss() {
    isHoldingOwnUnits |= ++ownUnitLossCount >= MAX_OWN_UNIT_LOSSES;
  }

  /** Returns whether own units are held like any others, whatever the plan does with them. */
  boolean isHoldingOwnUnits() {
    return isHoldingOwnUnits;
  }

  /** Units that are only read are held after one loss, because readers share the round trip. */
  boolean shouldHoldOwnUnits(LocalPart local) {
    return isHoldingOwnUnits || (ownUnitLossCount > 0 && !Plan.hasAnyEffect(local.planned));
  }

  /** Records that the grace of {@code wait} starts, and returns its length in nanoseconds. */
  long startGrace(Plan plan, Wait wait, boolean isForOwnUnits) {
    boolean isDoublyContended = hasQueuedBehindWriters && isForOwnUnits;
    if (isDoublyContended) {
      // Taking own units last would win one queue only to lose the other, so take both in order.
      isHoldingOwnUnits = true;
      stuckCount = Math.max(stuckCount, CONTENDED_STUCK_DOUBLINGS);
    }
    if (isDoublyContended || wait.isOutranked() || !plan.hasEffect()) {
      return SHORT_GRACE_NS;
    }
    // If the local queue outlasts the grace, every writer would lose until it holds its units.
    return isForOwnUnits && ownUnitLossCount > 0 && !hasWaitedRemotely
        ? LONG_GRACE_NS << Math.min(ownUnitLossCount - 1, MAX_GRACE_DOUBLINGS)
        : WRITE_GRACE_NS;
  }
}

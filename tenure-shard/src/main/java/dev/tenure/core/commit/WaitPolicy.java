package dev.tenure.core.commit;

/**
 * The contention that one attempt has met, and what follows from it: when it counts as stuck, and
 * whether it holds its own units while other shards prepare. These choices affect progress, never a
 * result.
 */
final class WaitPolicy {
  /**
   * How long an awaited attempt may wait out of ownership order. Giving up a logged grant costs a
   * replication round.
   */
  static final long GRACE_NS = 8_000_000;

  private static final long STUCK_TIMEOUT_PER_CONTEXT_NS = 20_000;
  private static final int MAX_STUCK_DOUBLINGS = 8;

  /** Own units are held across a round trip once this many plans were stale in them. */
  private static final int MAX_PLANS_STALE_IN_OWN_UNITS = 3;

  /**
   * They are also held once the attempt has given up other access this often while it waited for
   * them.
   */
  private static final int MAX_YIELDS_FOR_OWN_UNITS = 2;

  /** After this many turns, an attempt keeps its own shard's earlier contexts while it waits. */
  private static final int MAX_TURNS = 16;

  private boolean alwaysHoldsOwnUnits;
  private boolean holdsOwnUnitsUntilWait;
  private boolean hasLostOwnUnits;
  private boolean isStalePlanExpected;
  private int ownStalePlanCount;
  private int ownYieldCount;
  private int turnCount;
  private int stuckCount;
  private long lastProgressNs;
  private boolean hasWaitedRemotely;

  WaitPolicy(boolean alwaysHoldsOwnUnits) {
    this.alwaysHoldsOwnUnits = alwaysHoldsOwnUnits;
  }

  void recordProgress(long nowNs) {
    lastProgressNs = nowNs;
  }

  void recordRemoteWait() {
    hasWaitedRemotely = true;
  }

  boolean hasWaitedRemotely() {
    return hasWaitedRemotely;
  }

  /** Returns whether the attempt has met no contention, and so is likely to commit at once. */
  boolean allowsStaging() {
    return !isHoldingOwnUnits() && !hasWaitedRemotely && !hasLostOwnUnits && stuckCount == 0;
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
    alwaysHoldsOwnUnits = true;
  }

  /** See {@link OwnUnits}. */
  boolean mayAwaitTurn() {
    return turnCount < MAX_TURNS && !alwaysHoldsOwnUnits;
  }

  void recordTurn() {
    turnCount++;
  }

  void recordOwnUnitLoss() {
    hasLostOwnUnits = true;
  }

  /** Makes the current plan count as stale in the own units. */
  void expectStalePlan() {
    isStalePlanExpected = true;
  }

  boolean isStalePlanExpected() {
    return isStalePlanExpected;
  }

  /** If each change of its own units changes the other parts, taking them last never succeeds. */
  void recordPlanStaleInOwnUnits() {
    isStalePlanExpected = false;
    holdsOwnUnitsUntilWait |= ++ownStalePlanCount >= MAX_PLANS_STALE_IN_OWN_UNITS;
  }

  /**
   * Records a yield during a wait for own units. Taken last, they would be lost again while it asks
   * for what it has given up, and its earlier contexts would stay blocked throughout.
   */
  void recordYieldForOwnUnits() {
    holdsOwnUnitsUntilWait |= ++ownYieldCount >= MAX_YIELDS_FOR_OWN_UNITS;
  }

  /** Returns whether its own units have changed during two round trips. */
  boolean isRepeatedlyStaleInOwnUnits() {
    return ownStalePlanCount >= 2;
  }

  /** Holding own units throughout a wait for another shard would join the two queues. */
  void recordLastingRemoteWait() {
    holdsOwnUnitsUntilWait = false;
  }

  /** Returns whether own units are held like any others, whatever the plan does with them. */
  boolean isHoldingOwnUnits() {
    return alwaysHoldsOwnUnits || holdsOwnUnitsUntilWait;
  }

  /** Units that are only read are held after one loss, because readers share the round trip. */
  boolean shouldHoldOwnUnits(LocalPart local) {
    return isHoldingOwnUnits() || (hasLostOwnUnits && !Plan.hasAnyEffect(local.planned));
  }
}

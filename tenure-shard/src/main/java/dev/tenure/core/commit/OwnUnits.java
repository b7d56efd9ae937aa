package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;

/**
 * Says when one attempt takes, awaits and gives up the units of its coordinator's shard.
 *
 * <p>They are normally taken last, for no time. If a holder blocks one of their contexts, the
 * attempt waits for its <em>turn</em> there, and holds no other context of the shard meanwhile.
 * Otherwise one remote holder would block all contexts of its waiters, and so all contexts of
 * theirs. On a shard with gathered contexts, such a convoy outlasts its cause.
 */
final class OwnUnits {
  private final LeaderTerm leader;
  private final Parts parts;
  private final LocalPart local;
  private final WaitPolicy waitPolicy;

  OwnUnits(LeaderTerm leader, Parts parts, WaitPolicy waitPolicy) {
    this.leader = leader;
    this.parts = parts;
    this.local = parts.local;
    this.waitPolicy = waitPolicy;
  }

  /**
   * Asks for the units, and returns whether they are granted.
   *
   * @param isPlanningInline whether the next plan follows a stale one in the same task, and so
   *     needs no access to keep the units unchanged
   */
  boolean takeUnits(boolean isPlanningInline) {
    if (waitPolicy.isHoldingOwnUnits() || local.planned.isEmpty()) {
      parts.requestPlanned(local);
    } else {
      if (isPlanningInline && local.state == Part.State.OUTDATED) {
        local.releaseAccess();
      }
      if (!local.tryValidateInstantly(parts.getPlannedDemand(local), isPlanningInline)
          && !tryAwaitTurn()) {
        parts.requestPlanned(local);
      }
    }
    return local.state == Part.State.GRANTED || local.planned.isEmpty();
  }

  /** Waits for the first holder that blocks the units, and returns whether there is one. */
  boolean tryAwaitTurn() {
    Demand blocked =
        waitPolicy.mayAwaitTurn() ? local.findBlockedDemand(parts.getPlannedDemand(local)) : null;
    if (blocked == null) {
      return false;
    }
    waitPolicy.recordTurn();
    local.awaitTurn(blocked);
    return true;
  }

  /** Gives up the units before a round trip, unless they are to be held across it. */
  void releaseUnits() {
    if (!waitPolicy.shouldHoldOwnUnits(local) && local.state != Part.State.IDLE) {
      leader.incrementCounter("coordinator.own_unit_losses");
      waitPolicy.recordOwnUnitLoss();
      if (!waitPolicy.shouldHoldOwnUnits(local)) {
        local.releaseAccess();
      }
    }
  }
}

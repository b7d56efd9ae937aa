package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Demand;
import dev.tenure.core.commit.ShardMessage.OnePhase;
import dev.tenure.core.commit.ShardMessage.Pin;
import dev.tenure.core.commit.ShardMessage.Prepare;
import java.util.List;

/**
 * A busy participant's side of a <em>one-phase commit</em>; see journal/one-phase-commit.md.
 *
 * <p>The coordinator sends its last prepare only once the staged plan and all other grants are
 * durable, so granting it commits the event. The participant therefore applies the effects at once,
 * and holds no access. It logs a <em>receipt</em>, a grant of nothing, which answers resends and
 * pins until the coordinator has durably replaced its staged plan.
 *
 * <p>Effects must be applied at most once, also after the receipt is gone. So a prepare names the
 * one term that may apply it, and that term applies each coordinator's attempts in ascending order
 * only. Whenever a rule fails, the prepare is an ordinary one.
 */
final class OnePhaseCommit {
  /** The demand of a receipt. */
  static final Demand NO_DEMAND = new Demand(List.of(), Demand.SHARED_RANK, true);

  private final LeaderTerm leader;
  private final TermFences fences;
  private final AttemptWatermarks watermarks;

  OnePhaseCommit(LeaderTerm leader, TermFences fences) {
    this.leader = leader;
    this.fences = fences;
    this.watermarks = new AttemptWatermarks(leader.getLinks().getShardLayout().getCapacity());
  }

  /** Returns whether this leader asks its coordinators for one-phase commits. */
  boolean isPreferred() {
    return leader.isEnabled(ProtocolOptions.Feature.ONE_PHASE_COMMIT)
        && leader.getTicker().getBusyPercent() >= leader.getOptions().onePhaseBusyPercent();
  }

  /**
   * Applies the effects of {@code prepare}, which has no grant yet, if that is allowed and its
   * access is free and valid. The caller must then log the receipt in the same atomic write.
   */
  boolean tryApplyEffects(Prepare prepare, Acquisition acquisition) {
    OnePhase onePhase = prepare.onePhase();
    AttemptId attempt = prepare.attempt();
    Demand demand = prepare.demand();
    if (onePhase == null
        || onePhase.participantTerm() != leader.getTerm()
        || !advanceWatermark(attempt)
        || fences.isFenced(attempt)
        || SlicedValidation.isNeeded(demand, leader.borrowCursor())
        || !acquisition.isAccessFree(demand)
        || !leader.units.validateClaims(demand, /* isHeld= */ false, false).isEmpty()) {
      return false;
    }
    leader.getAccessTable().reportClaims(demand.contexts());
    leader.units.applyLoadedEffects(demand, null, false, () -> {});
    if (onePhase.summary() != null) {
      leader.history.recordCommit(attempt, leader.getShard(), onePhase.summary());
    }
    return true;
  }

  /** Keeps the prepare for which {@code pin} has found no grant from committing its staged plan. */
  void denyPin(Pin pin) {
    if (pin.onePhaseTerm() == 0) {
      fences.fenceTerm(pin.attempt());
    } else {
      // The attempt's own leader asks. It acknowledges nothing now, so its term needs no fence.
      advanceWatermark(pin.attempt());
    }
  }

  private boolean advanceWatermark(AttemptId attempt) {
    return watermarks.advanceTo(attempt.shard(), attempt.term(), attempt.number());
  }
}

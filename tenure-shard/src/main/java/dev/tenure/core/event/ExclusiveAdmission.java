package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptListener;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.flow.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event's turn at its dominator: unlogged exclusive access to a unit that stands for the
 * dominator.
 *
 * <p>Only progress depends on it. If the dominator's shard changes its leader and admits a second
 * event, the two meet at the units that they take, where the younger gives way.
 */
final class ExclusiveAdmission implements AttemptListener {
  private static final List<Claim> TURN =
      List.of(new Claim(UnitKeys.HEADER, Guard.ANY, Effect.DELETE));

  private final Attempt attempt;
  private final AttemptListener event;
  private final Runnable onAdmitted;

  ExclusiveAdmission(
      Coordinator coordinator, long deadlineNs, AttemptListener event, Runnable onAdmitted) {
    this.attempt = coordinator.startAttempt(Demand.SHARED_RANK, deadlineNs, this);
    this.event = event;
    this.onAdmitted = onAdmitted;
  }

  /**
   * Returns the claim on the turn at {@code dominator}, or at the implicit root if that is null.
   */
  static ContextClaims createClaim(int shard, @Nullable ContextKey dominator) {
    return new ContextClaims(shard, SystemContexts.createAdmissionQueue(dominator), 0, TURN);
  }

  void awaitTurn(ContextClaims claim) {
    attempt.holdAccess(claim);
  }

  boolean isShardSilent() {
    Stall stall = attempt.findStall();
    return stall != null && stall.isShardSilent();
  }

  void endTurn() {
    attempt.abortAttempt();
  }

  @Override
  public void onPrepared() {

    onAdmitted.run();
  }

  @Override
  public void onStale() {
    throw new IllegalStateException("an admission claim has no guard, but was stale");
  }

  @Override
  public void onFailed(Attempt.Failure failure, Refusal refusal) {
    event.onFailed(failure, refusal);
  }
}

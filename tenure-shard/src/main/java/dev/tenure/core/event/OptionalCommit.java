package dev.tenure.core.event;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptListener;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.refusal.Refusal;

/** Commits a change of {@link StandingAccess}, or does nothing if it is stale or has to wait. */
final class OptionalCommit implements AttemptListener {
  private final LeaderTerm leader;
  private final Attempt attempt;
  private final String counterName;
  private final Runnable onEnd;

  /** A commit increments {@code counterName}. {@code onEnd} runs at the decision or the abort. */
  OptionalCommit(LeaderTerm leader, Coordinator coordinator, String counterName, Runnable onEnd) {
    this.leader = leader;
    this.attempt =
        coordinator.startAttempt(
            Demand.SHARED_RANK, leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS, this);
    this.counterName = counterName;
    this.onEnd = onEnd;
  }

  void preparePlan(Plan plan) {
    attempt.preparePlan(plan);
  }

  @Override
  public void onPrepared() {
    attempt.commitPlan(null, () -> leader.incrementCounter(counterName));
    onEnd.run();
  }

  @Override
  public void onStale() {
    attempt.abortAttempt();
    onEnd.run();
  }

  @Override
  public void onWaiting(Wait wait) {
    onStale();
  }

  @Override
  public void onFailed(Attempt.Failure failure, Refusal refusal) {
    leader.incrementCounter("standing.failed_grants");
    onEnd.run();
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.commit.ShardMessage.Answer;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.Pin;
import dev.tenure.core.commit.StagedPlan.SentPrepare;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides a {@link StagedPlan} that an earlier leader left, and may have acknowledged, or whose
 * attempt has ended while its {@link OnePhaseCommit} was unanswered. It holds the plan's own units,
 * and asks each participant to pin its grant. It commits if all do, and aborts if one has no grant.
 */
final class StageRecovery implements AttemptAccess {
  private final LeaderTerm leader;
  private final DecisionLog decisions;
  private final AttemptId attempt;
  private final StagedPlan plan;
  private final Acquisition acquisition;
  private final List<SentPrepare> unanswered;
  private final List<DecisionLog.Notice> notices = new ArrayList<>();
  private final long startNs;
  private final RetryTimer retryTimer;

  StageRecovery(LeaderTerm leader, DecisionLog decisions, AttemptId attempt, StagedPlan plan) {
    this.leader = leader;
    this.decisions = decisions;
    this.attempt = attempt;
    this.plan = plan;
    this.unanswered = new ArrayList<>(plan.prepares());
    this.startNs = leader.getNowNs();
    this.retryTimer = new RetryTimer(startNs);
    this.acquisition = new Acquisition(leader.getAccessTable(), this);
    acquisition.restoreAccess(plan.ownDemand());
    unanswered.forEach(this::sendPin);
    leader.requestTick();
  }

  /** Returns whether {@code answer} has decided the attempt. */
  boolean handleAnswer(int shard, Answer answer) {
    if (answer.sequence() != Pin.SEQUENCE
        || !unanswered.removeIf(prepare -> prepare.shard() == shard)) {
      return false;
    }
    if (!(answer instanceof Granted granted)) {
      abortPlan();
      return true;
    }
    notices.add(new DecisionLog.Notice(shard, granted.grant(), null, null, 0));
    if (unanswered.isEmpty()) {
      commitPlan();
    }
    return unanswered.isEmpty();
  }

  /** Asks {@code shard} again, unless it has answered. */
  void resendPin(int shard) {
    unanswered.stream().filter(prepare -> prepare.shard() == shard).forEach(this::sendPin);
  }

  void checkTimeouts(long nowNs) {
    unanswered.forEach(prepare -> leader.getLinks().checkSilence(prepare.shard(), startNs, nowNs));
    if (retryTimer.pollDue(leader.getLinks(), unanswered.getFirst().shard(), nowNs)) {
      unanswered.forEach(this::sendPin);
    }
  }

  void releaseAccess() {
    acquisition.releaseAccess();
  }

  @Override
  public AttemptId getAttemptId() {
    return attempt;
  }

  @Override
  public void onProgress() {
    throw new IllegalStateException("the staged plan of " + attempt + " never waits for access");
  }

  /** The plan may have been acknowledged, so it cannot give up its access. */
  @Override
  public void onContention() {}

  @Override
  public boolean needsSilentShard() {
    return unanswered.stream().mapToInt(SentPrepare::shard).anyMatch(leader.getLinks()::isSilent);
  }

  private void sendPin(SentPrepare prepare) {
    leader.sendMessage(
        prepare.shard(),
        new Pin(attempt, prepare.sequence(), prepare.onePhaseTerm()),
        Urgency.IMMEDIATE);
  }

  private void commitPlan() {
    leader.incrementCounter("coordinator.recovered_stage_commits");
    leader.units.applyEffects(plan.ownDemand(), plan.outcome(), true, this::releaseAccess);
    notices.replaceAll(
        notice -> notice.withPublicationNumber(leader.publications.numberRecoveredNotice()));
    decisions.logDecision(attempt, notices, plan.summary(), Urgency.IMMEDIATE, () -> {});
  }

  private void abortPlan() {
    leader.incrementCounter("coordinator.recovered_stage_aborts");
    leader.records.deleteRecord(SystemContexts.DECISIONS, attempt);
    releaseAccess();
    for (SentPrepare prepare : plan.prepares()) {
      decisions.announceAbort(
          leader.getLinks().getLeader(prepare.shard()), prepare.shard(), attempt);
    }
  }
}

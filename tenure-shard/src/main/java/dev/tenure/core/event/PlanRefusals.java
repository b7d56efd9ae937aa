package dev.tenure.core.event;

import dev.tenure.RefusalCode;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Refuses one event for what its run did. A stale read may have caused that, so the run's reads are
 * validated first.
 */
final class PlanRefusals {
  private final LeaderTerm leader;
  private final Event event;
  private final EventProposals proposals;
  private final EventAttempts attempts;

  PlanRefusals(LeaderTerm leader, Event event, EventProposals proposals, EventAttempts attempts) {
    this.leader = leader;
    this.event = event;
    this.proposals = proposals;
    this.attempts = attempts;
  }

  /** Ends a follow-up whose run was aborted at its time limit with {@code result}. */
  void validateOverrun(RunResult result) {
    if (result instanceof RunResult.Incomplete) {
      event.refuseEvent(EventRefusals.STALE_OVERRUN);
      return;
    }
    proposals.proposeOverrun(result);
    attempts.startOverrunAttempt(proposals.getPlan());
    event.validateRefusal();
  }

  void handleOversizedPart(Refusal refusal) {
    Planner planner = event.getPlanner();
    ContextKey routingContext = planner.getRoutingContext();
    if (routingContext != null) {
      // The coordinator's own guards are in no message.
      event.getHandDown().onRemoteHome(planner.getRoutingShard(), routingContext);
    }
    if (!event.hasEnded()) {
      attempts.replaceAttempt();
      validateSizeRefusal(refusal);
    }
  }

  void refusePlan(Refusal refusal) {
    if (refusal.getCode() == RefusalCode.TOO_LARGE
        || refusal.getCode() == RefusalCode.STORAGE_FULL) {
      validateSizeRefusal(refusal);
    } else {
      event.refuseEvent(refusal);
    }
  }

  /** Returns the most specific cause of the attempt's {@code refusal}. */
  Refusal explainRefusal(Refusal refusal, @Nullable PrepareDeferral deferral) {
    if (deferral != null) {
      return leader.getLinks().createBacklogRefusal(deferral.getShard());
    }
    if (event.getPlanner().isWaitingForWorker()) {
      return RefusalCause.NO_WORKER.createRefusal(
          "overloaded: the leader of shard " + leader.getShard() + " has no free worker thread");
    }
    return attempts.isStarvedFollowUp()
        ? EventRefusals.STARVATION
        : proposals.explainRefusal(refusal);
  }

  private void validateSizeRefusal(Refusal refusal) {
    Refusal memoryRefusal = proposals.proposeSizeRefusal(refusal);
    if (memoryRefusal != null) {
      event.refuseEvent(memoryRefusal);
    } else {
      attempts.rankIfLarge(proposals.getPlan());
      event.validateRefusal();
    }
  }
}

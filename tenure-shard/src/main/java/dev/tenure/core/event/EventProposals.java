package dev.tenure.core.event;

import dev.tenure.core.access.Correction;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions.Feature;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the runs of one event into {@link Proposal}s, and keeps the current one with its memory and
 * the corrections of earlier ones.
 */
final class EventProposals {
  private final EventCoordinator events;
  private final LeaderTerm leader;
  private final EventSpec spec;
  private final Event event;
  private final EventMemory memory;
  private @Nullable PlanCorrections corrections;
  private @Nullable Proposal proposal;

  /** False if {@link StandingAccess} has found no remote part that only reads and has no copies. */
  private boolean hasUncopiedPart;

  private boolean hasRecordedReads;

  EventProposals(EventCoordinator events, EventSpec spec, Event event) {
    this.events = events;
    this.leader = events.leader;
    this.spec = spec;
    this.event = event;
    this.memory = new EventMemory(leader);
  }

  Proposal getCurrent() {
    return Objects.requireNonNull(proposal);
  }

  Plan getPlan() {
    return getCurrent().getPlan();
  }

  RunReport getReport() {
    return proposal == null ? RunReport.EMPTY : proposal.getReport();
  }

  /** Proposes the plan of {@code result}. Returns null, or why that plan is refused. */
  @Nullable Refusal proposeRun(RunResult result, boolean mayUseCopies) {
    var _ = takeShardRefusal();
    Plan plan = buildPlan(getFootprint(result), mayUseCopies);
    proposal =
        result instanceof RunResult.Planned planned
            ? Proposal.ofRun(plan, planned)
            : Proposal.ofRefusal(plan, ((RunResult.LimitExceeded) result).refusal());
    return memory.reserveMemory(spec, proposal);
  }

  /**
   * Proposes the result of {@code run}, which needs no plan. Returns null, or why it is refused.
   */
  @Nullable Refusal proposeLocalRead(RunResult.Planned run) {
    proposal = Proposal.ofRun(Plan.EMPTY, run);
    return memory.reserveMemory(spec, proposal);
  }

  void proposeProvisionalPlan(Plan plan) {
    proposal = Proposal.ofProvisionalPlan(plan);
  }

  /** Proposes the reads of {@code result}, a run that was aborted at its time limit. */
  void proposeOverrun(RunResult result) {
    proposal = createRefusalProposal(getFootprint(result).contexts(), EventRefusals.OVERRUN);
  }

  /**
   * Proposes the reads of the current plan, which was refused for its size with {@code refusal}.
   * Returns null, or why even those are refused.
   */
  @Nullable Refusal proposeSizeRefusal(Refusal refusal) {
    var _ = takeShardRefusal();
    proposal =
        createRefusalProposal(getPlan().contexts(), isOverrun() ? EventRefusals.OVERRUN : refusal);
    return memory.reserveMemory(spec, proposal);
  }

  void releaseMemory() {
    memory.releaseMemory();
  }

  void addCorrections(int shard, List<Correction> received) {
    corrections = corrections == null ? new PlanCorrections(events) : corrections;
    corrections.addCorrections(shard, received, event.getPlanner());
  }

  /** Returns why a shard has no room for the last plan, or null, and forgets it. */
  @Nullable Refusal takeShardRefusal() {
    return corrections == null ? null : corrections.takeShardRefusal();
  }

  boolean isProvisional() {
    return proposal != null && proposal.findRun() == null && proposal.findRefusal() == null;
  }

  boolean isSuperseded() {
    return corrections != null && corrections.isSuperseded();
  }

  boolean isAtStepLimit() {
    return proposal != null && proposal.hasRefusalCause(RefusalCause.STEP_LIMIT);
  }

  /** Returns whether the plan holds only the reads of a run that reached its time limit. */
  boolean isOverrun() {
    return proposal != null && EventRefusals.OVERRUN.equals(proposal.findRefusal());
  }

  /** Only a client of this shard gains from an answer that precedes the decision. */
  boolean canStage() {
    return getCurrent().findRefusal() == null
        && getPlan().hasEffect()
        && spec.outcomeClaim() != null
        && spec.outcomeClaim().shard() == leader.getShard()
        && leader.isEnabled(Feature.PARALLEL_COMMIT);
  }

  /**
   * Counts the remote reads of the event's first plan toward standing copies. In a burst, their
   * validation comes only after all that queues at the shard which the copies would relieve.
   */
  void recordReads() {
    if (hasUncopiedPart && !hasRecordedReads) {
      hasRecordedReads = true;
      events.standingAccess.recordReads(getPlan());
    }
  }

  /** Uses the standing copies that have been committed since the current plan was built. */
  void substituteNewCopies() {
    RunResult.Planned run = getCurrent().findRun();
    if (hasUncopiedPart && run != null && !event.hasRank()) {
      proposal = Proposal.ofRun(buildPlan(run.footprint(), /* mayUseCopies= */ true), run);
    }
  }

  /** Adds to {@code refusal} what an unvalidated run suggests as its cause. */
  Refusal explainRefusal(Refusal refusal) {
    if (isAtStepLimit()) {
      // A step budget is raised until it reaches the limit, so its reason is not the event's.
      return refusal.appendToReason(
          ": the event's code had not finished; check that it terminates, or split it");
    }
    Refusal unvalidated = proposal == null ? null : proposal.findRefusal();
    return unvalidated == null ? refusal : refusal.appendToReason(": " + unvalidated.reason());
  }

  EventOutcome getOutcome() {
    return getCurrent().getOutcome(event.countShards(), spec, leader.borrowCursor(), events.runner);
  }

  byte[] getEncodedOutcome() {
    return getCurrent()
        .getEncodedOutcome(event.countShards(), spec, leader.borrowCursor(), events.runner);
  }

  /** Applies the remote effects of the committed plan to the node's cache. */
  void cacheEffects() {
    List<ContextClaims> contexts = getPlan().contexts();
    for (int index = 0; index < contexts.size(); index++) {
      ContextClaims claims = contexts.get(index);
      if (claims.shard() != leader.getShard() && claims.hasEffect()) {
        events.nodeState.getCache().applyEffects(claims);
      }
    }
  }

  private Proposal createRefusalProposal(List<ContextClaims> contexts, Refusal refusal) {
    Plan plan = RefusalGuards.createPlan(contexts, event.getPlanner().getReadTimeUs());
    return Proposal.ofRefusal(plan, refusal);
  }

  private Plan buildPlan(Footprint footprint, boolean mayUseCopies) {
    // A hand-down sends the footprint, which has none of this coordinator's own claims.
    List<ContextClaims> contexts = new ArrayList<>(footprint.contexts().size() + 1);
    contexts.addAll(footprint.contexts());
    Recalls recalls = corrections == null ? null : corrections.findRecalls();
    hasUncopiedPart = true;
    if (recalls != null) {
      recalls.addClaims(contexts);
    } else if (mayUseCopies) {
      hasUncopiedPart = events.standingAccess.substituteCopies(contexts);
    }
    if (spec.outcomeClaim() != null && Plan.hasAnyEffect(contexts)) {
      contexts.add(spec.outcomeClaim());
    }
    return Plan.of(contexts, event.getPlanner().getReadTimeUs());
  }

  private static Footprint getFootprint(RunResult result) {
    return result instanceof RunResult.Planned planned
        ? planned.footprint()
        : ((RunResult.LimitExceeded) result).footprint();
  }
}

package dev.tenure.core.event;

import dev.tenure.core.commit.Plan;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunReport;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.schema.CallFingerprint;
import dev.tenure.core.unit.ClaimCursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A plan, and how its event ends if the plan is valid: with the run's result, or with a refusal.
 */
final class Proposal {
  private final Plan plan;
  private final RunResult.@Nullable Planned run;
  private final @Nullable Refusal refusal;
  private @Nullable EventOutcome outcome;
  private byte @Nullable [] encodedOutcome;

  private Proposal(Plan plan, RunResult.@Nullable Planned run, @Nullable Refusal refusal) {
    this.plan = plan;
    this.run = run;
    this.refusal = refusal;
  }

  static Proposal ofRun(Plan plan, RunResult.Planned run) {
    return new Proposal(plan, run, null);
  }

  /** {@code plan} only takes access for a later one, and so has no outcome. */
  static Proposal ofProvisionalPlan(Plan plan) {
    return new Proposal(plan, null, null);
  }

  /** {@code plan} has no effects. A stale read may have caused {@code refusal}. */
  static Proposal ofRefusal(Plan plan, Refusal refusal) {
    return new Proposal(plan, null, refusal);
  }

  Plan getPlan() {
    return plan;
  }

  /** Returns null if the run has no result. */
  RunResult.@Nullable Planned findRun() {
    return run;
  }

  /** Returns null if the run has a result. */
  @Nullable Refusal findRefusal() {
    return refusal;
  }

  boolean hasRefusalCause(RefusalCause cause) {
    return refusal != null && refusal.cause() == cause;
  }

  /** A rejection may commit on other state, whereas a read is likely to remain one. */
  boolean isWriteOrRejection() {
    return run != null && (plan.hasEffect() || run.isRejected());
  }

  RunReport getReport() {
    return run == null ? RunReport.EMPTY : run.report();
  }

  int getResultBytes() {
    return run == null ? 0 : run.result().length;
  }

  /** Returns the run's outcome. Only the {@code shardCount} of the first call counts. */
  EventOutcome getOutcome(int shardCount, EventSpec spec, ClaimCursor cursor, EventRunner runner) {
    if (outcome == null) {
      RunResult.Planned planned = Objects.requireNonNull(run);
      outcome =
          new EventOutcome(
              planned.isRejected() ? Reply.Status.REJECTED : Reply.Status.COMMITTED,
              shardCount,
              planned.result(),
              spec.hasIdempotencyKey(cursor)
                  ? CallFingerprint.computeFingerprint(spec.payload())
                      .withAliasHashes(runner.computeAliasHashes(spec.payload()))
                  : RequestId.NO_FINGERPRINT,
              planned.requiredRoles());
    }
    return outcome;
  }

  byte[] getEncodedOutcome(int shardCount, EventSpec spec, ClaimCursor cursor, EventRunner runner) {
    if (encodedOutcome == null) {
      encodedOutcome = getOutcome(shardCount, spec, cursor, runner).encode();
    }
    return encodedOutcome;
  }
}

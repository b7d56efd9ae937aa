package dev.tenure.core.run;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.unit.Footprint;

/** How one run of an event ended. */
public sealed interface RunResult {
  /**
   * The code ran to its end. That counts only once {@code footprint} is validated.
   *
   * @param isRejected whether an exception left the target, in which case no claim has an effect
   * @param result the encoded return value or exception
   * @param requiredRoles those that a client needs to learn the outcome
   */
  record Planned(
      Footprint footprint,
      boolean isRejected,
      byte[] result,
      RunReport report,
      RequiredRoles requiredRoles)
      implements RunResult {
    public Planned(Footprint footprint, boolean isRejected, byte[] result) {
      this(footprint, isRejected, result, RunReport.EMPTY, RequiredRoles.NONE);
    }

    public Planned withFootprint(Footprint newFootprint) {
      return new Planned(newFootprint, isRejected, result, report, requiredRoles);
    }
  }

  /** The run was aborted and has to be repeated. */
  enum Incomplete implements RunResult {
    /** The view missed, or contradicted itself. */
    CACHE_MISS,
    /** A short run used up its steps, or reached a call of unbounded duration. */
    NEEDS_WORKER
  }

  /**
   * A run on a worker used up its steps, or a run exceeded another limit. A stale view may be the
   * cause, so the event is refused with {@code refusal} only if {@code footprint}, which has no
   * effects, is validated.
   */
  record LimitExceeded(Footprint footprint, Refusal refusal) implements RunResult {
    /** Returns whether a run with a larger step budget could complete. */
    public boolean isStepLimit() {
      return refusal.cause() == RefusalCause.STEP_LIMIT;
    }
  }
}

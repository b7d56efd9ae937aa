package dev.tenure.core.flow;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An event that an {@link AdmissionQueue} has started. */
public interface AdmittedEvent {
  /** Returns why the event makes no progress, or null if it progresses, is decided or has ended. */
  @Nullable Stall findStall();

  /**
   * Returns a context in whose queue the event waits, however briefly, or null. A wait for a holder
   * that needs a silent shard does not count.
   */
  @Nullable ContextKey findAwaitedContext();

  /**
   * Returns whether the event has a small result, and only waits for a confirmation of the term.
   */
  boolean awaitsOnlyConfirmation();

  /** Returns whether the event only waits for the replication of its decision. */
  boolean isDecided();

  /** Returns the shard for whose {@link SendWindow} the event waits, or -1. */
  int findDeferringShard();

  /**
   * Keeps the event, which waits for a {@link SendWindow}, from resuming until {@code tryResume}
   * returns true.
   */
  void setResumeCondition(BooleanSupplier tryResume);

  /** Refuses the event, unless it is decided or has ended. */
  void refuseEvent(Refusal refusal);
}

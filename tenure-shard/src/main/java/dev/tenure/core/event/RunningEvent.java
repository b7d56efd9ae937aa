package dev.tenure.core.event;

import dev.tenure.core.commit.Stall;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/** Admission's handle on an event that it has started. */
public interface RunningEvent {
  /** Returns why the event makes no progress, or null if it progresses, is decided or has ended. */
  @Nullable Stall findStall();

  /**
   * Returns a context in whose queue the event waits, however briefly, or null. A wait for a holder
   * that needs a silent shard does not count.
   */
  @Nullable ContextKey findAwaitedContext();

  /** Returns whether the event is large or exclusive, so that the others give way to it. */
  boolean hasRank();

  /**
   * Returns whether its code exhausted the step budget or reached its time limit. In a follow-up's
   * long try, the reads of that run must also be valid.
   */
  boolean hasOverrun();

  /** Refuses the event, unless it is decided or has ended. */
  void refuseEvent(Refusal refusal);
}

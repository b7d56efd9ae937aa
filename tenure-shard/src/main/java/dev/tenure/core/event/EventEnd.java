package dev.tenure.core.event;

import dev.tenure.core.unit.ContextKey;

/** Why a coordinator is done with an event. */
public sealed interface EventEnd {
  /**
   * The event has an outcome.
   *
   * @param isLogged whether it wrote, so that its outcome is durable with its effects
   * @param routingShard the home of its routing context, or -1 if unknown
   */
  record Completed(EventOutcome outcome, boolean isLogged, int routingShard) implements EventEnd {}

  /**
   * It did nothing, and should be coordinated by {@code shard}, the home of a contended {@code
   * context}. The {@code slices} are for {@link EventCoordinator#cacheSlices} there.
   */
  record HandedDown(int shard, ContextKey context, byte[] slices) implements EventEnd {}

  /** It did nothing, and never will. */
  enum Aborted implements EventEnd {
    /** Its request already has an outcome, or may no longer get one from this coordinator. */
    SUPERSEDED,
    LEADERSHIP_LOST
  }
}

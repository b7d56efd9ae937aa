package dev.tenure.core.event;

import dev.tenure.core.commit.CarryRequest;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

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
   * context}. The {@code slices} are for {@link HandedState} there.
   *
   * @param carry if present, the hand-down should carry a grant, and {@code slices} is empty until
   *     that is made
   * @param routingShard the home of its routing context, or -1 if unknown
   */
  record HandedDown(
      int shard, ContextKey context, byte[] slices, @Nullable CarryRequest carry, int routingShard)
      implements EventEnd {}

  /** It did nothing, and never will. */
  enum Aborted implements EventEnd {
    /** Its request already has an outcome, or may no longer get one from this coordinator. */
    SUPERSEDED,
    LEADERSHIP_LOST
  }
}

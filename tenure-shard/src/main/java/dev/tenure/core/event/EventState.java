package dev.tenure.core.event;

import dev.tenure.core.environment.EventTrace.Phase;
import org.jspecify.annotations.Nullable;

/**
 * The states of an {@link Event} at its coordinator, and the legal transitions between them.
 *
 * <pre>
 * CREATED -> [ADMITTING ->] PLANNING -> [DEFERRED ->] PREPARING -> COMMITTING
 *                 ^            ^                          |------> CONFIRMING -> ENDED
 *                 |____________|______ stale plan ________|
 * </pre>
 *
 * One of the {@link LocalReads} changes from {@link #PLANNING} to {@link #CONFIRMING}. An event can
 * end in every state but {@link #COMMITTING}.
 */
enum EventState {
  CREATED(null),
  /** Queues at its dominator for exclusive admission. */
  ADMITTING(Phase.WAITING),
  /** Runs the code, or fetches what a run missed. It keeps the access of its last plan. */
  PLANNING(Phase.PLANNING),
  /** Has a first plan, and waits until a shard has room for another prepare. */
  DEFERRED(Phase.PREPARING),
  /** Takes access and validates the guards. */
  PREPARING(Phase.PREPARING),
  /** Has a valid plan without effects, and waits until each shard has confirmed its term. */
  CONFIRMING(Phase.CONFIRMING),
  /** Has appended its decision. Nothing can refuse it any more. */
  COMMITTING(Phase.REPLICATING),
  /** Has ended without a decision. */
  ENDED(null);

  private final @Nullable Phase phase;

  EventState(@Nullable Phase phase) {
    this.phase = phase;
  }

  /** Returns the phase of the event's trace that starts with this state, if any. */
  @Nullable Phase getPhase() {
    return phase;
  }

  /** Returns whether the event's end is settled, so that late timers and answers are ignored. */
  boolean isFinal() {
    return this == COMMITTING || this == ENDED;
  }

  /** Throws unless an event of {@code shard} may change from this state to {@code next}. */
  void requireTransition(EventState next, int shard) {
    if (!canChangeTo(next)) {
      throw new IllegalStateException(
          "an event of shard " + shard + " cannot change from " + this + " to " + next);
    }
  }

  private boolean canChangeTo(EventState next) {
    return switch (next) {
      case CREATED -> false;
      // From PREPARING after too many stale plans.
      case ADMITTING -> this == CREATED || this == PREPARING;
      // From DEFERRED after a move or a split, and from CONFIRMING if a participant has lost an
      // unlogged grant.
      case PLANNING -> this != PLANNING && !isFinal();
      case DEFERRED -> this == PLANNING || this == DEFERRED;
      // From PREPARING to validate the reads of a plan that was refused for its size.
      case PREPARING -> this == PLANNING || this == DEFERRED || this == PREPARING;
      case CONFIRMING -> this == PREPARING || this == PLANNING;
      case COMMITTING -> this == PREPARING;
      case ENDED -> !isFinal();
    };
  }
}

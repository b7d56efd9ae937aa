package dev.tenure.core.environment;

/** The consecutive phases of one event on one node. A trace that never ends is discarded. */
public interface EventTrace {
  EventTrace UNSAMPLED =
      new EventTrace() {
        @Override
        public void enterPhase(Phase phase) {}

        @Override
        public void endTrace(String outcome) {}
      };

  /** What an event spends time on. */
  enum Phase {
    /** In its shard's admission queue. */
    QUEUEING,
    /** Running application code, and fetching the units that it reads. */
    PLANNING,
    /** Asking shards to grant and validate its claims. */
    PREPARING,
    /** Queued for units that other events hold, or for exclusive admission. */
    WAITING,
    /** Waiting for a majority to log its decision. */
    REPLICATING,
    /** Confirming the leadership of the shards that a read-only event read. */
    CONFIRMING,
    /** Coordinated by another shard. */
    HANDED_DOWN
  }

  /** Ends the current phase and starts {@code phase}, unless that is the current one. */
  void enterPhase(Phase phase);

  void endTrace(String outcome);
}

package dev.tenure.core.run;

/**
 * The input of one run, apart from the state.
 *
 * @param payload the encoded invocation or, for a follow-up, the key of its outbox unit on the
 *     coordinator's shard
 * @param timeMs the wall-clock time that the application sees
 * @param randomSeed the same for every run of an attempt
 * @param stepBudget how many steps the run may take
 * @param isOnEventLoop whether the run must end before any call of unbounded duration
 */
public record EventInput(
    Origin origin,
    byte[] payload,
    long timeMs,
    long randomSeed,
    long stepBudget,
    boolean isOnEventLoop) {
  /** Who asked for the event. */
  public enum Origin {
    /** A client, which may only call public methods and constructors of contexts. */
    CLIENT,
    /** The runtime or an administrator, who may also invoke system events. */
    SYSTEM,
    /** The outbox. The run deletes the outbox unit, and has no effect if that is absent. */
    FOLLOW_UP
  }
}

package dev.tenure.core.run;

import dev.tenure.core.map.ClusterVersion;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The input of one run, apart from the state.
 *
 * @param payload the encoded invocation or, for a follow-up, the key of its outbox unit, which is
 *     qualified if that is on another shard than the coordinator's
 * @param timeUs the wall-clock time that the application sees
 * @param randomSeed the same for every run of an event, until a plan is staged
 * @param stepBudget how many steps the run may take
 * @param isShort whether the run must end before any call of unbounded duration
 * @param isOnEventLoop whether the view cannot change during the run, which is then also short
 * @param activeVersion the newest {@link ClusterVersion} whose formats the run may write
 */
public record EventInput(
    Origin origin,
    byte[] payload,
    long timeUs,
    long randomSeed,
    long stepBudget,
    boolean isShort,
    boolean isOnEventLoop,
    int activeVersion) {
  /** A follow-up that exhausts this step budget becomes a dead letter. */
  public static final long MAX_FOLLOW_UP_STEPS = 100_000_000;

  /** How long a follow-up's try with that step budget may last, with its renewed deadlines. */
  public static final long MAX_FOLLOW_UP_DURATION_NS = 300_000_000_000L;

  /** Creates the input of a short or long run whose plan no node of an older build receives. */
  public EventInput(
      Origin origin,
      byte[] payload,
      long timeUs,
      long randomSeed,
      long stepBudget,
      boolean isOnEventLoop) {
    this(
        origin,
        payload,
        timeUs,
        randomSeed,
        stepBudget,
        /* isShort= */ isOnEventLoop,
        isOnEventLoop,
        ClusterVersion.LATEST);
  }

  public Instant getTime() {
    return Instant.EPOCH.plus(timeUs, ChronoUnit.MICROS);
  }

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

package dev.tenure.core.event;

import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * An event to coordinate.
 *
 * @param outcomeClaim the claim on the request's outcome unit, or null if the event has no request
 *     id
 * @param canHandDown whether the event may end by asking to be coordinated elsewhere
 * @param handedDownFor the contended context for which another shard handed it here, if any
 */
public record EventSpec(
    EventInput.Origin origin,
    byte[] payload,
    @Nullable ContextClaims outcomeClaim,
    long deadlineNs,
    boolean isExclusive,
    boolean canHandDown,
    @Nullable ContextKey handedDownFor) {
  /**
   * The longest that a coordinator tries, which leaves time to report a refusal within 10 seconds.
   */
  public static final long MAX_TIMEOUT_NS = 9_000_000_000L;

  private static final byte[] NO_INVOCATION = {};

  /** Describes an event that the runtime starts at {@code nowNs}. */
  public static EventSpec createInternal(EventInput.Origin origin, byte[] payload, long nowNs) {
    return new EventSpec(origin, payload, null, nowNs + MAX_TIMEOUT_NS, false, false, null);
  }

  /** Describes a system event that starts at {@code nowNs} and goes to the head of every queue. */
  public static EventSpec createExclusive(byte[] payload, long nowNs) {
    return new EventSpec(
        EventInput.Origin.SYSTEM, payload, null, nowNs + MAX_TIMEOUT_NS, true, false, null);
  }

  /**
   * Returns whether exclusive admission includes a turn at the dominator. A system event needs only
   * the rank, and the moves beneath one dominator would otherwise run one at a time.
   */
  boolean queuesAtDominator() {
    return !isExclusive || origin != EventInput.Origin.SYSTEM;
  }

  /**
   * Returns the encoded invocation. It is empty for a follow-up, whose payload is an outbox key.
   */
  byte[] getInvocation() {
    return origin == EventInput.Origin.FOLLOW_UP ? NO_INVOCATION : payload;
  }
}

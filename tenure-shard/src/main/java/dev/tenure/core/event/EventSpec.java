package dev.tenure.core.event;

import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ClaimCursor;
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
 * @param followUpStepBudget the steps of a follow-up's run on a worker; 0 for another event
 */
public record EventSpec(
    EventInput.Origin origin,
    byte[] payload,
    @Nullable ContextClaims outcomeClaim,
    long deadlineNs,
    boolean isExclusive,
    boolean canHandDown,
    @Nullable ContextKey handedDownFor,
    long followUpStepBudget) {
  /**
   * The longest that a coordinator tries, which leaves time to report a refusal within 10 seconds.
   */
  public static final long MAX_TIMEOUT_NS = 9_000_000_000L;

  private static final byte[] NO_INVOCATION = {};

  /** Describes an event that is not a follow-up. */
  public EventSpec(
      EventInput.Origin origin,
      byte[] payload,
      @Nullable ContextClaims outcomeClaim,
      long deadlineNs,
      boolean isExclusive,
      boolean canHandDown,
      @Nullable ContextKey handedDownFor) {
    this(origin, payload, outcomeClaim, deadlineNs, isExclusive, canHandDown, handedDownFor, 0);
  }

  /** Describes the follow-up with the outbox key {@code key}, which starts at {@code nowNs}. */
  public static EventSpec createFollowUp(
      byte[] key, long stepBudget, long nowNs, boolean isExclusive, boolean canHandDown) {
    return new EventSpec(
        EventInput.Origin.FOLLOW_UP,
        key,
        null,
        nowNs + MAX_TIMEOUT_NS,
        isExclusive,
        canHandDown,
        null,
        stepBudget);
  }

  /** Describes an event that the runtime starts at {@code nowNs}. */
  public static EventSpec createInternal(EventInput.Origin origin, byte[] payload, long nowNs) {
    return new EventSpec(origin, payload, null, nowNs + MAX_TIMEOUT_NS, false, false, null);
  }

  /** Describes a system event that starts at {@code nowNs}. */
  public static EventSpec createSystemEvent(byte[] payload, boolean isExclusive, long nowNs) {
    return isExclusive
        ? createExclusive(payload, nowNs)
        : createInternal(EventInput.Origin.SYSTEM, payload, nowNs);
  }

  /** Describes a system event that starts at {@code nowNs} and goes to the head of every queue. */
  public static EventSpec createExclusive(byte[] payload, long nowNs) {
    return new EventSpec(
        EventInput.Origin.SYSTEM, payload, null, nowNs + MAX_TIMEOUT_NS, true, false, null);
  }

  /**
   * Returns whether exclusive admission includes a turn at the dominator. A system event needs only
   * the rank, and the moves beneath one dominator would otherwise run one at a time. A starved
   * follow-up would keep the turn for all its runs.
   */
  boolean queuesAtDominator() {
    return !isExclusive || origin == EventInput.Origin.CLIENT;
  }

  boolean hasIdempotencyKey(ClaimCursor cursor) {
    return outcomeClaim != null
        && OutcomeKeys.isKeyed(
            outcomeClaim.getData(), cursor.moveToFirst(outcomeClaim).getKeyOffset());
  }

  boolean isFollowUp() {
    return origin == EventInput.Origin.FOLLOW_UP;
  }

  /** Returns whether this is a follow-up's try with the full step budget. */
  boolean isLongFollowUp() {
    return followUpStepBudget == EventInput.MAX_FOLLOW_UP_STEPS;
  }

  /**
   * Returns the encoded invocation. It is empty for a follow-up, whose payload is an outbox key.
   */
  byte[] getInvocation() {
    return isFollowUp() ? NO_INVOCATION : payload;
  }
}

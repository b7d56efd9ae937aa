package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.Request;

/**
 * Decides whether a shard is overloaded, from the number of events that it has in flight.
 *
 * <p>A burst, such as the retries after a failover, may fill the whole queue, because it drains. A
 * queue that stays long is overload, and then a much lower limit applies: refusing early keeps the
 * latency of admitted events low, and with it the cost of timeouts and resends.
 */
final class LoadLimiter {
  private static final int OVERLOAD_LIMIT_DIVISOR = 16;

  /** How long the queue must stay long before the lower limit applies. */
  private static final long OVERLOAD_DELAY_NS = 3_000_000_000L;

  /** How long the queue must stay short before the higher limit applies again. */
  private static final long RECOVERY_DELAY_NS = 500_000_000;

  private static final long MAX_PAYLOAD_BYTES = 8L * Request.MAX_PAYLOAD_BYTES;

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private int eventCount;
  private long payloadBytes;
  private long longSinceNs;
  private long lastLongNs;

  LoadLimiter(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
    this.lastLongNs = leader.getNowNs() - RECOVERY_DELAY_NS;
  }

  /** Counts an event as in flight, or returns false if it has to be refused. */
  boolean tryAdmit(byte[] payload) {
    int maxCount = leader.getOptions().maxEventsInFlight();
    boolean isLong = eventCount - events.getBlockedCount() > maxCount / OVERLOAD_LIMIT_DIVISOR;
    if ((isLong && recordLongQueue())
        || eventCount >= maxCount
        || payloadBytes > MAX_PAYLOAD_BYTES) {
      leader.incrementCounter("admission.overload_refusals");
      return false;
    }
    eventCount++;
    payloadBytes += payload.length;
    return true;
  }

  void releaseEvent(byte[] payload) {
    eventCount--;
    payloadBytes -= payload.length;
  }

  EventOutcome createRefusal() {
    return EventOutcome.createRefusal(
        "overloaded: shard " + leader.getShard() + " has " + eventCount + " events in flight");
  }

  /** Returns whether the queue has been long for long enough to count as overload. */
  private boolean recordLongQueue() {
    long nowNs = leader.getNowNs();
    if (nowNs - lastLongNs >= RECOVERY_DELAY_NS) {
      longSinceNs = nowNs;
    }
    lastLongNs = nowNs;
    return nowNs - longSinceNs > OVERLOAD_DELAY_NS;
  }
}

package dev.tenure.core.flow;

import dev.tenure.core.request.Request;
import java.time.Duration;

/**
 * The constants of flow control. journal/one-bound-on-running-events.md has their measurements.
 *
 * @param maxWindowEvents the capacity of an {@link EventWindow} without overload
 * @param minWindowEvents the capacity to which thrashing can shrink it, and the most slots for the
 *     waiters of one context
 * @param minSaturatedEvents the capacity to which a busy loop can shrink it. Other work may be what
 *     saturates the loop, and fewer events would not relieve it
 * @param maxSlotNs the age at which any event leaves it
 * @param maxEvictedEvents the bound on the events that have left it and still run
 * @param maxQueuedEvents the bound on the events of an {@link AdmissionQueue} that wait to start
 * @param maxRequestBytes the bound on the requests of all its events
 * @param maxUnansweredMessages the bound on the prepares and hand-downs that all nodes together
 *     have outstanding at one shard, if each node leads two shards
 * @param burstFactor multiplies that bound while the shard answers within half the target delay
 * @param tickIntervalNs the interval at which windows and timeouts are checked
 * @param targetDelayNs the wait that an overloaded queue allows, and after which a timer or a
 *     waiting event is late
 * @param slowEventNs the age from which an event is slow
 * @param maxOverloadWaitNs the longest wait in an overloaded queue. It is below the time after
 *     which a client resends, since refusing a second copy costs a log write
 * @param overloadDelayNs how long a queue may grow while it is served
 * @param burstDelayNs how long any queue may stay non-empty. The backlog of a failover or a warm-up
 *     drains sooner
 * @param resendIntervalNs the interval between the resends to a shard that may only be slow
 * @param maxResendBurst how many such resends may be saved up
 */
public record FlowLimits(
    int maxWindowEvents,
    int minWindowEvents,
    int minSaturatedEvents,
    long maxSlotNs,
    int maxEvictedEvents,
    int maxQueuedEvents,
    long maxRequestBytes,
    int maxUnansweredMessages,
    int burstFactor,
    long tickIntervalNs,
    long targetDelayNs,
    long slowEventNs,
    long maxOverloadWaitNs,
    long overloadDelayNs,
    long burstDelayNs,
    long resendIntervalNs,
    int maxResendBurst) {
  public static final FlowLimits DEFAULT =
      new FlowLimits(
          /* maxWindowEvents= */ 128,
          /* minWindowEvents= */ 4,
          /* minSaturatedEvents= */ 16,
          /* maxSlotNs= */ Duration.ofSeconds(2).toNanos(),
          /* maxEvictedEvents= */ 1_536,
          /* maxQueuedEvents= */ 16_384,
          /* maxRequestBytes= */ 8L * Request.MAX_PAYLOAD_BYTES,
          /* maxUnansweredMessages= */ 512,
          /* burstFactor= */ 4,
          /* tickIntervalNs= */ Duration.ofMillis(15).toNanos(),
          /* targetDelayNs= */ Duration.ofMillis(50).toNanos(),
          /* slowEventNs= */ Duration.ofMillis(100).toNanos(),
          /* maxOverloadWaitNs= */ Duration.ofMillis(400).toNanos(),
          /* overloadDelayNs= */ Duration.ofSeconds(1).toNanos(),
          /* burstDelayNs= */ Duration.ofSeconds(3).toNanos(),
          /* resendIntervalNs= */ Duration.ofMillis(20).toNanos(),
          /* maxResendBurst= */ 16);
}

package dev.tenure.core.flow;

import dev.tenure.core.request.Request;
import java.time.Duration;

/**
 * The constants of flow control. journal/flow-control-by-queueing-delay.md has their measurements.
 *
 * @param idleWindowEvents the capacity of an {@link EventWindow} that has not been full or
 *     congested
 * @param minWindowEvents the capacity to which thrashing can shrink it, and the most slots for the
 *     waiters of one context
 * @param minSaturatedEvents the capacity to which a saturated loop can shrink it. Other work may be
 *     what saturates the loop, and fewer events would not relieve it
 * @param maxSlotNs the age at which any event leaves it
 * @param maxEvictedEvents the bound on the events that have left it and still run
 * @param maxQueuedEvents the bound on the events of an {@link AdmissionQueue} that wait to start,
 *     and on those that are parked
 * @param maxRequestBytes the bound on the requests of all its events
 * @param minUnansweredMessages the sum of all nodes' {@link SendWindow}s for one shard, if each
 *     node leads two shards, to which that shard's delay can shrink them
 * @param idleUnansweredMessages that sum while the windows are not in use
 * @param targetQueueDelayNs the delay at a shard above which they shrink, and below which they grow
 * @param tickIntervalNs the interval at which windows and timeouts are checked
 * @param targetDelayNs the wait that an overloaded queue allows, and after which a timer or a
 *     waiting event is late
 * @param slowEventNs the age from which an event is slow
 * @param maxOverloadWaitNs the longest wait in an overloaded queue. It is below the time after
 *     which a client resends, since refusing a second copy costs a log write
 * @param minOverloadWaitNs the wait below which no queue becomes overloaded
 * @param maxGrowthNs how long a {@link Backlog} may grow while it is served
 * @param maxWaitNs the longest wait in any queue, and the time in which a backlog must then drain
 * @param resendIntervalNs the interval between the resends to a shard that may only be slow
 * @param maxResendBurst how many such resends may be saved up
 */
public record FlowLimits(
    int idleWindowEvents,
    int minWindowEvents,
    int minSaturatedEvents,
    long maxSlotNs,
    int maxEvictedEvents,
    int maxQueuedEvents,
    long maxRequestBytes,
    int minUnansweredMessages,
    int idleUnansweredMessages,
    long targetQueueDelayNs,
    long tickIntervalNs,
    long targetDelayNs,
    long slowEventNs,
    long maxOverloadWaitNs,
    long minOverloadWaitNs,
    long maxGrowthNs,
    long maxWaitNs,
    long resendIntervalNs,
    int maxResendBurst) {
  public static final FlowLimits DEFAULT =
      new FlowLimits(
          /* idleWindowEvents= */ 128,
          /* minWindowEvents= */ 4,
          /* minSaturatedEvents= */ 16,
          /* maxSlotNs= */ Duration.ofSeconds(2).toNanos(),
          /* maxEvictedEvents= */ 1_536,
          /* maxQueuedEvents= */ 16_384,
          /* maxRequestBytes= */ 8L * Request.MAX_PAYLOAD_BYTES,
          /* minUnansweredMessages= */ 512,
          /* idleUnansweredMessages= */ 1_024,
          /* targetQueueDelayNs= */ Duration.ofMillis(10).toNanos(),
          /* tickIntervalNs= */ Duration.ofMillis(15).toNanos(),
          /* targetDelayNs= */ Duration.ofMillis(50).toNanos(),
          /* slowEventNs= */ Duration.ofMillis(100).toNanos(),
          /* maxOverloadWaitNs= */ Duration.ofMillis(400).toNanos(),
          /* minOverloadWaitNs= */ Duration.ofSeconds(1).toNanos(),
          /* maxGrowthNs= */ Duration.ofMillis(1_500).toNanos(),
          /* maxWaitNs= */ Duration.ofSeconds(3).toNanos(),
          /* resendIntervalNs= */ Duration.ofMillis(20).toNanos(),
          /* maxResendBurst= */ 16);
}

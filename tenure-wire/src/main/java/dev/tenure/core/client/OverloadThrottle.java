package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.RefusalCode;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;

/**
 * Limits the requests to an overloaded shard to twice as many as it executes. A refusal is cheap,
 * but callers that retry at once would otherwise leave the shard time for nothing else.
 */
final class OverloadThrottle {
  private static final long THROTTLE_DURATION_NS = MILLISECONDS.toNanos(1_000);
  private static final int PERMITS_PER_EXECUTION = 2;
  private static final int MAX_PERMITS = 256;

  /** One request per retry-after needs no permit, so that the client notices a recovery. */
  private long probeIntervalNs;

  private long throttledUntilNs = Long.MIN_VALUE;
  private long nextProbeNs = Long.MIN_VALUE;
  private int permitCount = MAX_PERMITS;

  void recordOutcome(Reply reply, long nowNs) {
    if (reply.status() != Reply.Status.REFUSED) {
      permitCount = Math.min(permitCount + PERMITS_PER_EXECUTION, MAX_PERMITS);
      return;
    }
    Refusal refusal = Refusal.decode(reply.body());
    if (isShardOverload(refusal)) {
      throttledUntilNs = nowNs + THROTTLE_DURATION_NS;
      probeIntervalNs = MILLISECONDS.toNanos(refusal.retryAfterMs());
    }
  }

  /** A shard that refuses the waiters of a blocked unit still has capacity for other events. */
  private static boolean isShardOverload(Refusal refusal) {
    return refusal.getCode() == RefusalCode.OVERLOADED
        && refusal.cause() != RefusalCause.ACCESS_QUEUE;
  }

  /** Returns whether a new request may be sent, and if so counts it. */
  boolean tryAcquirePermit(long nowNs) {
    if (nowNs >= throttledUntilNs) {
      return true;
    }
    if (nowNs >= nextProbeNs) {
      nextProbeNs = nowNs + probeIntervalNs;
    } else if (permitCount > 0) {
      permitCount--;
    } else {
      return false;
    }
    return true;
  }
}

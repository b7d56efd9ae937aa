package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.RefusalCode;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import org.jspecify.annotations.Nullable;

/**
 * Gives an overloaded shard at most twice as many requests as it executes. Callers that retry at
 * once would otherwise leave it time for nothing but refusals.
 */
final class RefusalThrottle {
  /** For how long after its last refusal a shard counts as overloaded. */
  private static final long DURATION_NS = MILLISECONDS.toNanos(1_000);

  private static final long PERMIT_HALF_LIFE_NS = DURATION_NS / 4;
  private static final int MAX_PERMITS = 256;

  /** So many requests need no permit in each interval without a refusal, to notice a recovery. */
  private static final int FREE_PERMITS = 4;

  private static final long FREE_PERMIT_INTERVAL_NS = MILLISECONDS.toNanos(50);

  private long overloadedUntilNs = Long.MIN_VALUE;
  private long nextFreePermitsNs;
  private int freePermitCount;
  private int permitCount;
  private long period;

  long getOverloadedUntilNs() {
    return overloadedUntilNs;
  }

  boolean isShardOverloaded(long nowNs) {
    return nowNs < overloadedUntilNs;
  }

  /** Reports an answer, which has no {@code refusal} if the shard executed the request. */
  void recordOutcome(@Nullable Refusal refusal, boolean isLeaderSaturated, long nowNs) {
    if (refusal == null) {
      expirePermits(nowNs);
      permitCount = Math.min(permitCount + 2, MAX_PERMITS);
    } else if (showsOverload(refusal, isLeaderSaturated)) {
      overloadedUntilNs = nowNs + DURATION_NS;
      freePermitCount = 0;
      nextFreePermitsNs = nowNs + FREE_PERMIT_INTERVAL_NS;
    }
  }

  /**
   * Returns whether a request may be sent, and if so counts it. One that {@code isDeferred}, after
   * a refusal or a wait, gets only a permit that new requests have left.
   */
  boolean tryAcquirePermit(boolean isDeferred, long nowNs) {
    if (!isShardOverloaded(nowNs)) {
      return true;
    }
    expirePermits(nowNs);
    if (nowNs >= nextFreePermitsNs) {
      freePermitCount = FREE_PERMITS;
      nextFreePermitsNs = nowNs + FREE_PERMIT_INTERVAL_NS;
    }
    if (permitCount > (isDeferred ? FREE_PERMITS : 0)) {
      permitCount--;
    } else if (!isDeferred && freePermitCount > 0) {
      freePermitCount--;
    } else {
      return false;
    }
    return true;
  }

  /**
   * Other refusals concern another shard, one context or one kind of event. They matter only if
   * they take time that the leader needs for the other requests.
   */
  private static boolean showsOverload(Refusal refusal, boolean isLeaderSaturated) {
    return refusal.cause() == RefusalCause.ADMISSION_QUEUE
        || (isLeaderSaturated
            && refusal.getCode() == RefusalCode.OVERLOADED
            && refusal.cause() != RefusalCause.CLIENT_LIMIT);
  }

  /** Old permits would let a slow shard spend seconds on refusals. */
  private void expirePermits(long nowNs) {
    long currentPeriod = Math.floorDiv(nowNs, PERMIT_HALF_LIFE_NS);
    permitCount >>= (int) Math.min(Math.abs(currentPeriod - period), Integer.SIZE - 1);
    period = currentPeriod;
  }
}

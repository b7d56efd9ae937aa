package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tenure.RefusalCode;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.ResendBudget;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Limits what a client sends to a shard by what that shard has lately answered.
 *
 * <p>A slow shard has at most as many unacknowledged requests as it has acknowledged within a
 * <em>horizon</em>, so a queue on the way is no longer than that. With a fast shard the limit
 * doubles in each round trip. The horizon is short for an overloaded leader, whose heartbeats wait
 * behind its requests. Otherwise the delay is in the network, and the horizon has to cover a round
 * trip. Messages arrive in order, so one answer acknowledges all earlier requests, and those that
 * are blocked at the leader do not count.
 *
 * <p>A refusal acknowledges a request too, and callers that retry at once would leave the shard
 * time for nothing else. So a shard that refuses gets at most twice as many requests as it
 * executes.
 */
final class RequestLimiter {
  /** The unit of the horizon, and the delay of an acknowledgment that shows a slow shard. */
  static final long PERIOD_NS = MILLISECONDS.toNanos(250);

  /**
   * The long horizon, in whole periods before the current one and the path's round trip. The short
   * horizon has one period.
   */
  private static final int LONG_PERIOD_COUNT = 4;

  private static final int MAX_PERIOD_COUNT =
      LONG_PERIOD_COUNT + (int) (PathRoundTrip.MAX_ROUND_TRIP_NS / PERIOD_NS);

  private static final int ALLOWANCE_PER_PERIOD = 4;

  private static final int MAX_PERMITS = 256;

  /** One request per interval needs no permit if none is unacknowledged, to notice a recovery. */
  private static final long FREE_PERMIT_INTERVAL_NS = MILLISECONDS.toNanos(50);

  /** The acknowledged requests of each period from the latest. */
  private final long[] acknowledgedCounts = new long[MAX_PERIOD_COUNT + 1];

  private final ResendBudget resendBudget = new ResendBudget();
  private final ResendBudget slowResendBudget = ResendBudget.createForLaggingShard();
  private final PathRoundTrip path;
  private long period;
  private long sentSequence;
  private long acknowledgedSequence;

  /** The request whose acknowledgment is being timed, and when it was sent. */
  private long timedSequence;

  private long timedSinceNs;
  private long lastRoundTripNs;
  private boolean isLeaderSaturated;
  private long refusingUntilNs = Long.MIN_VALUE;
  private long nextFreePermitNs = Long.MIN_VALUE;
  private int permitCount;

  RequestLimiter(PathRoundTrip path) {
    this.path = path;
  }

  boolean isShardRefusing(long nowNs) {
    return nowNs < refusingUntilNs;
  }

  boolean isShardSlow(long nowNs) {
    return lastRoundTripNs > PERIOD_NS
        || (!isAcknowledged(timedSequence) && nowNs - timedSinceNs > PERIOD_NS);
  }

  /** The {@code pendingCount} is that of the sent requests that have not completed. */
  boolean isFull(int pendingCount, long nowNs) {
    advancePeriod(nowNs);
    int periodCount =
        isLeaderSaturated || isShardRefusing(nowNs)
            ? 1
            : LONG_PERIOD_COUNT + (int) (path.getRoundTripNs() / PERIOD_NS);
    long limit = (long) ALLOWANCE_PER_PERIOD * Math.min(periodCount, LONG_PERIOD_COUNT);
    for (int index = 0; index <= periodCount; index++) {
      limit += acknowledgedCounts[index];
    }
    return Math.min(pendingCount, sentSequence - acknowledgedSequence) >= limit;
  }

  long getSentSequence() {
    return sentSequence;
  }

  /** Counts a sent request, and returns its sequence number. */
  long takeSequence(long nowNs) {
    if (isAcknowledged(timedSequence)) {
      timedSequence = sentSequence + 1;
      timedSinceNs = nowNs;
    }
    return ++sentSequence;
  }

  boolean isAcknowledged(long sequence) {
    return sequence <= acknowledgedSequence;
  }

  void acknowledgeUpTo(long sequence, long nowNs) {
    if (isAcknowledged(sequence)) {
      return;
    }
    if (!isAcknowledged(timedSequence) && sequence >= timedSequence) {
      lastRoundTripNs = nowNs - timedSinceNs;
      path.recordSample(lastRoundTripNs, nowNs);
    }
    advancePeriod(nowNs);
    acknowledgedCounts[0] += sequence - acknowledgedSequence;
    acknowledgedSequence = sequence;
    path.recordAcknowledgment(nowNs);
  }

  void setLeaderSaturated(boolean isSaturated) {
    isLeaderSaturated = isSaturated;
  }

  /** Reports an answer, which has no {@code refusal} if the shard executed the request. */
  void recordOutcome(@Nullable Refusal refusal, long nowNs) {
    advancePeriod(nowNs);
    if (refusal == null) {
      permitCount = Math.min(permitCount + 2, MAX_PERMITS);
    } else if (refusal.getCode() == RefusalCode.OVERLOADED
        // A shard that refuses the waiters of a blocked unit still has capacity for other events.
        && refusal.cause() != RefusalCause.ACCESS_QUEUE) {
      if (!isShardRefusing(nowNs)) {
        // A light client has earned no permits, and one refusal does not show a lasting overload.
        permitCount = Math.max(permitCount, ALLOWANCE_PER_PERIOD);
      }
      refusingUntilNs = nowNs + LONG_PERIOD_COUNT * PERIOD_NS;
    }
  }

  /** Returns whether a new request may be sent or held, and if so counts it. */
  boolean tryAcquirePermit(long nowNs) {
    if (!isShardRefusing(nowNs)) {
      return true;
    }
    if (nowNs >= nextFreePermitNs && isAcknowledged(sentSequence)) {
      nextFreePermitNs = nowNs + FREE_PERMIT_INTERVAL_NS;
    } else if (permitCount > 0) {
      permitCount--;
    } else {
      return false;
    }
    return true;
  }

  /**
   * Returns whether a timeout may cause a copy. A slow shard's answers are late, and rarely lost.
   */
  boolean tryResend(boolean isShardSlow, long nowNs) {
    return (isShardSlow ? slowResendBudget : resendBudget).tryAcquirePermit(nowNs);
  }

  private void advancePeriod(long nowNs) {
    long currentPeriod = Math.floorDiv(nowNs, PERIOD_NS);
    if (currentPeriod != period) {
      int shift = (int) Math.min(Math.abs(currentPeriod - period), acknowledgedCounts.length);
      System.arraycopy(
          acknowledgedCounts, 0, acknowledgedCounts, shift, acknowledgedCounts.length - shift);
      Arrays.fill(acknowledgedCounts, 0, shift, 0);
      // Old permits would let a slow shard spend seconds on refusals.
      permitCount >>= shift;
      period = currentPeriod;
    }
  }
}

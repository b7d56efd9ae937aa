package dev.tenure.core.request;

/**
 * Limits the copies that a timeout alone causes. A broken connection loses few requests, whereas
 * under overload all are late, and copies of all would multiply the load.
 */
public final class ResendBudget {
  private static final long REQUEST_INTERVAL_NS = 5_000_000;
  private static final int MAX_REQUEST_BURST = 256;
  private static final long LAGGING_INTERVAL_NS = 2_000_000_000;

  private final long intervalNs;
  private final int maxBurst;
  private long nextResendNs;

  /** Creates the budget for requests and hand-downs, which starts full. */
  public ResendBudget() {
    this(REQUEST_INTERVAL_NS, MAX_REQUEST_BURST, Long.MIN_VALUE);
  }

  /**
   * Gains one permit per {@code intervalNs} from {@code startNs}, and saves up to {@code maxBurst}.
   */
  public ResendBudget(long intervalNs, int maxBurst, long startNs) {
    this.intervalNs = intervalNs;
    this.maxBurst = maxBurst;
    this.nextResendNs = startNs;
  }

  /** Creates the budget for a shard that lags, whose answers are late and rarely lost. */
  public static ResendBudget createForLaggingShard() {
    return new ResendBudget(LAGGING_INTERVAL_NS, 1, Long.MIN_VALUE);
  }

  /** Returns whether a copy may be sent, and if so counts it. */
  public boolean tryAcquirePermit(long nowNs) {
    if (nextResendNs > nowNs) {
      return false;
    }
    nextResendNs = Math.max(nextResendNs, nowNs - maxBurst * intervalNs) + intervalNs;
    return true;
  }
}

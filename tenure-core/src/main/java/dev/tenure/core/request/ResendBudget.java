package dev.tenure.core.request;

/**
 * Limits the copies that a timeout alone causes. A broken connection loses few requests, whereas
 * under overload all are late, and copies of all would multiply the load.
 */
public final class ResendBudget {
  private static final long INTERVAL_NS = 5_000_000;
  private static final int MAX_BURST = 256;

  private long nextResendNs = Long.MIN_VALUE;

  /** Returns whether a copy may be sent, and if so counts it. */
  public boolean tryAcquirePermit(long nowNs) {
    if (nextResendNs > nowNs) {
      return false;
    }
    nextResendNs = Math.max(nextResendNs, nowNs - MAX_BURST * INTERVAL_NS) + INTERVAL_NS;
    return true;
  }
}

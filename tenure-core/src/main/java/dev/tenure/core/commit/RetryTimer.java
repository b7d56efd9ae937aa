package dev.tenure.core.commit;

/**
 * Says when to send a message again. A change of leader triggers a resend anyway, so it backs off.
 */
final class RetryTimer {
  private static final long INITIAL_INTERVAL_NS = 300_000_000;
  static final long MAX_INTERVAL_NS = 1_200_000_000;

  private long intervalNs;
  private long dueNs;

  RetryTimer(long nowNs) {
    restart(nowNs);
  }

  void restart(long nowNs) {
    intervalNs = INITIAL_INTERVAL_NS;
    dueNs = nowNs + intervalNs;
  }

  /** Returns whether a resend is due, and if so schedules the next. */
  boolean pollDue(long nowNs) {
    if (nowNs - dueNs < 0) {
      return false;
    }
    intervalNs = Math.min(2 * intervalNs, MAX_INTERVAL_NS);
    dueNs = nowNs + intervalNs;
    return true;
  }
}

package dev.tenure.core.commit;

/**
 * Says when to send a message again. A change of leader triggers a resend anyway, so it backs off.
 */
public final class RetryTimer {
  static final long INITIAL_INTERVAL_NS = 300_000_000;
  static final long MAX_INTERVAL_NS = 1_200_000_000;

  private long intervalNs;
  private long dueNs;

  public RetryTimer(long nowNs) {
    restart(nowNs);
  }

  void restart(long nowNs) {
    intervalNs = INITIAL_INTERVAL_NS;
    dueNs = nowNs + intervalNs;
  }

  public boolean isDue(long nowNs) {
    return nowNs - dueNs >= 0;
  }

  /** Returns whether a resend to {@code shard} is due and allowed, and if so schedules the next. */
  public boolean pollDue(ShardLinks links, int shard, long nowNs) {
    if (!isDue(nowNs) || !links.tryResend(shard, dueNs, nowNs)) {
      return false;
    }
    intervalNs = Math.min(2 * intervalNs, MAX_INTERVAL_NS);
    dueNs = nowNs + intervalNs;
    return true;
  }

  /**
   * Reports an answer. One to a message that was resent may answer either copy, so it proves
   * nothing.
   */
  void recordAnswer(ShardLinks links, int shard) {
    if (intervalNs == INITIAL_INTERVAL_NS) {
      links.recordAnswer(shard, dueNs - intervalNs);
    }
  }
}

package dev.tenure.core.flow;

import dev.tenure.core.request.ResendBudget;

/** Limits the messages that one node sends to one shard again because of a timeout. */
public final class ResendLimiter {
  private static final FlowLimits LIMITS = FlowLimits.DEFAULT;

  private final ResendBudget blindResends;
  private final ResendBudget laggingResends = ResendBudget.createForLaggingShard();

  /** When the latest message that has been answered was sent. */
  private long answeredUpToNs;

  public ResendLimiter(long nowNs) {
    this.blindResends = new ResendBudget(LIMITS.resendIntervalNs(), LIMITS.maxResendBurst(), nowNs);
    this.answeredUpToNs = nowNs;
  }

  public void recordAnswer(long sentNs) {
    answeredUpToNs = Math.max(answeredUpToNs, sentNs);
  }

  /**
   * Returns whether to resend a message whose answer has been overdue since {@code dueNs}. It is
   * lost if the shard has answered one that was sent after that. Otherwise the shard may just be
   * slow, and resending everything would make it slower, so such resends are few. So are all to a
   * shard that {@code isLagging}.
   */
  public boolean tryResend(long dueNs, boolean isLagging, long nowNs) {
    return isLagging
        ? laggingResends.tryAcquirePermit(nowNs)
        : answeredUpToNs >= dueNs || blindResends.tryAcquirePermit(nowNs);
  }
}

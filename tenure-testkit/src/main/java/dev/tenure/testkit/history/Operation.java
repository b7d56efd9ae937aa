package dev.tenure.testkit.history;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One request in a history, from a simulated or a real cluster. Times are on one monotonic clock.
 *
 * @param <C> the type of the workload's commands
 * @param answeredNs when the client first heard an outcome, which may have been "unknown"
 * @param resolvedNs when the client learned {@code status}; after {@code answeredNs} if that took a
 *     look-up
 * @param result the return value if committed, the workload's description of the exception if
 *     rejected, and the reason if refused
 */
public record Operation<C>(
    C command,
    long sentNs,
    long answeredNs,
    long resolvedNs,
    Status status,
    @Nullable Object result) {
  /** The final outcome of a request. */
  public enum Status {
    COMMITTED,
    REJECTED,
    REFUSED,
    /** No look-up resolved the request, which is a violation once the cluster is healthy. */
    UNKNOWN
  }

  /**
   * Returns whether the event ran on a validated state, and so has a position in the serial order.
   */
  public boolean isExecuted() {
    return status == Status.COMMITTED || status == Status.REJECTED;
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "[%.3f ms, %.3f ms] %s: %s %s",
        sentNs / 1e6,
        resolvedNs / 1e6,
        command,
        status,
        result);
  }
}

package dev.tenure.load;

/** The schedule of an open-loop run. Requests are identified by their index. Thread-safe. */
public interface Workload {
  int getRequestCount();

  /**
   * Returns when a request is due, in microseconds; never earlier than the previous one. Requests
   * with a negative time are warm-up, and are left out of the {@link Summary}.
   */
  long getScheduledUs(int index);

  /** Returns the name under which the summary counts a request. */
  String getOperationName(int index);

  /** Returns the reason under which a rejection is recorded and counted. */
  default String describeRejection(Throwable exception) {
    return exception.getClass().getSimpleName();
  }
}

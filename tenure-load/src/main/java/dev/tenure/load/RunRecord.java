package dev.tenure.load;

/** The times and outcome of every request of a completed run, on the workload's clock. */
public interface RunRecord {
  Workload getWorkload();

  default long getScheduledUs(int index) {
    return getWorkload().getScheduledUs(index);
  }

  long getSentUs(int index);

  long getCompletedUs(int index);

  /** Returns the outcome that the client reported at {@link #getCompletedUs}. */
  OutcomeKind getReportedKind(int index);

  /** Returns the outcome after look-ups. The result and the reason belong to this one. */
  OutcomeKind getResolvedKind(int index);

  /** Returns the reason of a request that did not commit. */
  String getReason(int index);

  /** Returns how many shards a request touched, or 0 if that is not recorded. */
  int getShardCount(int index);

  /**
   * Returns the time from the scheduled send to the outcome. A refused or unknown request has not
   * been served, so it counts as at least the 10 s deadline, however soon it was reported.
   */
  default long getLatencyUs(int index) {
    long elapsedUs = getCompletedUs(index) - getScheduledUs(index);
    return getReportedKind(index).isAnswer()
        ? elapsedUs
        : Math.max(elapsedUs, OpenLoopDriver.DEADLINE_US);
  }
}

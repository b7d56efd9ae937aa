package dev.tenure.load;

/** The first requests of {@code workload}, within one second. */
record DryRunSchedule(Workload workload) implements Workload {
  private static final int MAX_REQUEST_COUNT = 50_000;
  private static final long INTERVAL_US = 20;

  @Override
  public int getRequestCount() {
    return Math.min(workload.getRequestCount(), MAX_REQUEST_COUNT);
  }

  @Override
  public long getScheduledUs(int index) {
    return index * INTERVAL_US;
  }

  @Override
  public String getOperationName(int index) {
    return "dry run";
  }
}

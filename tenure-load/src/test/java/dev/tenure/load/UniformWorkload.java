package dev.tenure.load;

/** Requests at equal intervals. */
record UniformWorkload(int requestCount, long startUs, long intervalUs) implements Workload {
  @Override
  public int getRequestCount() {
    return requestCount;
  }

  @Override
  public long getScheduledUs(int index) {
    return startUs + index * intervalUs;
  }

  @Override
  public String getOperationName(int index) {
    return "write";
  }
}

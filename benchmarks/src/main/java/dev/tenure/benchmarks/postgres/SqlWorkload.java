package dev.tenure.benchmarks.postgres;

import static java.util.Objects.requireNonNull;

import dev.tenure.load.Workload;
import org.postgresql.util.PSQLException;

/** A workload whose rejections are recorded under the message that the SQL function raised. */
record SqlWorkload(Workload schedule) implements Workload {
  @Override
  public int getRequestCount() {
    return schedule.getRequestCount();
  }

  @Override
  public long getScheduledUs(int index) {
    return schedule.getScheduledUs(index);
  }

  @Override
  public String getOperationName(int index) {
    return schedule.getOperationName(index);
  }

  @Override
  public String describeRejection(Throwable exception) {
    return requireNonNull(
        exception instanceof PSQLException raised
            ? requireNonNull(raised.getServerErrorMessage()).getMessage()
            : exception.getMessage());
  }
}

package dev.tenure.server.fault;

import dev.tenure.core.environment.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Offsets the wall clock as the node's {@link NodeFault}s require. */
final class FaultyScheduler implements Scheduler {
  private static final long CLOCK_OFFSET_US = TimeUnit.HOURS.toMicros(1);

  private final Scheduler delegate;
  private final FaultInjection faults;

  FaultyScheduler(Scheduler delegate, FaultInjection faults) {
    this.delegate = delegate;
    this.faults = faults;
  }

  @Override
  public long getNowNs() {
    return delegate.getNowNs();
  }

  @Override
  public long getWallClockUs() {
    return delegate.getWallClockUs()
        + (faults.isActive(NodeFault.ADVANCE_CLOCK) ? CLOCK_OFFSET_US : 0)
        - (faults.isActive(NodeFault.REWIND_CLOCK) ? CLOCK_OFFSET_US : 0);
  }

  @Override
  public long getCpuTimeNs() {
    return delegate.getCpuTimeNs();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public Cancellable schedule(long delayNs, Runnable task) {
    return delegate.schedule(delayNs, task);
  }

  @Override
  public void scheduleProbe(long delayNs, LongConsumer task) {
    delegate.scheduleProbe(delayNs, task);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    delegate.runBeforeFlush(task);
  }

  @Override
  public void runAfterFlush(Runnable task) {
    delegate.runAfterFlush(task);
  }
}

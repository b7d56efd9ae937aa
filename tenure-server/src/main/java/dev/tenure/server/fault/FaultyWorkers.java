package dev.tenure.server.fault;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Workers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Blocks worker threads during {@link NodeFault#BLOCK_WORKERS}, as slow application code does. */
final class FaultyWorkers implements Workers {
  private final Workers delegate;
  private final Scheduler scheduler;
  private final FaultInjection faults;
  private CompletableFuture<Boolean> faultRemoval = new CompletableFuture<>();

  FaultyWorkers(Workers delegate, Scheduler scheduler, FaultInjection faults) {
    this.delegate = delegate;
    this.scheduler = scheduler;
    this.faults = faults;
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    if (!faults.isActive(NodeFault.BLOCK_WORKERS)) {
      delegate.submit(task, callback);
      return;
    }
    CompletableFuture<Boolean> removal = faultRemoval;
    delegate.submit(
        () -> {
          scheduler.execute(() -> faults.incrementCounter("fault.blocked_runs"));
          removal.join();
          return task.get();
        },
        callback);
  }

  @Override
  public <T> void resubmit(Supplier<T> task, Consumer<T> callback) {
    if (faults.isActive(NodeFault.BLOCK_WORKERS)) {
      submit(task, callback);
    } else {
      delegate.resubmit(task, callback);
    }
  }

  @Override
  public <T> void submitUrgent(Supplier<T> task, Consumer<T> callback) {
    delegate.submitUrgent(task, callback);
  }

  @Override
  public LongSupplier startCpuTimer() {
    return delegate.startCpuTimer();
  }

  @Override
  public void measureCpuShare(Consumer<Double> callback) {
    delegate.measureCpuShare(callback);
  }

  void unblockThreads() {
    if (!faults.isActive(NodeFault.BLOCK_WORKERS)) {
      faultRemoval.complete(true);
      faultRemoval = new CompletableFuture<>();
    }
  }
}

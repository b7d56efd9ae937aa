package dev.tenure.core.backup;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replica whose appends can be paused for a bounded time. To the shard, a pause is
 * indistinguishable from a slow log sync: events keep running, and nothing new commits.
 */
final class PausableReplica implements Replica {
  private final Replica delegate;
  private final Scheduler scheduler;

  /** Bounded by the events in flight, because none finishes during a pause. */
  private final ArrayDeque<Runnable> deferredCalls = new ArrayDeque<>();

  private Scheduler.@Nullable Cancellable pauseTimer;
  private long appendedCount;

  PausableReplica(Replica delegate, Scheduler scheduler) {
    this.delegate = delegate;
    this.scheduler = scheduler;
  }

  @Override
  public void appendEntry(byte[] buffer, int length) {
    if (isPaused()) {
      byte[] entry = Arrays.copyOf(buffer, length);
      deferredCalls.add(() -> appendEntry(entry, length));
    } else {
      appendedCount++;
      delegate.appendEntry(buffer, length);
    }
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (isPaused()) {
      deferredCalls.add(() -> confirmLeadership(callback));
    } else {
      delegate.confirmLeadership(callback);
    }
  }

  @Override
  public void resignLeadership() {
    delegate.resignLeadership();
  }

  @Override
  public boolean isLogFull() {
    return delegate.isLogFull();
  }

  boolean isPaused() {
    return pauseTimer != null;
  }

  /** Returns how many entries have reached the log in this term. */
  long getAppendedCount() {
    return appendedCount;
  }

  /** Defers appends until {@link #resumeAppends}, or for at most {@code timeoutNs}. */
  void pauseAppends(long timeoutNs) {
    resumeAppends();
    pauseTimer = scheduler.schedule(timeoutNs, this::resumeAppends);
  }

  void resumeAppends() {
    if (pauseTimer != null) {
      pauseTimer.cancel();
      pauseTimer = null;
    }
    while (!deferredCalls.isEmpty()) {
      deferredCalls.remove().run();
    }
  }

  /** Drops the deferred calls, because the term has ended. */
  void close() {
    deferredCalls.clear();
    resumeAppends();
  }
}

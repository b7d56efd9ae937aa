package dev.tenure.server.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Detects that the endpoint's thread did not run for a long time. Its state belongs to that thread.
 *
 * <p>The kernel accepts connections and requests for a paused process, and does not date them. Such
 * a request may be older than the outcome of its idempotency key is kept, and would run again.
 */
final class PauseDetector {
  /** Far below the retention of outcomes, and far above the delays of a busy machine. */
  static final long MAX_PAUSE_SECONDS = 30;

  /**
   * For so many ticks after a pause, an accepted connection may have waited through it. Each tick
   * follows a pass over the sockets, and {@link HttpEndpoint} sizes its backlog by this count.
   */
  static final int RECOVERY_TICK_COUNT = 80;

  private static final long TICK_INTERVAL_MS = 1000;
  private static final long RECOVERY_TICK_INTERVAL_MS = 5;

  private final EventExecutor executor;
  private long tickNs;
  private long recoveryEndNs;
  private int remainingRecoveryTicks;

  PauseDetector(EventExecutor executor) {
    this.executor = executor;
    tickNs = getNowNs();
    recoveryEndNs = tickNs;
  }

  /** Any thread may call this, once. */
  void start() {
    executor.execute(this::runTick);
  }

  long getNowNs() {
    return executor.ticker().nanoTime();
  }

  /** Returns whether a connection accepted at {@code acceptedNs} may have existed in a pause. */
  boolean hasPausedSince(long acceptedNs) {
    return isTickOverdue(getNowNs())
        || remainingRecoveryTicks > 0
        || acceptedNs - recoveryEndNs < 0;
  }

  private boolean isTickOverdue(long nowNs) {
    return nowNs - tickNs > TimeUnit.SECONDS.toNanos(MAX_PAUSE_SECONDS);
  }

  private void runTick() {
    // One reading of the clock, since a pause can begin between two.
    long nowNs = getNowNs();
    if (isTickOverdue(nowNs)) {
      remainingRecoveryTicks = RECOVERY_TICK_COUNT;
    } else if (remainingRecoveryTicks > 0 && --remainingRecoveryTicks == 0) {
      recoveryEndNs = nowNs;
    }
    tickNs = nowNs;
    var _ =
        executor.schedule(
            this::runTick,
            remainingRecoveryTicks > 0 ? RECOVERY_TICK_INTERVAL_MS : TICK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }
}

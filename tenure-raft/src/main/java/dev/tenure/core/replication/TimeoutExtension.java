package dev.tenure.core.replication;

import java.util.concurrent.TimeUnit;

/**
 * Lengthens this node's failure detection while its own ticks are repeatedly late.
 *
 * <p>What stalls one node, such as a burst that fills its heap or its cores, usually stalls its
 * peers too, and an election would only add to it. A node that runs on time, or was paused once,
 * keeps the normal timeouts. See journal/transport-cost.md.
 */
final class TimeoutExtension {
  private static final long MIN_LATENESS_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int TICKS_PER_LATE_TICK = 3;
  private static final int MAX_TICKS = 9;

  /** Grows with each late tick, and shrinks by one on each slow tick that is on time. */
  private int score;

  void recordTick(long latenessNs, boolean isSlowTick) {
    if (latenessNs >= MIN_LATENESS_NS) {
      score = Math.min(score + TICKS_PER_LATE_TICK, MAX_TICKS + TICKS_PER_LATE_TICK);
    } else if (isSlowTick && score > 0) {
      score--;
    }
  }

  /** Returns how many ticks to add to a timeout that ends a leadership. */
  int getTicks() {
    return Math.max(0, score - TICKS_PER_LATE_TICK);
  }
}

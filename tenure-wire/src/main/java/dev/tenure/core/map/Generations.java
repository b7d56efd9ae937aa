package dev.tenure.core.map;

import java.util.concurrent.TimeUnit;

/**
 * The <em>generation</em> of a Raft group, which is the high half of its term. It is 0 until a
 * forced recovery, and each forced recovery raises it. The log of a lower generation may contradict
 * committed entries, so a replica that learns of a higher one discards its own.
 */
public final class Generations {
  /** 2025-01-01T00:00:00Z. */
  private static final long ORIGIN_SECONDS = 1_735_689_600;

  /** Leaves room for increments, however far a clock is ahead. */
  private static final long MAX_CLOCK_GENERATION = 1L << 30;

  private Generations() {}

  public static long getGeneration(long term) {
    return term >>> Integer.SIZE;
  }

  public static long getFirstTerm(long generation) {
    return generation << Integer.SIZE;
  }

  /**
   * Returns the generation of a recovery from a replica in {@code term}. The clock orders it after
   * an earlier recovery that the replica has not seen.
   */
  public static long chooseNextGeneration(long term, long wallClockMs) {
    long seconds = TimeUnit.MILLISECONDS.toSeconds(wallClockMs) - ORIGIN_SECONDS;
    return Math.max(getGeneration(term) + 1, Math.min(seconds, MAX_CLOCK_GENERATION));
  }
}

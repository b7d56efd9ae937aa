package dev.tenure.core.map;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The <em>generation</em> of a Raft group, which is the high half of its term. It is 0 until a
 * forced recovery, and each forced recovery raises it. The log of a lower generation may contradict
 * committed entries, so a replica that learns of a higher one discards its own.
 *
 * <p>An added shard also gets a new generation whenever it is {@linkplain Assignment#isProposed
 * proposed} again. Those lose nothing, and are in a range that no forced recovery has used: above
 * the small generations of a machine without a clock, and below those of any clock since February
 * 2025.
 */
public final class Generations {
  /** 2025-01-01T00:00:00Z. */
  private static final long ORIGIN_SECONDS = 1_735_689_600;

  /** Leaves room for increments, however far a clock is ahead. */
  private static final long MAX_CLOCK_GENERATION = 1L << 30;

  private static final long MIN_PROPOSAL_GENERATION = 1L << 20;
  private static final long MAX_PROPOSAL_GENERATION = 1L << 21;

  private Generations() {}

  /** Returns whether a forced recovery started {@code generation}. */
  public static boolean isForced(long generation) {
    return generation > 0
        && (generation < MIN_PROPOSAL_GENERATION || generation > MAX_PROPOSAL_GENERATION);
  }

  /**
   * Returns the generation of the proposal that replaces one of {@code generation}, if any is left.
   */
  public static OptionalLong findNextProposalGeneration(long generation) {
    return generation < MAX_PROPOSAL_GENERATION
        ? OptionalLong.of(Math.max(generation + 1, MIN_PROPOSAL_GENERATION))
        : OptionalLong.empty();
  }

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
    return Math.max(
        getGeneration(term) + 1,
        Math.clamp(seconds, MAX_PROPOSAL_GENERATION + 1, MAX_CLOCK_GENERATION));
  }
}

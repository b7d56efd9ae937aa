package dev.tenure.core.read;

import dev.tenure.core.commit.LeaderTerm;

/**
 * Decides when a shard's reads may next close their gates. After each round it leaves the writers a
 * multiple of the pause. Event loop only.
 *
 * <p>Overload lengthens every pause, and a failover only one or two. So a long pause is
 * <em>charged</em> only as far as the one before it was as long.
 */
final class RoundPacer {
  /** The writers get this many times the charged pause. */
  private static final int WRITER_TIME_FACTOR = 3;

  /**
   * This much of a pause is always charged, so that the backlog of a failover drains without gates.
   */
  private static final long BASE_CHARGE_NS = 100_000_000;

  /**
   * Among many writers a round's interval is at least the square of the charged pause, in this
   * unit. Each long pause leaves a backlog that lengthens the next, so a fixed share of the time is
   * too much.
   */
  private static final long PAUSE_UNIT_NS = 16_000_000;

  private final LeaderTerm leader;

  private long startNs;
  private long pauseNs;
  private long chargedNs;
  private long nextRoundNs;

  RoundPacer(LeaderTerm leader) {
    this.leader = leader;
    this.nextRoundNs = leader.getNowNs();
  }

  long getDelayNs() {
    return Math.max(0, nextRoundNs - leader.getNowNs());
  }

  /** Starts a round. If it does not end, its gates open by themselves, and the next may follow. */
  void startRound() {
    startNs = leader.getNowNs();
    nextRoundNs = startNs + (1 + WRITER_TIME_FACTOR) * ShardSnapshot.computeGateTimeoutNs(leader);
  }

  void endRound() {
    long previousPauseNs = pauseNs;
    pauseNs = Math.min(leader.getNowNs() - startNs, ShardSnapshot.computeGateTimeoutNs(leader));
    chargedNs = Math.min(pauseNs, Math.max(previousPauseNs, BASE_CHARGE_NS));
    nextRoundNs = startNs + pauseNs + WRITER_TIME_FACTOR * chargedNs;
  }

  /** Postpones the next round further if the last one was long, because it delayed many writers. */
  void recordManyDelayedWriters() {
    long earliestNs = startNs + chargedNs / PAUSE_UNIT_NS * chargedNs;
    if (earliestNs - nextRoundNs > 0) {
      nextRoundNs = earliestNs;
    }
  }
}

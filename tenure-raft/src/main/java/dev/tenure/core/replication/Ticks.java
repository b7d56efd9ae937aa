package dev.tenure.core.replication;

import java.util.concurrent.TimeUnit;

/**
 * The protocol's timeouts, counted in ticks of the node's one timer. Missed ticks are not made up,
 * so a node that was paused or starved of CPU does not attribute that time to its peers.
 */
final class Ticks {
  /** The time between ticks, and so between heartbeats. */
  static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A leader or follower is presumed dead after 300 to 400 ms of silence. */
  static final int SILENCE_TIMEOUT = 4;

  /** A leader steps down after 500 to 600 ms without a majority. */
  static final int QUORUM_TIMEOUT = 6;

  /** Replaces those two timeouts for a member whose loop makes progress, but runs no timer. */
  static final int SLOW_MEMBER_TIMEOUT = 50;

  /** How long the other founders leave the first election to the preferred leader. */
  static final int PREFERRED_LEADER_TIMEOUT = 15;

  /** The limit of the backoff between elections, and of the validity of a pre-vote. */
  static final int MAX_CAMPAIGN_TIMEOUT = 16;

  /** The time for followers to report a stall that began together with their leader's. */
  static final int STALL_REPORT_DELAY = 1;

  /** A snapshot transfer is abandoned once its follower has been silent for this long. */
  static final int TRANSFER_TIMEOUT = 20;

  /** A group becomes idle after this long without an entry, a read or a member that lags. */
  static final int IDLE_TIMEOUT = 20;

  /**
   * An idle group counts only one in this many ticks, which stretches its heartbeats and timeouts.
   */
  static final int SLOW_TICK_PERIOD = 5;

  private Ticks() {}
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;

/**
 * Decides when a leader or a follower stops waiting for the other. Late messages alone are no
 * reason, since they share their queues with requests: the failure detector must find the member
 * silent too, or its node's heartbeats must show that it runs without sending for this group.
 */
final class MemberTimeout {
  private final HostServices host;
  private final Address member;
  private int silentTicks;
  private long silenceNs;

  /** The uptime in the member's last heartbeat, as of the first silent tick. */
  private long uptimeSlowTicks;

  MemberTimeout(HostServices host, Address member) {
    this.host = host;
    this.member = member;
  }

  /** Returns the number of ticks since the member's last message for this group. */
  int getSilentTicks() {
    return silentTicks;
  }

  void recordMessage() {
    silentTicks = 0;
  }

  void onTick() {
    silenceNs = host.environment().network().getDirectSilenceNs(member);
    if (silentTicks++ == 0) {
      uptimeSlowTicks = host.peers().getUptimeSlowTicks(member);
    }
  }

  boolean hasExpired(int timeoutTicks) {
    int extendedTicks = timeoutTicks + host.timeoutExtension().getTicks();
    // The first tick after a message counts as silent, and the detector's first poll does not.
    return silentTicks >= extendedTicks
        && (silenceNs >= (extendedTicks - 1) * Ticks.INTERVAL_NS
            || host.peers().getUptimeSlowTicks(member) != uptimeSlowTicks
            || silentTicks >= Ticks.SLOW_MEMBER_TIMEOUT);
  }
}

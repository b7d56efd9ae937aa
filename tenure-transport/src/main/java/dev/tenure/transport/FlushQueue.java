package dev.tenure.transport;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayDeque;
import java.util.Queue;

/** The peers that have buffered a message of one {@link Urgency}. They share one timer. */
final class FlushQueue {
  private static final long SOON_INTERVAL_NS = 3_000_000;
  private static final long BACKGROUND_INTERVAL_NS = 20_000_000;

  /**
   * How many expirations a background message waits for. With a single longer interval, a message
   * would have only half as long to find a write that is needed anyway.
   */
  static final int BACKGROUND_INTERVAL_COUNT = 4;

  private final Scheduler scheduler;
  private final Urgency urgency;
  private final Queue<Peer> peers = new ArrayDeque<>();
  private boolean isTimerScheduled;

  FlushQueue(Scheduler scheduler, Urgency urgency) {
    this.scheduler = scheduler;
    this.urgency = urgency;
  }

  void addPeer(Peer peer) {
    // The loop flushes the IMMEDIATE queue in every iteration.
    if (urgency != Urgency.IMMEDIATE && !isTimerScheduled) {
      isTimerScheduled = true;
      scheduler.schedule(
          urgency == Urgency.SOON ? SOON_INTERVAL_NS : BACKGROUND_INTERVAL_NS, this::flushPeers);
    }
    peers.add(peer);
  }

  /** A peer whose messages may wait longer adds itself again. */
  void flushPeers() {
    isTimerScheduled = false;
    for (int remaining = peers.size(); remaining > 0; remaining--) {
      peers.remove().handleFlushDeadline(urgency);
    }
  }
}

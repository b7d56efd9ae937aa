package dev.tenure.transport;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import java.util.ArrayDeque;
import java.util.Queue;

/** The peers that have buffered a message of one {@link Urgency}. They share one timer. */
final class FlushQueue {
  private static final long SOON_DELAY_NS = 3_000_000;
  private static final long BACKGROUND_DELAY_NS = 80_000_000;

  private final Scheduler scheduler;
  private final Urgency urgency;
  private final Queue<Peer> peers = new ArrayDeque<>();

  FlushQueue(Scheduler scheduler, Urgency urgency) {
    this.scheduler = scheduler;
    this.urgency = urgency;
  }

  void addPeer(Peer peer) {
    // The loop flushes the IMMEDIATE queue in every iteration.
    if (urgency != Urgency.IMMEDIATE && peers.isEmpty()) {
      long delayNs = urgency == Urgency.SOON ? SOON_DELAY_NS : BACKGROUND_DELAY_NS;
      scheduler.schedule(delayNs, this::flushPeers);
    }
    peers.add(peer);
  }

  void flushPeers() {
    for (Peer peer = peers.poll(); peer != null; peer = peers.poll()) {
      peer.handleFlushDeadline(urgency);
    }
  }
}

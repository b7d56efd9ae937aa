package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Lets the leaders of one loop send a snapshot or spooled entries to each peer one at a time, in
 * the order in which they asked. A returning peer then costs the loop one window of data per
 * iteration, however many groups they share. See journal/returning-nodes.md.
 */
final class CatchUpQueue {
  private final Map<Address, SequencedSet<FollowerLink>> linksByPeer = new HashMap<>();

  /** Queues {@code link} unless it is queued, and returns whether it is the first. */
  boolean tryAcquireTurn(FollowerLink link) {
    SequencedSet<FollowerLink> links =
        linksByPeer.computeIfAbsent(link.getAddress(), _ -> new LinkedHashSet<>());
    links.add(link);
    return links.getFirst().equals(link);
  }

  /** Removes {@code link}, and resumes the next one if it was the first. */
  void releaseTurn(FollowerLink link) {
    SequencedSet<FollowerLink> links = linksByPeer.get(link.getAddress());
    if (links == null) {
      return;
    }
    boolean wasFirst = links.getFirst().equals(link);
    links.remove(link);
    if (links.isEmpty()) {
      linksByPeer.remove(link.getAddress());
    } else if (wasFirst) {
      links.getFirst().resumeCatchUp();
    }
  }
}

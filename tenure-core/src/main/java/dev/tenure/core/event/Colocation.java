package dev.tenure.core.event;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves two contended contexts to one shard when events keep needing both.
 *
 * <p>Handing an event down lets it take one shard's units last. A second contended unit elsewhere
 * is still held for two replication rounds per event, which allows a few hundred events a second.
 * Moves always go to the shard with the lower id, so that no context moves back and forth.
 */
final class Colocation {
  /** How many handed-down events must queue for the same remote context within one period. */
  private static final int WAIT_THRESHOLD = 16;

  private static final long PERIOD_NS = 250_000_000;

  private static final long RETRY_DELAY_NS = 10_000_000_000L;

  private record Pair(ContextKey local, ContextKey remote) {}

  private final EventCoordinator events;
  private final Map<Pair, Integer> waitCounts = new HashMap<>();
  private long period;
  private boolean isMoving;

  Colocation(EventCoordinator events) {
    this.events = events;
  }

  /**
   * Reports that an event that was handed down for {@code local} queues behind writers at {@code
   * remote}.
   */
  void recordWait(ContextKey local, OwnershipOrder remote) {
    LeaderTerm leader = events.leader;
    long nowNs = leader.getNowNs();
    if (period != nowNs / PERIOD_NS) {
      period = nowNs / PERIOD_NS;
      waitCounts.clear();
    }
    if (isMoving
        || waitCounts.merge(new Pair(local, remote.context()), 1, Integer::sum) != WAIT_THRESHOLD) {
      return;
    }
    isMoving = true;
    leader.incrementCounter("event.colocations");
    ContextKey moved = remote.shard() < leader.getShard() ? local : remote.context();
    byte[] move =
        SystemEvents.encodeMove(List.of(moved), Math.min(remote.shard(), leader.getShard()), 0);
    // Exclusive admission puts the move ahead of the queue that it is meant to end.
    events.startEvent(
        new EventSpec(
            EventInput.Origin.SYSTEM,
            move,
            null,
            nowNs + EventSpec.MAX_TIMEOUT_NS,
            true,
            false,
            null),
        this::endMove);
  }

  /**
   * A move that fails, because the context is too large for example, would block it again at once.
   */
  private void endMove(EventEnd end) {
    boolean hasFailed =
        !(end instanceof EventEnd.Completed completed
            && completed.outcome().status() == Reply.Status.COMMITTED);
    events.leader.scheduleTask(hasFailed ? RETRY_DELAY_NS : 0, () -> isMoving = false);
  }
}

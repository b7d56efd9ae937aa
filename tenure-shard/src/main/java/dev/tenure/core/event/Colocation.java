package dev.tenure.core.event;

import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

  /**
   * Among many contended contexts no pair is frequent, but their queues block each other and do not
   * drain. So a few waits for one remote context suffice if the events are of this age.
   */
  private static final long BACKLOG_AGE_NS = 200_000_000;

  private static final long BACKLOG_PERIOD_NS = 1_000_000_000;
  private static final int BACKLOG_WAIT_THRESHOLD = 3;
  private static final int MAX_CONCURRENT_MOVES = 8;

  private static final long RETRY_DELAY_NS = 10_000_000_000L;

  private record Pair(ContextKey local, ContextKey remote) {}

  private final EventCoordinator events;
  private final Map<Pair, Integer> waitCounts = new HashMap<>();
  private final Map<ContextKey, Integer> backlogWaitCounts = new HashMap<>();
  private long period;
  private long backlogPeriod;

  /** The contexts that are being moved, or whose move has lately failed. */
  private final Set<ContextKey> movingContexts = new HashSet<>();

  Colocation(EventCoordinator events) {
    this.events = events;
  }

  /**
   * Reports that an event that was handed down for {@code local} queues behind writers at {@code
   * remote}.
   */
  void recordWait(ContextKey local, OwnershipOrder remote, long eventAgeNs) {
    LeaderTerm leader = events.leader;
    long nowNs = leader.getNowNs();
    if (period != nowNs / PERIOD_NS) {
      period = nowNs / PERIOD_NS;
      waitCounts.clear();
    }
    if (backlogPeriod != nowNs / BACKLOG_PERIOD_NS) {
      backlogPeriod = nowNs / BACKLOG_PERIOD_NS;
      backlogWaitCounts.clear();
    }
    ContextKey moved = remote.shard() < leader.getShard() ? local : remote.context();
    // An event that was queued before its context moved away must not move others to this shard.
    if (!leader.getOptions().colocatesContexts()
        || movingContexts.size() >= MAX_CONCURRENT_MOVES
        || movingContexts.contains(moved)
        || !new ResidentTree(leader.getStore()).isResident(local)) {
      return;
    }
    boolean isPairHot =
        waitCounts.merge(new Pair(local, remote.context()), 1, Integer::sum) >= WAIT_THRESHOLD;
    boolean isBacklogged =
        eventAgeNs > BACKLOG_AGE_NS
            && backlogWaitCounts.merge(remote.context(), 1, Integer::sum) >= BACKLOG_WAIT_THRESHOLD;
    if (!isPairHot && !isBacklogged) {
      return;
    }
    movingContexts.add(moved);
    leader.incrementCounter("event.colocations");
    events.startUrgentMove(
        moved, Math.min(remote.shard(), leader.getShard()), 0, end -> endMove(moved, end));
  }

  /**
   * A move that fails, because the context is too large for example, would block it again at once.
   */
  private void endMove(ContextKey moved, EventEnd end) {
    boolean hasFailed =
        end instanceof EventEnd.Completed completed
            && completed.outcome().status() != Reply.Status.COMMITTED
            && !isRetryable(completed.outcome().findRefusal());
    events.leader.scheduleTask(hasFailed ? RETRY_DELAY_NS : 0, () -> movingContexts.remove(moved));
  }

  private static boolean isRetryable(@Nullable Refusal refusal) {
    return refusal != null && refusal.getCode().isRetryable();
  }
}

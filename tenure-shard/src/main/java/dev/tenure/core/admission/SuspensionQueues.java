package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.flow.Stall;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The suspended follow-ups of a shard, in one queue for each stall. Event loop only.
 *
 * <p>Nothing reports the end of a stall, and a resumed follow-up may block for another reason. So
 * every stall becomes <i>unconfirmed</i> once a second, until the next suspension for it.
 */
final class SuspensionQueues<T> {
  private static final long PROBE_INTERVAL_NS = 1_000_000_000;

  private final LeaderTerm leader;
  private final Consumer<T> onResumed;
  private final Map<Stall, ArrayDeque<T>> queues = new HashMap<>();
  private final SequencedSet<Stall> unconfirmedStalls = new LinkedHashSet<>();

  SuspensionQueues(LeaderTerm leader, Consumer<T> onResumed) {
    this.leader = leader;
    this.onResumed = onResumed;
  }

  void addLast(Stall stall, T element) {
    leader.incrementCounter("outbox.suspended_events");
    if (!queues.containsKey(stall)) {
      scheduleProbe(stall);
    }
    queues.computeIfAbsent(stall, _ -> new ArrayDeque<>()).add(element);
    unconfirmedStalls.remove(stall);
  }

  /** Resumes the first element that is suspended for {@code stall}, or returns false if none is. */
  boolean resumeFirst(Stall stall) {
    ArrayDeque<T> queue = queues.get(stall);
    if (queue == null || queue.isEmpty()) {
      return false;
    }
    onResumed.accept(queue.remove());
    return true;
  }

  /**
   * Resumes up to {@code maxCount} elements of unconfirmed stalls. It takes one stall at a time,
   * because only follow-ups that share a stall are suspended again.
   */
  void resumeUnconfirmed(int maxCount) {
    int resumedCount = 0;
    while (resumedCount < maxCount && !unconfirmedStalls.isEmpty()) {
      if (resumeFirst(unconfirmedStalls.getFirst())) {
        resumedCount++;
      } else {
        unconfirmedStalls.removeFirst();
      }
    }
  }

  private void scheduleProbe(Stall stall) {
    leader.scheduleTask(
        PROBE_INTERVAL_NS,
        () -> {
          if (resumeFirst(stall)) {
            unconfirmedStalls.add(stall);
            scheduleProbe(stall);
          } else {
            queues.remove(stall);
            unconfirmedStalls.remove(stall);
          }
        });
  }
}

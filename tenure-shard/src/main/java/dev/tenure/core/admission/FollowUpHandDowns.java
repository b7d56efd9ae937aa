package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.RetryTimer;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.commit.ShardMessage.FollowUpHandBack;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The follow-ups of this shard's outbox that other shards coordinate. {@link HandedEvents} is the
 * receiving end. Event loop only.
 *
 * <p>The outbox unit stays here, and that coordinator deletes it under a guard. So a follow-up
 * takes effect once, even if it starts again while a hand-down that has timed out still runs.
 */
final class FollowUpHandDowns {
  private static final int MAX_COUNT_PER_CONTEXT = 32;
  private static final int MAX_COUNT = 1_024;

  /** Lets the other shard's own refusal arrive, which says whether the code overran. */
  private static final long TIMEOUT_MARGIN_NS = 1_000_000_000;

  /** Learns, once, that a hand-down has ended. The status is NOT_LEADER if it was taken back. */
  interface Listener {
    void onEnd(EventOutcome outcome, boolean hasOverrun);
  }

  private record Entry(
      int shard, HandDown message, long sentNs, RetryTimer retryTimer, Listener listener) {}

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final Map<ByteBuffer, Entry> entries = new LinkedHashMap<>();
  private final Map<ContextKey, Integer> countsByContext = new HashMap<>();

  FollowUpHandDowns(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
  }

  /** Hands down the follow-up with {@code key}, or returns false if too many are under way. */
  boolean tryHandDown(byte[] key, long stepBudget, EventEnd.HandedDown target, Listener listener) {
    if (entries.size() >= MAX_COUNT
        || countsByContext.getOrDefault(target.context(), 0) >= MAX_COUNT_PER_CONTEXT) {
      return false;
    }
    leader.incrementCounter("outbox.hand_downs");
    int timeoutMs = (int) (EventSpec.MAX_TIMEOUT_NS / 1_000_000);
    HandDown message =
        new HandDown(
            target.context(),
            key,
            timeoutMs,
            false,
            new byte[0],
            target.slices(),
            stepBudget,
            null);
    long nowNs = leader.getNowNs();
    entries.put(
        ByteBuffer.wrap(key),
        new Entry(target.shard(), message, nowNs, new RetryTimer(nowNs), listener));
    countsByContext.merge(target.context(), 1, Integer::sum);
    leader.sendMessage(target.shard(), message, Urgency.IMMEDIATE);
    leader.requestTick();
    return true;
  }

  void handleHandBack(int shard, FollowUpHandBack message) {
    Entry entry = entries.get(ByteBuffer.wrap(message.key()));
    EventOutcome outcome = EventOutcome.readFrom(new ByteReader(message.outcome()));
    if (entry == null
        || entry.shard() != shard
        || entry.message().followUpStepBudget() != message.stepBudget()
        || outcome.status() == Reply.Status.READY) {
      return;
    }
    if (outcome.status() == Reply.Status.NOT_LEADER) {
      events.forgetContext(shard, entry.message().contended());
    }
    endHandDown(entry, outcome, message.hasOverrun());
  }

  /** Reports that the unit with {@code key} has left the outbox. */
  void recordRemoval(byte[] key) {
    Entry entry = entries.isEmpty() ? null : entries.get(ByteBuffer.wrap(key));
    if (entry != null) {
      endHandDown(entry, EventOutcome.ofStatus(Reply.Status.COMMITTED), false);
    }
  }

  void onLeaderChanged(int shard) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.shard() == shard) {
        endHandDown(entry, EventOutcome.ofStatus(Reply.Status.NOT_LEADER), false);
      }
    }
  }

  /** Resends and refuses as time requires, and returns whether any hand-down remains. */
  boolean checkTimeouts(long nowNs) {
    ShardLinks links = leader.getLinks();
    for (Entry entry : List.copyOf(entries.values())) {
      int shard = entry.shard();
      long durationNs =
          entry.message().followUpStepBudget() == EventInput.MAX_FOLLOW_UP_STEPS
              ? EventInput.MAX_FOLLOW_UP_DURATION_NS
              : EventSpec.MAX_TIMEOUT_NS;
      long deadlineNs = entry.sentNs() + durationNs + TIMEOUT_MARGIN_NS;
      Refusal refusal = links.findHandDownRefusal(shard, entry.sentNs(), deadlineNs, nowNs);
      if (refusal != null) {
        endHandDown(entry, EventOutcome.createRefusal(refusal), false);
      } else if (entry.retryTimer().pollDue(links, shard, nowNs)) {
        leader.sendMessage(shard, entry.message(), Urgency.IMMEDIATE);
      }
    }
    return !entries.isEmpty();
  }

  private void endHandDown(Entry entry, EventOutcome outcome, boolean hasOverrun) {
    if (entries.remove(ByteBuffer.wrap(entry.message().outcomeKey()), entry)) {
      countsByContext.compute(
          entry.message().contended(), (_, count) -> count == 1 ? null : count - 1);
      entry.listener().onEnd(outcome, hasOverrun);
    }
  }
}

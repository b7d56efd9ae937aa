package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.FollowUpHandBack;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.OutboxKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates the requests, or the follow-ups, that other shards have handed down to this one.
 * Event loop only.
 *
 * <p>Each contended context has its own {@link AdmissionQueue}, so that its overload delays neither
 * the shard's own requests nor those of another context. A commit carries the outcome back, and any
 * other end is handed back.
 */
public final class HandedEvents {
  /** Further contexts share one queue. */
  private static final int MAX_CONTEXT_QUEUES = 16;

  /**
   * Identifies a request at the leader that handed it down, which may resend it. The short and the
   * long try of a follow-up differ in {@code stepBudget}.
   */
  private record Origin(
      Address node, int shard, ByteBuffer outcomeKey, boolean isFollowUp, long stepBudget) {}

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final Map<ContextKey, AdmissionQueue> contextQueues = new LinkedHashMap<>();
  private final AdmissionQueue sharedQueue;

  /** The event of each accepted origin, or null until it has started. */
  private final Map<Origin, @Nullable RunningEvent> acceptedOrigins = new HashMap<>();

  public HandedEvents(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
    this.sharedQueue = new AdmissionQueue(leader, AdmissionQueue.Kind.SHARD);
  }

  public void handleHandDown(Address sender, int fromShard, HandDown message) {
    Origin origin =
        new Origin(
            sender,
            fromShard,
            ByteBuffer.wrap(message.outcomeKey()),
            message.isFollowUp(),
            message.followUpStepBudget());
    if (acceptedOrigins.containsKey(origin)) {
      // Without an answer, the sender would take a long event for a silent shard.
      handBack(origin, EventOutcome.ofStatus(Reply.Status.READY), false);
      return;
    }
    acceptedOrigins.put(origin, null);
    events.recordHandDown(fromShard, message.contended(), message.isSenderCongested());
    boolean isFollowUp = message.isFollowUp();
    EventSpec spec =
        new EventSpec(
            isFollowUp ? EventInput.Origin.FOLLOW_UP : EventInput.Origin.CLIENT,
            isFollowUp
                ? OutboxKeys.appendShard(message.outcomeKey(), fromShard)
                : message.payload(),
            isFollowUp ? null : Plan.createOutcomeClaim(fromShard, message.outcomeKey()),
            PendingRequest.computeDeadline(leader.getNowNs(), message.timeoutMs()),
            false,
            false,
            message.contended(),
            message.followUpStepBudget());
    selectQueue(message.contended())
        .admitEvent(
            message.payload().length + message.slices().length,
            spec.deadlineNs(),
            ticket -> {
              events.cacheSlices(fromShard, message.slices());
              RunningEvent event = events.startEvent(spec, end -> endEvent(origin, ticket, end));
              ticket.setEvent(event);
              acceptedOrigins.replace(origin, event);
            },
            refusal -> {
              acceptedOrigins.remove(origin);
              handBack(origin, refusal, false);
            });
  }

  /** Reviews every queue's window, and returns whether any event is running or queued. */
  public boolean reviewQueues() {
    contextQueues.values().removeIf(AdmissionQueue::isUnused);
    new ArrayList<>(contextQueues.values()).forEach(AdmissionQueue::reviewWindow);
    sharedQueue.reviewWindow();
    return !acceptedOrigins.isEmpty();
  }

  private AdmissionQueue selectQueue(ContextKey context) {
    return contextQueues.size() < MAX_CONTEXT_QUEUES
        ? contextQueues.computeIfAbsent(
            context, _ -> new AdmissionQueue(leader, AdmissionQueue.Kind.CONTEXT))
        : contextQueues.getOrDefault(context, sharedQueue);
  }

  private void endEvent(Origin origin, AdmissionQueue.Ticket ticket, EventEnd end) {
    ticket.releaseTicket();
    RunningEvent event = acceptedOrigins.remove(origin);
    if (origin.isFollowUp()) {
      events.forgetFollowUp(origin.shard(), origin.outcomeKey().array());
    }
    if (end instanceof EventEnd.Completed completed && !completed.isLogged()) {
      handBack(origin, completed.outcome(), event != null && event.hasOverrun());
    } else if (end instanceof EventEnd.HandedDown moved) {
      // The two shards disagree about the context's home, and either cache may be the stale one.
      events.forgetContext(moved.shard(), moved.context());
      handBack(origin, EventOutcome.ofStatus(Reply.Status.NOT_LEADER), false);
    }
  }

  private void handBack(Origin origin, EventOutcome outcome, boolean hasOverrun) {
    byte[] key = origin.outcomeKey().array();
    leader.sendReply(
        origin.node(),
        origin.shard(),
        origin.isFollowUp()
            ? new FollowUpHandBack(key, origin.stepBudget(), outcome.encode(), hasOverrun)
            : new HandBack(key, outcome.encode()),
        Urgency.IMMEDIATE);
  }
}

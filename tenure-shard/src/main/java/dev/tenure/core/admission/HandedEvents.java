package dev.tenure.core.admission;

import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.CarriedGrant;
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
import dev.tenure.core.flow.AdmissionQueue;
import dev.tenure.core.request.Reply;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.OutboxKeys;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates the requests, or the follow-ups, that other shards have handed down to this one.
 * Event loop only.
 *
 * <p>They have their own {@link AdmissionQueue}, so that an overloaded context does not delay the
 * shard's own requests. A commit carries the outcome back, and any other end is handed back.
 */
public final class HandedEvents {
  /**
   * Identifies a request at the leader that handed it down, which may resend it. The short and the
   * long try of a follow-up differ in {@code stepBudget}.
   */
  private record Origin(
      Address node, int shard, ByteBuffer outcomeKey, boolean isFollowUp, long stepBudget) {}

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final AdmissionQueue queue;

  /** The event of each accepted origin, or null until it has started. */
  private final Map<Origin, @Nullable RunningEvent> acceptedOrigins = new HashMap<>();

  public HandedEvents(LeaderTerm leader, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
    this.queue = AdmissionQueue.createForHandDowns(leader);
  }

  public void handleHandDown(Address sender, int fromShard, HandDown message) {
    Origin origin =
        new Origin(
            sender,
            fromShard,
            ByteBuffer.wrap(message.outcomeKey()),
            message.isFollowUp(),
            message.followUpStepBudget());
    boolean isDuplicate = acceptedOrigins.containsKey(origin);
    CarriedGrant grant = message.carriedGrant();
    if (isDuplicate) {
      // Without an answer to a resend, the sender would take a long event for a silent shard.
      acknowledgeHandDown(origin);
      if (grant != null) {
        events.getCoordinator().declineGrant(sender, grant);
      }
      return;
    }
    acceptedOrigins.put(origin, null);
    events.recordHandDown(fromShard, message.contended());
    boolean isFollowUp = message.isFollowUp();
    EventSpec spec =
        new EventSpec(
            isFollowUp ? EventInput.Origin.FOLLOW_UP : EventInput.Origin.CLIENT,
            isFollowUp
                ? OutboxKeys.appendShard(message.outcomeKey(), fromShard)
                : message.payload(),
            isFollowUp ? null : Plan.createOutcomeClaim(fromShard, message.outcomeKey()),
            PendingRequest.computeDeadline(leader.getArrivalNs(), message.timeoutMs()),
            false,
            false,
            message.contended(),
            message.followUpStepBudget());
    Attempt adopted =
        grant == null ? null : events.getCoordinator().adoptGrant(sender, grant, spec.deadlineNs());
    queue.admitEvent(
        message.countBytes(),
        spec.deadlineNs(),
        ticket -> {
          if (message.needsAcknowledgment()) {
            acknowledgeHandDown(origin);
          }
          RunningEvent event =
              events.startHandedEvent(
                  spec, fromShard, message, adopted, end -> endEvent(origin, ticket, end));
          ticket.setEvent(event);
          acceptedOrigins.replace(origin, event);
        },
        refusal -> {
          if (adopted != null) {
            adopted.abortAttempt();
          }
          acceptedOrigins.remove(origin);
          handBack(origin, EventOutcome.createRefusal(refusal), false);
        });
  }

  /** See {@link AdmissionQueue#getWaitNs}. */
  public long getWaitNs() {
    return queue.getWaitNs();
  }

  /** Reviews the queue's window, and returns whether any event is running or queued. */
  public boolean reviewQueues() {
    queue.reviewWindow();
    return !acceptedOrigins.isEmpty();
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

  private void acknowledgeHandDown(Origin origin) {
    handBack(origin, EventOutcome.ofStatus(Reply.Status.READY), false);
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

package dev.tenure.core.admission;

import dev.tenure.core.commit.CarriedGrant;
import dev.tenure.core.commit.CarryRequest;
import dev.tenure.core.commit.GrantCarrier;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.RetryTimer;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.flow.SendWindow;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.ResendBudget;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that this shard has admitted and handed down, until they have an outcome or are
 * taken back. {@link HandedEvents} is the receiving end. Event loop only.
 */
final class HandDownTracker {
  private final LeaderTerm leader;
  private final ResendBudget resendBudget = new ResendBudget();
  private final EventCoordinator events;
  private final GrantCarrier carrier;
  private final BiConsumer<PendingRequest, EventOutcome> onOutcome;
  private final Consumer<PendingRequest> onTakenBack;
  private final Set<PendingRequest> handedDown = new LinkedHashSet<>();

  /**
   * The context for which all hand-downs to a shard count as waiting, since they share one queue
   * there. Waits for many contexts would shrink this shard's window, and so delay its other events.
   */
  private final Map<Integer, ContextKey> queueKeysByShard = new HashMap<>();

  /**
   * Creates a tracker that ends each hand-down with at most one of two callbacks.
   *
   * @param onOutcome receives an outcome that is not final, since the other shard may have
   *     committed
   * @param onTakenBack receives a request that has to run here again
   */
  HandDownTracker(
      LeaderTerm leader,
      EventCoordinator events,
      BiConsumer<PendingRequest, EventOutcome> onOutcome,
      Consumer<PendingRequest> onTakenBack) {
    this.leader = leader;
    this.events = events;
    this.carrier = events.getCoordinator().getCarrier();
    this.onOutcome = onOutcome;
    this.onTakenBack = onTakenBack;
  }

  void handDown(PendingRequest pending, EventEnd.HandedDown target) {
    leader.incrementCounter("admission.hand_downs");
    pending.trace.enterPhase(Phase.HANDED_DOWN);
    pending.handedFor = target.context();
    pending.handedToShard = target.shard();
    pending.routingShard = target.routingShard();
    pending.handedSlices = target.slices();
    pending.handedDownNs = leader.getNowNs();
    pending.handDownTimer = null;
    ContextKey queueKey = queueKeysByShard.computeIfAbsent(target.shard(), _ -> target.context());
    Objects.requireNonNull(pending.ticket).recordHandDown(target.shard(), queueKey);
    handedDown.add(pending);
    leader.requestTick();
    SendWindow window = leader.getLinks().getHandDownWindow(target.shard());
    if (!window.isFull()) {
      sendFirstCopy(pending, target.carry());
    } else if (!window.tryDefer(isOverdue -> resumeHandDown(pending, target, isOverdue))) {
      refuseAsOverloaded(pending);
    }
  }

  void handleHandBack(PendingRequest pending, EventOutcome outcome) {
    if (pending.handedFor == null) {
      return;
    }
    leader.getLinks().recordRoundTrip(pending.handedToShard);
    recordAnswer(pending);
    if (outcome.status() == Reply.Status.READY) {
      return;
    }
    if (outcome.status() == Reply.Status.NOT_LEADER) {
      events.forgetContext(pending.handedToShard, pending.handedFor);
      pending.declineCount++;
      takeBack(pending);
    } else if (removeRequest(pending)) {
      onOutcome.accept(pending, outcome);
    }
  }

  void onLeaderChanged(int shard) {
    for (PendingRequest pending : new ArrayList<>(handedDown)) {
      if (pending.handedToShard == shard) {
        takeBack(pending);
      }
    }
  }

  /**
   * Resends and refuses requests as time requires, and returns whether any is still handed down.
   */
  boolean checkTimeouts(long nowNs) {
    for (PendingRequest pending : new ArrayList<>(handedDown)) {
      checkHandDown(pending, nowNs);
    }
    return !handedDown.isEmpty();
  }

  /** Ends the hand-down of {@code pending}, and returns false if it has none. */
  boolean removeRequest(PendingRequest pending) {
    leaveSendWindow(pending);
    return handedDown.remove(pending);
  }

  /** The send windows outlive the term. */
  void close() {
    List.copyOf(handedDown).forEach(this::removeRequest);
  }

  /** Reports an acknowledgment or an outcome from the shard that {@code pending} was handed to. */
  void recordAnswer(PendingRequest pending) {
    if (pending.isInSendWindow) {
      leader
          .getLinks()
          .getHandDownWindow(pending.handedToShard)
          .recordAnswer(pending.handDownSentNs);
    }
    leaveSendWindow(pending);
  }

  private void leaveSendWindow(PendingRequest pending) {
    if (pending.isInSendWindow) {
      pending.isInSendWindow = false;
      leader.getLinks().getHandDownWindow(pending.handedToShard).removeMessage();
    }
  }

  private void resumeHandDown(
      PendingRequest pending, EventEnd.HandedDown target, boolean isOverdue) {
    // It may have ended, or been taken back and handed down again, since it was deferred.
    if (!handedDown.contains(pending)
        || pending.handDownTimer != null
        || pending.handedToShard != target.shard()) {
      return;
    }
    if (isOverdue) {
      refuseAsOverloaded(pending);
    } else {
      sendFirstCopy(pending, target.carry());
    }
  }

  private void sendFirstCopy(PendingRequest pending, @Nullable CarryRequest carry) {
    SendWindow window = leader.getLinks().getHandDownWindow(pending.handedToShard);
    boolean needsAcknowledgment = window.needsAcknowledgment();
    window.addMessage();
    pending.isInSendWindow = true;
    pending.handDownSentNs = leader.getNowNs();
    pending.handDownTimer = new RetryTimer(leader.getNowNs());
    CarriedGrant grant = carry == null ? null : carrier.tryLogGrant(pending.handedToShard, carry);
    if (carry != null) {
      pending.handedSlices = events.encodeState(carry, grant);
    }
    if (grant == null) {
      sendHandDown(pending, needsAcknowledgment, null);
    } else {
      sendWhenDurable(pending, needsAcknowledgment, grant);
    }
  }

  private void sendWhenDurable(
      PendingRequest pending, boolean needsAcknowledgment, CarriedGrant grant) {
    RetryTimer timer = Objects.requireNonNull(pending.handDownTimer);
    leader
        .getLog()
        .runAfterCommit(() -> {
          // The timer identifies this hand-down among those of the request.
          if (handedDown.contains(pending) && timer.equals(pending.handDownTimer)) {
            sendHandDown(pending, needsAcknowledgment, grant);
          } else {
            carrier.releaseUnsentGrant(grant);
          }
        });
  }

  private void refuseAsOverloaded(PendingRequest pending) {
    refuseHandedDown(pending, leader.getLinks().createHandDownRefusal(pending.handedToShard));
  }

  private void checkHandDown(PendingRequest pending, long nowNs) {
    ShardLinks links = leader.getLinks();
    int shard = pending.handedToShard;
    Refusal refusal =
        links.findHandDownRefusal(shard, pending.handedDownNs, pending.deadlineNs, nowNs);
    if (refusal != null) {
      refuseHandedDown(pending, refusal);
    } else if (pending.handDownTimer != null
        && pending.handDownTimer.isDue(nowNs)
        && resendBudget.tryAcquirePermit(nowNs)
        && pending.handDownTimer.pollDue(links, shard, nowNs)) {
      leader.incrementCounter("admission.resent_hand_downs");
      sendHandDown(pending, /* needsAcknowledgment= */ true, null);
    }
  }

  private void refuseHandedDown(PendingRequest pending, Refusal refusal) {
    if (removeRequest(pending)) {
      onOutcome.accept(pending, EventOutcome.createRefusal(refusal));
    }
  }

  private void sendHandDown(
      PendingRequest pending, boolean needsAcknowledgment, @Nullable CarriedGrant grant) {
    int timeoutMs =
        (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(pending.deadlineNs - leader.getNowNs()));
    leader.sendMessage(
        pending.handedToShard,
        new HandDown(
            Objects.requireNonNull(pending.handedFor),
            pending.outcomeKey,
            timeoutMs,
            needsAcknowledgment,
            pending.request.payload(),
            Objects.requireNonNull(pending.handedSlices),
            /* followUpStepBudget= */ 0,
            grant),
        Urgency.IMMEDIATE);
  }

  private void takeBack(PendingRequest pending) {
    if (removeRequest(pending)) {
      leader.incrementCounter("admission.take_backs");
      Objects.requireNonNull(pending.ticket).releaseTicket();
      pending.ticket = null;
      onTakenBack.accept(pending);
    }
  }
}

package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.RetryTimer;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.ResendBudget;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The requests that this shard has admitted and handed down, until they have an outcome or are
 * taken back. {@link HandedEvents} is the receiving end. Event loop only.
 */
final class HandDownTracker {
  private final LeaderTerm leader;
  private final ResendBudget resendBudget = new ResendBudget();
  private final EventCoordinator events;
  private final BiConsumer<PendingRequest, EventOutcome> onOutcome;
  private final Consumer<PendingRequest> onTakenBack;
  private final Set<PendingRequest> handedDown = new LinkedHashSet<>();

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
    this.onOutcome = onOutcome;
    this.onTakenBack = onTakenBack;
  }

  void handDown(PendingRequest pending, EventEnd.HandedDown target) {
    leader.incrementCounter("admission.hand_downs");
    pending.trace.enterPhase(Phase.HANDED_DOWN);
    pending.handedFor = target.context();
    pending.handedToShard = target.shard();
    pending.handedSlices = target.slices();
    pending.handedDownNs = leader.getNowNs();
    pending.handDownTimer = new RetryTimer(pending.handedDownNs);
    Objects.requireNonNull(pending.ticket).recordHandDown(target.shard(), target.context());
    handedDown.add(pending);
    sendHandDown(pending);
    leader.requestTick();
  }

  void handleHandBack(PendingRequest pending, EventOutcome outcome) {
    if (pending.handedFor == null || outcome.status() == Reply.Status.READY) {
      return;
    }
    if (outcome.status() == Reply.Status.NOT_LEADER) {
      events.forgetContext(pending.handedToShard, pending.handedFor);
      pending.declineCount++;
      takeBack(pending);
    } else if (handedDown.remove(pending)) {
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

  void removeRequest(PendingRequest pending) {
    handedDown.remove(pending);
  }

  private void checkHandDown(PendingRequest pending, long nowNs) {
    ShardLinks links = leader.getLinks();
    int shard = pending.handedToShard;
    String reason =
        links.findHandDownRefusal(shard, pending.handedDownNs, pending.deadlineNs, nowNs);
    if (reason != null) {
      refuseHandedDown(pending, reason);
    } else if (Objects.requireNonNull(pending.handDownTimer).isDue(nowNs)
        && resendBudget.tryAcquirePermit(nowNs)
        && pending.handDownTimer.pollDue(links, shard, nowNs)) {
      leader.incrementCounter("admission.resent_hand_downs");
      sendHandDown(pending);
    }
  }

  private void refuseHandedDown(PendingRequest pending, String reason) {
    if (handedDown.remove(pending)) {
      onOutcome.accept(pending, EventOutcome.createRefusal(reason));
    }
  }

  private void sendHandDown(PendingRequest pending) {
    int timeoutMs =
        (int) Math.max(0, TimeUnit.NANOSECONDS.toMillis(pending.deadlineNs - leader.getNowNs()));
    leader.sendMessage(
        pending.handedToShard,
        new HandDown(
            Objects.requireNonNull(pending.handedFor),
            pending.outcomeKey,
            timeoutMs,
            Objects.requireNonNull(pending.ticket).isWindowCongested(),
            pending.request.payload(),
            Objects.requireNonNull(pending.handedSlices),
            /* followUpStepBudget= */ 0),
        Urgency.IMMEDIATE);
  }

  private void takeBack(PendingRequest pending) {
    if (handedDown.remove(pending)) {
      leader.incrementCounter("admission.take_backs");
      Objects.requireNonNull(pending.ticket).releaseTicket();
      pending.ticket = null;
      onTakenBack.accept(pending);
    }
  }
}

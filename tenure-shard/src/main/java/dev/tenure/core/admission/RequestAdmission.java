package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventRefusals;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.flow.AdmissionQueue;
import dev.tenure.core.flow.FlowLimits;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests whose ids name one shard, and gives each exactly one outcome. Event loop
 * only.
 *
 * <p>Every attempt that writes also takes the request's outcome unit here, whichever shard
 * coordinates it, so at most one commits. An outcome that wrote nothing is answered without a log
 * entry only if the client sent a single copy, or it is a refusal that answers every copy, and no
 * attempt holds the outcome unit. The request is then no longer pending, and only a pending
 * request's outcome unit can be taken.
 */
public final class RequestAdmission {
  /** Counts the requests whose events have started, which excludes those refused on arrival. */
  public static final String STARTED_COUNTER_NAME = "admission.started_requests";

  /**
   * A request follows a moving context only so often, or duplicated answers would multiply its
   * hand-downs without bound.
   */
  private static final int MAX_DECLINES = 4;

  /** The deadlines of one call's copies differ only by their transit times. */
  private static final long MAX_DEADLINE_EXCESS_NS = 250_000_000;

  private static final EventOutcome DEADLINE_REFUSAL =
      EventOutcome.createRefusal(
          RefusalCause.DEADLINE.createRefusal("deadline exceeded before the request was decided"));

  private static final EventOutcome LOOK_UP_REFUSAL =
      EventOutcome.createRefusal(
          RefusalCause.ABORTED.createRefusal(
              "the request had not committed when it was looked up"));

  private final LeaderTerm leader;
  private final EventCoordinator events;
  private final OutcomeTable outcomes;
  private final RefusedKeyFilter refusedKeys;
  private final AdmissionQueue queue;

  /** Version queries run no code and complete a look-up, so a backlog of events sheds none. */
  private final AdmissionQueue versionQueries;

  private final PendingRequests requests;
  private final RequestSettlement settlement;
  private final HandDownTracker handDowns;
  private final Counters.Counter startedCounter;

  public RequestAdmission(LeaderTerm leader, Coordinator coordinator, EventCoordinator events) {
    this.leader = leader;
    this.events = events;
    this.startedCounter = leader.getEnvironment().counters().getCounter(STARTED_COUNTER_NAME);
    this.outcomes = new OutcomeTable(leader);
    this.requests =
        new PendingRequests(leader, outcomes, events.getDiagnostics(), this::forgetHandDown);
    this.settlement =
        new RequestSettlement(leader, coordinator, outcomes, requests, events::getActiveVersion);
    this.refusedKeys = RefusedKeyFilter.createForFullStorage(leader);
    this.queue = AdmissionQueue.createForRequests(leader);
    this.versionQueries = AdmissionQueue.createForRequests(leader);
    this.handDowns =
        new HandDownTracker(
            leader,
            events,
            (pending, outcome) -> settlement.settleRequest(pending, outcome, -1),
            this::enqueueRequest);
  }

  /** Returns the outcome epoch that a replica's {@code store} has reached. */
  public static long readEpoch(UnitStore store) {
    return OutcomeTable.readEpoch(store);
  }

  public int getPendingCount() {
    return requests.getSize();
  }

  public void handleRequest(Address client, Request received) {
    // Replies report whether the ticks are late.
    leader.requestTick();
    Request aliased = events.addAliases(received);
    Request request = outcomes.resolveSubmissionTime(aliased);
    byte[] outcomeKey = outcomes.selectOutcomeKey(request, events.getActiveVersion());
    Refusal revocation = TokenCheck.findRevocation(client, leader.getStore());
    PendingRequest pending =
        new PendingRequest(
            client, revocation != null, aliased.id(), request, outcomeKey, leader.getArrivalNs());
    if (request.kind() == Request.Kind.PROBE) {
      pending.reportsBacklog = queue.getWaitNs() > FlowLimits.DEFAULT.slowEventNs();
      requests.sendStatus(pending, Reply.Status.READY);
      return;
    }
    if (request.id().isKeyed() && outcomes.isExpired(request.id(), pending.outcomeKey)) {
      // Any outcome or pending request that the key has now may be that of a new event.
      outcomes.renewOutcome(pending.request, pending.outcomeKey);
      requests.sendStatus(pending, Reply.Status.EXPIRED);
      return;
    }
    Refusal versionRefusal =
        request.id().isKeyed() ? events.findVersionRefusal(request.payload()) : null;
    if (versionRefusal != null) {
      // Final for this copy, but not the key's outcome: its sender repeats the key with the current
      // application, by which it then decodes any stored outcome.
      outcomes.renewOutcome(pending.request, pending.outcomeKey);
      requests.sendReply(pending, EventOutcome.createRefusal(versionRefusal), true, -1);
      return;
    }
    if (request.id().isKeyed() && redirectToOpenTry(pending)) {
      return;
    }
    PendingRequest running = requests.findRequest(pending.outcomeKey, 0, pending.outcomeKey.length);
    if (request.kind() == Request.Kind.LOOK_UP && outcomes.mayHaveDeletedKey(request.id())) {
      if (outcomes.mayHideEarlierCommit(request.id(), outcomeKey)) {
        requests.sendStatus(pending, Reply.Status.EXPIRED);
        return;
      } else if (running != null) {
        return; // The next copy checks the outcome that the running request stores.
      }
    }
    if (running != null) {
      leader.incrementCounter("admission.joined_copies");
      running.addCopy(pending);
      if (running.deadlineNs - pending.deadlineNs > MAX_DEADLINE_EXCESS_NS
          && !running.hasEarlierDeadline) {
        running.hasEarlierDeadline = true;
        // The event outlives this refusal, so only a log entry stops it from committing.
        running.needsLoggedOutcome = true;
        // This copy's caller would give up first, as when another call with its key came later.
        leader.scheduleTask(
            pending.deadlineNs - leader.getNowNs(),
            () -> settlement.settleRequest(running, DEADLINE_REFUSAL, -1));
      }
      return;
    }
    pending.admissionEpoch = outcomes.getEpoch();
    requests.addRequest(pending);
    if (!settlement.answerFromTable(pending)) {
      admitRequest(pending, revocation);
    }
  }

  public void handleHandBack(HandBack message) {
    PendingRequest pending =
        requests.findRequest(message.outcomeKey(), 0, message.outcomeKey().length);
    EventOutcome outcome = EventOutcome.readFrom(new ByteReader(message.outcome()));
    if (pending != null) {
      handDowns.handleHandBack(pending, outcome);
    }
  }

  public boolean isOutcomeOpen(ClaimCursor claim, boolean isCoordinatedHere) {
    PendingRequest pending =
        requests.findRequest(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
    // An earlier leader's attempt may have committed, and been compacted, since this copy was
    // admitted.
    return pending != null
        && (isCoordinatedHere || pending.wasHandedDown())
        && !outcomes.isExpired(pending.request.id(), pending.outcomeKey);
  }

  public void storeOutcome(ClaimCursor claim, byte[] outcome, boolean isCoordinatedHere) {
    PendingRequest pending =
        requests.findRequest(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
    outcomes.storeOutcome(
        claim.getData(),
        claim.getKeyOffset(),
        claim.getKeyLength(),
        outcome,
        pending == null ? outcomes.getEpoch() : pending.admissionEpoch);
    if (pending == null) {
      return;
    }
    pending.hasStoredOutcome = true;
    if (!isCoordinatedHere) {
      handDowns.recordAnswer(pending);
      // The decision is durable at the coordinator, so the answer need not wait for this shard's
      // log.
      requests.finishRequest(pending, EventOutcome.readFrom(new ByteReader(outcome)), true, -1);
    }
  }

  public void onLeaderChanged(int shard) {
    handDowns.onLeaderChanged(shard);
  }

  /**
   * Resends and refuses handed-down requests as time requires, and returns whether any is handed
   * down or queued.
   */
  public boolean checkTimeouts(long nowNs) {
    return handDowns.checkTimeouts(nowNs)
        || queue.hasQueuedEvents()
        || versionQueries.hasQueuedEvents();
  }

  public void reviewQueue() {
    queue.reviewWindow();
    versionQueries.reviewWindow();
  }

  /** Tells the clients with pending requests to look for the next leader. */
  public void close() {
    outcomes.close();
    handDowns.close();
    requests.notifyClients();
  }

  /**
   * Answers a keyed copy that could run the event but names another try than the open one, and
   * returns false for any other copy. Only its client knows whether the call is still pending.
   */
  private boolean redirectToOpenTry(PendingRequest pending) {
    Request request = pending.request;
    int openIndex = OutcomeKeys.readTryIndex(pending.outcomeKey, 0);
    if (openIndex > 0) {
      outcomes.renewOutcome(request, pending.outcomeKey);
    }
    if (request.kind() != Request.Kind.RETRY
        || request.acknowledgedBelow() == openIndex
        || outcomes.findOutcome(pending.outcomeKey) != null) {
      return false;
    }
    byte[] body = new ByteWriter().writeVarInt(openIndex).toByteArray();
    // A later try than the open one means that the refusals which the client knows were deleted.
    EventOutcome answer =
        request.acknowledgedBelow() < openIndex
            ? new EventOutcome(Reply.Status.NEXT_TRY, 0, body)
            : EventOutcome.ofStatus(Reply.Status.EXPIRED);
    leader.getLog().runAfterCommit(() -> requests.sendReply(pending, answer, false, -1));
    return true;
  }

  private void forgetHandDown(PendingRequest pending) {
    handDowns.removeRequest(pending);
  }

  private void enqueueRequest(PendingRequest pending) {
    byte[] payload = pending.request.payload();
    AdmissionQueue target = VersionPin.isQuery(payload) ? versionQueries : queue;
    target.admitEvent(
        payload.length,
        pending.deadlineNs,
        ticket -> startRequest(pending, ticket),
        refusal -> settlement.settleRequest(pending, EventOutcome.createRefusal(refusal), -1));
  }

  private void startRequest(PendingRequest pending, AdmissionQueue.Ticket ticket) {
    if (pending.isAnswered) {
      ticket.releaseTicket();
      return;
    }
    Refusal revocation =
        pending.hasWaited ? TokenCheck.findRevocation(pending.client, leader.getStore()) : null;
    if (revocation != null) {
      pending.ticket = ticket;
      settlement.settleRequest(pending, EventOutcome.createRefusal(revocation), -1);
    } else if (outcomes.isTryFiltered(pending.request.id(), pending.outcomeKey)) {
      pending.ticket = ticket;
      settlement.openSecondTry(pending);
    } else {
      startedCounter.increment();
      pending.ticket = ticket;
      ticket.setEvent(startEvent(pending));
    }
  }

  private void admitRequest(PendingRequest pending, @Nullable Refusal revocation) {
    Request request = pending.request;
    if (outcomes.mayHaveLostOutcome(request.id(), pending.outcomeKey)) {
      settlement.expireRequest(pending);
    } else if (request.id().isKeyed() && VersionPin.isQuery(request.payload())) {
      reportMissingOutcome(pending);
    } else if (request.id().isKeyed() && isKeyRefused(pending)) {
      refuseKey(pending);
    } else if (revocation != null) {
      settlement.settleRequest(pending, EventOutcome.createRefusal(revocation), -1);
    } else if (request.kind() == Request.Kind.LOOK_UP) {
      EventOutcome previous = outcomes.findPreviousRefusal(pending.outcomeKey);
      settlement.settleRequest(
          pending,
          previous != null && request.id().matchesFingerprint(previous.fingerprint())
              ? previous
              : LOOK_UP_REFUSAL,
          -1);
    } else if (request.kind() == Request.Kind.TIMED_OUT) {
      settlement.settleRequest(pending, DEADLINE_REFUSAL, -1);
    } else if (request.kind() == Request.Kind.SHED) {
      settlement.settleRequest(
          pending,
          EventOutcome.createRefusal(
              RefusalCause.CLIENT_LIMIT.createRefusal(
                  "overloaded: the client has too many requests pending")),
          -1);
    } else if (request.payload().length > Request.MAX_PAYLOAD_BYTES) {
      settlement.settleRequest(
          pending,
          EventOutcome.createRefusal(
              RefusalCause.EVENT_SIZE.createRefusal(
                  "the arguments take "
                      + request.payload().length
                      + " bytes; the limit is "
                      + Request.MAX_PAYLOAD_BYTES)),
          -1);
    } else {
      pending.trace = leader.getEnvironment().tracer().startTrace(request.payload());
      pending.trace.enterPhase(Phase.QUEUEING);
      enqueueRequest(pending);
      pending.hasWaited = true;
    }
  }

  /** Answers a query for a key without a stored outcome, unless an attempt may still store one. */
  private void reportMissingOutcome(PendingRequest pending) {
    // Removed first, so that no call with the key joins it and shares its answer.
    requests.removeRequest(pending);
    if (!requests.isOutcomeHeld(pending)) {
      leader
          .getLog()
          .runAfterConfirmation(() -> requests.sendStatus(pending, Reply.Status.NO_OUTCOME));
    }
  }

  /** Returns whether there is no room for the outcome of a key, or may have been none before. */
  private boolean isKeyRefused(PendingRequest pending) {
    return (requests.isStorageAt(StorageLevel.OUTCOMES_FULL)
            || refusedKeys.mayContainKey(pending.request.id()))
        && !requests.isOutcomeHeld(pending);
  }

  private void refuseKey(PendingRequest pending) {
    EventOutcome refusal = EventOutcome.createRefusal(EventRefusals.OUTCOMES_FULL);
    if (requests.isStorageAt(StorageLevel.OUTCOMES_FULL)) {
      refusedKeys.addKey(pending.request.id(), outcomes.getEpoch());
      leader.getLog().runAfterCommit(() -> requests.finishRequest(pending, refusal, true, -1));
    } else {
      // Adding a false positive to the filter would keep its bit set for ever.
      settlement.settleRequest(pending, refusal, -1);
    }
  }

  private RunningEvent startEvent(PendingRequest pending) {
    Request request = pending.request;
    ContextClaims outcomeClaim = Plan.createOutcomeClaim(leader.getShard(), pending.outcomeKey);
    return events.startEvent(
        new EventSpec(
            EventInput.Origin.CLIENT,
            request.payload(),
            outcomeClaim,
            pending.deadlineNs,
            request.isExclusive(),
            // Another coordinator would not know that the outcome has no room here.
            pending.declineCount < MAX_DECLINES
                && !requests.isStorageAt(StorageLevel.OUTCOMES_FULL),
            null),
        pending.trace,
        pending.arrivalNs,
        end -> handleEventEnd(pending, end));
  }

  private void handleEventEnd(PendingRequest pending, EventEnd end) {
    if (pending.isAnswered) {
      return;
    }
    if (end instanceof EventEnd.Completed completed) {
      if (completed.isLogged()) {
        requests.finishRequest(pending, completed.outcome(), true, completed.routingShard());
      } else {
        settlement.settleRequest(pending, completed.outcome(), completed.routingShard());
      }
    } else if (end instanceof EventEnd.HandedDown target) {
      handDowns.handDown(pending, target);
    } else if (end == EventEnd.Aborted.SUPERSEDED) {
      settlement.answerSuperseded(pending);
    } else if (!pending.wasHandedDown()) {
      requests.sendStatus(pending, Reply.Status.NOT_LEADER);
    }
  }
}

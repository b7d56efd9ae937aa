package dev.tenure.core.admission;

import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Admits the requests whose ids name one shard, and gives each exactly one outcome. Event loop
 * only.
 *
 * <p>Every attempt that writes also takes the request's outcome unit here, whichever shard
 * coordinates it, so at most one commits. An outcome that wrote nothing is answered without a log
 * entry only if the client sent a single copy and no attempt holds the outcome unit. The request is
 * then no longer pending, and only a pending request's outcome unit can be taken.
 */
public final class RequestAdmission {
  /** Counts the requests whose events have started, which excludes those refused on arrival. */
  public static final String STARTED_COUNTER_NAME = "admission.started_requests";

  /**
   * A request follows a moving context only so often, or duplicated answers would multiply its
   * hand-downs without bound.
   */
  private static final int MAX_DECLINES = 4;

  private final LeaderTerm leader;
  private final Coordinator coordinator;
  private final EventCoordinator events;
  private final OutcomeTable outcomes;
  private final AdmissionQueue queue;
  private final Map<ByteBuffer, PendingRequest> pendingRequests = new HashMap<>();
  private final HandDownTracker handDowns;
  private final Counters.Counter startedCounter;
  private final List<Counters.Counter> replyCounters = new ArrayList<>();

  public RequestAdmission(LeaderTerm leader, Coordinator coordinator, EventCoordinator events) {
    this.leader = leader;
    this.coordinator = coordinator;
    this.events = events;
    this.startedCounter = leader.getEnvironment().counters().getCounter(STARTED_COUNTER_NAME);
    this.outcomes = new OutcomeTable(leader);
    this.queue = new AdmissionQueue(leader, AdmissionQueue.Kind.SHARD);
    this.handDowns =
        new HandDownTracker(
            leader,
            events,
            (pending, outcome) -> settleRequest(pending, outcome, -1),
            this::enqueueRequest);
    for (Reply.Status status : Reply.Status.values()) {
      replyCounters.add(
          leader
              .getEnvironment()
              .counters()
              .getCounter("reply." + status.name().toLowerCase(Locale.ROOT)));
    }
  }

  public int getPendingCount() {
    return pendingRequests.size();
  }

  public void handleRequest(Address client, Request request) {
    PendingRequest pending =
        new PendingRequest(
            client, request, OutcomeTable.createKey(request.id()), leader.getNowNs());
    if (request.kind() == Request.Kind.PROBE) {
      sendStatus(pending, Reply.Status.READY);
      return;
    }
    PendingRequest running =
        pendingRequests.putIfAbsent(ByteBuffer.wrap(pending.outcomeKey), pending);
    if (running != null) {
      leader.incrementCounter("admission.joined_copies");
      running.addCopy(pending);
    } else if (!answerFromTable(pending)) {
      admitRequest(pending);
    }
  }

  public void handleHandBack(HandBack message) {
    PendingRequest pending = pendingRequests.get(ByteBuffer.wrap(message.outcomeKey()));
    EventOutcome outcome = EventOutcome.readFrom(new ByteReader(message.outcome()));
    if (pending != null) {
      handDowns.handleHandBack(pending, outcome);
    }
  }

  public boolean isOutcomeOpen(byte[] outcomeKey, boolean isCoordinatedHere) {
    PendingRequest pending = pendingRequests.get(ByteBuffer.wrap(outcomeKey));
    // An earlier leader's attempt may have committed, and been compacted, since this copy was
    // admitted.
    return pending != null
        && (isCoordinatedHere || pending.wasHandedDown())
        && !outcomes.isExpired(pending.request.id(), outcomeKey);
  }

  public void storeOutcome(byte[] outcomeKey, byte[] outcome, boolean isCoordinatedHere) {
    outcomes.storeOutcome(outcomeKey, outcome);
    PendingRequest pending =
        isCoordinatedHere ? null : pendingRequests.get(ByteBuffer.wrap(outcomeKey));
    if (pending != null) {
      // The decision is durable at the coordinator, so the answer need not wait for this shard's
      // log.
      finishRequest(pending, EventOutcome.readFrom(new ByteReader(outcome)), true, -1);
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
    return handDowns.checkTimeouts(nowNs) || queue.hasQueuedEvents();
  }

  public void reviewQueue() {
    queue.reviewWindow();
  }

  /** Tells the clients with pending requests to look for the next leader. */
  public void close() {
    outcomes.close();
    // The id is that of a probe, so the reply ends no copy: a pending request may still commit.
    RequestId probeId = RequestId.createAnonymous(leader.getShard());
    Reply notice = new Reply(Reply.Status.NOT_LEADER, probeId, 0, false, 0, 0, -1, new byte[0]);
    pendingRequests.values().stream()
        .flatMap(pending -> pending.copies.stream())
        .map(PendingRequest.Copy::client)
        .distinct()
        .forEach(client -> leader.getEnvironment().network().send(client, Channel.CLIENT, notice));
  }

  private void enqueueRequest(PendingRequest pending) {
    queue.admitEvent(
        pending.request.payload().length,
        pending.deadlineNs,
        ticket -> startRequest(pending, ticket),
        refusal -> settleRequest(pending, refusal, -1));
  }

  private void startRequest(PendingRequest pending, AdmissionQueue.Ticket ticket) {
    if (pending.isAnswered) {
      ticket.releaseTicket();
    } else {
      startedCounter.increment();
      pending.ticket = ticket;
      ticket.setEvent(startEvent(pending));
    }
  }

  private void admitRequest(PendingRequest pending) {
    Request request = pending.request;
    if (request.kind() != Request.Kind.LOOK_UP) {
      pending.trace = leader.getEnvironment().tracer().startTrace(request.payload());
      pending.trace.enterPhase(Phase.QUEUEING);
    }
    if (request.kind() == Request.Kind.LOOK_UP) {
      settleRequest(
          pending,
          EventOutcome.createRefusal("the request had not committed when it was looked up"),
          -1);
    } else if (request.payload().length > Request.MAX_PAYLOAD_BYTES) {
      settleRequest(
          pending,
          EventOutcome.createRefusal(
              "the arguments take "
                  + request.payload().length
                  + " bytes; the limit is "
                  + Request.MAX_PAYLOAD_BYTES),
          -1);
    } else {
      enqueueRequest(pending);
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
            pending.declineCount < MAX_DECLINES,
            null),
        pending.trace,
        end -> handleEventEnd(pending, end));
  }

  private void handleEventEnd(PendingRequest pending, EventEnd end) {
    if (pending.isAnswered) {
      return;
    }
    if (end instanceof EventEnd.Completed completed) {
      if (completed.isLogged()) {
        finishRequest(pending, completed.outcome(), true, completed.routingShard());
      } else {
        settleRequest(pending, completed.outcome(), completed.routingShard());
      }
    } else if (end instanceof EventEnd.HandedDown target) {
      handDowns.handDown(pending, target);
    } else if (end == EventEnd.Aborted.SUPERSEDED) {
      answerSuperseded(pending);
    } else if (!pending.wasHandedDown()) {
      sendStatus(pending, Reply.Status.NOT_LEADER);
    }
  }

  /**
   * Makes an outcome that wrote nothing final, unless another attempt of the request has committed.
   */
  private void settleRequest(PendingRequest pending, EventOutcome outcome, int routingShard) {
    if (pending.isAnswered || answerFromTable(pending)) {
      return;
    }
    if (pending.needsLoggedOutcome
        || leader.getAccessTable().isHeld(SystemContexts.OUTCOMES, pending.outcomeKey)) {
      leader.incrementCounter("admission.logged_outcomes");
      new OutcomeWriter(pending, outcome, routingShard)
          .attempt.preparePlan(
              Plan.of(Plan.createOutcomeClaim(leader.getShard(), pending.outcomeKey)));
    } else {
      finishRequest(pending, outcome, false, routingShard);
    }
  }

  /**
   * Answers a request that has a stored outcome or has expired, and returns false for any other.
   */
  private boolean answerFromTable(PendingRequest pending) {
    EventOutcome stored = outcomes.findOutcome(pending.outcomeKey);
    if (stored != null) {
      leader.incrementCounter("admission.stored_outcomes");
      leader.getLog().runAfterCommit(() -> finishRequest(pending, stored, true, -1));
    } else if (outcomes.isExpired(pending.request.id(), pending.outcomeKey)) {
      finishRequest(pending, EventOutcome.ofStatus(Reply.Status.EXPIRED), false, -1);
    } else {
      return false;
    }
    return true;
  }

  private void answerSuperseded(PendingRequest pending) {
    if (!pending.isAnswered && !answerFromTable(pending)) {
      throw new IllegalStateException(
          "request " + pending.request.id() + " is superseded, but has no outcome");
    }
  }

  private void finishRequest(
      PendingRequest pending, EventOutcome outcome, boolean isLogged, int routingShard) {
    if (pending.isAnswered) {
      return;
    }
    removeRequest(pending);
    leader
        .getEnvironment()
        .counters()
        .getRequestLatency()
        .recordDuration(leader.getNowNs() - pending.arrivalNs);
    pending.trace.endTrace(outcome.status().name());
    sendReply(pending, outcome, isLogged, routingShard == leader.getShard() ? -1 : routingShard);
    if (isLogged) {
      outcomes.compactSession(pending.request);
    }
  }

  private void removeRequest(PendingRequest pending) {
    pending.isAnswered = true;
    pendingRequests.remove(ByteBuffer.wrap(pending.outcomeKey));
    if (pending.wasHandedDown()) {
      handDowns.removeRequest(pending);
    }
    if (pending.ticket != null) {
      pending.ticket.releaseTicket();
    }
  }

  private void sendStatus(PendingRequest pending, Reply.Status status) {
    sendReply(pending, EventOutcome.ofStatus(status), false, -1);
  }

  private void sendReply(
      PendingRequest pending, EventOutcome outcome, boolean isLogged, int homeShard) {
    replyCounters.get(outcome.status().ordinal()).increment();
    for (PendingRequest.Copy copy : pending.copies) {
      Reply reply =
          new Reply(
              outcome.status(),
              copy.id(),
              copy.number(),
              isLogged,
              outcomes.getEpoch(),
              outcome.shardCount(),
              homeShard,
              outcome.body());
      leader.getEnvironment().network().send(copy.client(), Channel.CLIENT, reply);
    }
  }

  /** Logs an outcome by itself. It waits for any prepared attempt that holds the outcome unit. */
  private final class OutcomeWriter implements Attempt.Listener {
    final Attempt attempt =
        coordinator.startAttempt(
            Demand.SHARED_RANK, leader.getNowNs() + EventSpec.MAX_TIMEOUT_NS, this);
    private final PendingRequest pending;
    private final EventOutcome outcome;
    private final int routingShard;

    OutcomeWriter(PendingRequest pending, EventOutcome outcome, int routingShard) {
      this.pending = pending;
      this.outcome = outcome;
      this.routingShard = routingShard;
    }

    @Override
    public void onPrepared() {
      attempt.commitPlan(
          outcome.encode(), () -> finishRequest(pending, outcome, true, routingShard));
    }

    @Override
    public void onStale() {
      attempt.abortAttempt();
      answerSuperseded(pending);
    }

    /** The outcome depends on a shard that cannot be reached, so no answer would be true. */
    @Override
    public void onFailed(Attempt.Failure failure, String reason) {
      if (!pending.isAnswered) {
        removeRequest(pending);
      }
    }
  }
}

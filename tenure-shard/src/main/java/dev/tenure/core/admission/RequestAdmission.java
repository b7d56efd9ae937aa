package dev.tenure.core.admission;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.HashChains;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Attempt;
import dev.tenure.core.commit.AttemptListener;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.commit.TermMemory;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.EventTrace.Phase;
import dev.tenure.core.event.EventCoordinator;
import dev.tenure.core.event.EventEnd;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventRefusals;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.event.RunningEvent;
import dev.tenure.core.flow.AdmissionQueue;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  private static final long MEMORY_POLL_INTERVAL_NS = 20_000_000;
  private static final long DECISION_POLL_INTERVAL_NS = 200_000_000;

  /** The deadlines of one call's copies differ only by their transit times. */
  private static final long MAX_DEADLINE_EXCESS_NS = 250_000_000;

  private static final EventOutcome DEADLINE_REFUSAL =
      EventOutcome.createRefusal(
          RefusalCause.DEADLINE.createRefusal("deadline exceeded before the request was decided"));

  private static final EventOutcome LOOK_UP_REFUSAL =
      EventOutcome.createRefusal(
          RefusalCause.ABORTED.createRefusal(
              "the request had not committed when it was looked up"));

  /** Stored in place of a large result that wrote nothing. It only has to stop the other copies. */
  private static final EventOutcome DISCARDED_RESULT =
      EventOutcome.createRefusal(
          RefusalCause.MEMORY.createRefusal(
              "overloaded: the event changed nothing, and its result was too large to keep for a repeated request"));

  private final LeaderTerm leader;
  private final Coordinator coordinator;
  private final EventCoordinator events;
  private final OutcomeTable outcomes;
  private final RefusedKeyFilter refusedKeys;
  private final AdmissionQueue queue;

  /** Version queries run no code and complete a look-up, so a backlog of events sheds none. */
  private final AdmissionQueue versionQueries;

  private final HashChains<PendingRequest> pendingRequests = new HashChains<>();
  private final HandDownTracker handDowns;
  private final Counters.Counter startedCounter;
  private final List<Counters.Counter> replyCounters = new ArrayList<>();

  public RequestAdmission(LeaderTerm leader, Coordinator coordinator, EventCoordinator events) {
    this.leader = leader;
    this.coordinator = coordinator;
    this.events = events;
    this.startedCounter = leader.getEnvironment().counters().getCounter(STARTED_COUNTER_NAME);
    this.outcomes = new OutcomeTable(leader);
    this.refusedKeys = new RefusedKeyFilter(leader);
    this.queue = AdmissionQueue.createForRequests(leader);
    this.versionQueries = AdmissionQueue.createForRequests(leader);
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

  /** Returns the outcome epoch that a replica's {@code store} has reached. */
  public static long readEpoch(UnitStore store) {
    return OutcomeTable.readEpoch(store);
  }

  public int getPendingCount() {
    return pendingRequests.getSize();
  }

  public void handleRequest(Address client, Request received) {
    // Replies report whether the ticks are late.
    leader.requestTick();
    Request request = outcomes.resolveSubmissionTime(received);
    byte[] outcomeKey = outcomes.selectOutcomeKey(request);
    PendingRequest pending =
        new PendingRequest(client, received.id(), request, outcomeKey, leader.getNowNs());
    if (request.kind() == Request.Kind.PROBE) {
      sendStatus(pending, Reply.Status.READY);
      return;
    }
    if (request.id().isKeyed() && outcomes.isExpired(request.id(), pending.outcomeKey)) {
      // Any outcome or pending request that the key has now may be that of a new event.
      outcomes.renewOutcome(pending.request, pending.outcomeKey);
      sendStatus(pending, Reply.Status.EXPIRED);
      return;
    }
    Refusal versionRefusal =
        request.id().isKeyed() ? events.findVersionRefusal(request.payload()) : null;
    if (versionRefusal != null) {
      // Final for this copy, but not the key's outcome: its sender repeats the key with the current
      // application, by which it then decodes any stored outcome.
      outcomes.renewOutcome(pending.request, pending.outcomeKey);
      sendReply(pending, EventOutcome.createRefusal(versionRefusal), true, -1);
      return;
    }
    if (request.id().isKeyed() && redirectToOpenTry(pending)) {
      return;
    }
    PendingRequest running = findRequest(pending.outcomeKey, 0, pending.outcomeKey.length);
    if (request.kind() == Request.Kind.LOOK_UP && outcomes.mayHaveDeletedKey(request.id())) {
      if (outcomes.mayHideEarlierCommit(request.id(), outcomeKey)) {
        sendStatus(pending, Reply.Status.EXPIRED);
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
            () -> settleRequest(running, DEADLINE_REFUSAL, -1));
      }
      return;
    }
    pending.admissionEpoch = outcomes.getEpoch();
    pendingRequests.addEntry(
        pending, UnitKeys.hashKey(pending.outcomeKey, 0, pending.outcomeKey.length));
    if (!answerFromTable(pending)) {
      admitRequest(pending);
    }
  }

  public void handleHandBack(HandBack message) {
    PendingRequest pending = findRequest(message.outcomeKey(), 0, message.outcomeKey().length);
    EventOutcome outcome = EventOutcome.readFrom(new ByteReader(message.outcome()));
    if (pending != null) {
      handDowns.handleHandBack(pending, outcome);
    }
  }

  public boolean isOutcomeOpen(ClaimCursor claim, boolean isCoordinatedHere) {
    PendingRequest pending =
        findRequest(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
    // An earlier leader's attempt may have committed, and been compacted, since this copy was
    // admitted.
    return pending != null
        && (isCoordinatedHere || pending.wasHandedDown())
        && !outcomes.isExpired(pending.request.id(), pending.outcomeKey);
  }

  public void storeOutcome(ClaimCursor claim, byte[] outcome, boolean isCoordinatedHere) {
    PendingRequest pending =
        findRequest(claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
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
    // The id is that of a probe, so the reply ends no copy: a pending request may still commit.
    RequestId probeId = RequestId.createAnonymous(leader.getShard());
    Reply notice = new Reply(Reply.Status.NOT_LEADER, probeId, 0, false, 0, 0, -1, new byte[0]);
    pendingRequests.listEntries().stream()
        .flatMap(pending -> pending.copies.stream())
        .map(PendingRequest.Copy::client)
        .distinct()
        .forEach(client -> leader.getEnvironment().network().send(client, Channel.CLIENT, notice));
  }

  private @Nullable PendingRequest findRequest(byte[] keyData, int keyOffset, int keyLength) {
    PendingRequest pending =
        pendingRequests.findFirstMatch(UnitKeys.hashKey(keyData, keyOffset, keyLength));
    while (pending != null
        && UnitKeys.compare(keyData, keyOffset, keyLength, pending.outcomeKey) != 0) {
      pending = pending.findNextMatch();
    }
    return pending;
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
    leader.getLog().runAfterCommit(() -> sendReply(pending, answer, false, -1));
    return true;
  }

  private void enqueueRequest(PendingRequest pending) {
    byte[] payload = pending.request.payload();
    AdmissionQueue target = VersionPin.isQuery(payload) ? versionQueries : queue;
    target.admitEvent(
        payload.length,
        pending.deadlineNs,
        ticket -> startRequest(pending, ticket),
        refusal -> settleRequest(pending, EventOutcome.createRefusal(refusal), -1));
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
    Refusal revocation =
        TokenCheck.findRevocation(pending.copies.getFirst().client(), leader.getStore());
    if (outcomes.mayHaveLostOutcome(request.id(), pending.outcomeKey)) {
      expireRequest(pending);
    } else if (request.id().isKeyed() && VersionPin.isQuery(request.payload())) {
      reportMissingOutcome(pending);
    } else if (request.id().isKeyed() && isKeyRefused(pending)) {
      refuseKey(pending);
    } else if (request.kind() == Request.Kind.LOOK_UP) {
      EventOutcome previous = outcomes.findPreviousRefusal(pending.outcomeKey);
      settleRequest(pending, previous == null ? LOOK_UP_REFUSAL : previous, -1);
    } else if (request.kind() == Request.Kind.TIMED_OUT) {
      settleRequest(pending, DEADLINE_REFUSAL, -1);
    } else if (request.kind() == Request.Kind.SHED) {
      settleRequest(
          pending,
          EventOutcome.createRefusal(
              RefusalCause.CLIENT_LIMIT.createRefusal(
                  "overloaded: the client has too many requests pending")),
          -1);
    } else if (request.payload().length > Request.MAX_PAYLOAD_BYTES) {
      settleRequest(
          pending,
          EventOutcome.createRefusal(
              RefusalCause.EVENT_SIZE.createRefusal(
                  "the arguments take "
                      + request.payload().length
                      + " bytes; the limit is "
                      + Request.MAX_PAYLOAD_BYTES)),
          -1);
    } else if (revocation != null) {
      settleRequest(pending, EventOutcome.createRefusal(revocation), -1);
    } else {
      pending.trace = leader.getEnvironment().tracer().startTrace(request.payload());
      pending.trace.enterPhase(Phase.QUEUEING);
      enqueueRequest(pending);
    }
  }

  /** Answers a query for a key without a stored outcome, unless an attempt may still store one. */
  private void reportMissingOutcome(PendingRequest pending) {
    // Removed first, so that no call with the key joins it and shares its answer.
    removeRequest(pending);
    if (!isOutcomeHeld(pending)) {
      leader.getLog().runAfterConfirmation(() -> sendStatus(pending, Reply.Status.NO_OUTCOME));
    }
  }

  /** Returns whether there is no room for the outcome of a key, or may have been none before. */
  private boolean isKeyRefused(PendingRequest pending) {
    return (isStorageAt(StorageLevel.OUTCOMES_FULL)
            || refusedKeys.mayContainKey(pending.request.id()))
        && !isOutcomeHeld(pending);
  }

  private void refuseKey(PendingRequest pending) {
    EventOutcome refusal = EventOutcome.createRefusal(EventRefusals.OUTCOMES_FULL);
    if (isStorageAt(StorageLevel.OUTCOMES_FULL)) {
      refusedKeys.addKey(pending.request.id(), outcomes.getEpoch());
      leader.getLog().runAfterCommit(() -> finishRequest(pending, refusal, true, -1));
    } else {
      // Adding a false positive to the filter would keep its bit set for ever.
      settleRequest(pending, refusal, -1);
    }
  }

  private boolean isStorageAt(StorageLevel level) {
    return leader.getMemory().getStorageLevel().isAtLeast(level);
  }

  private boolean isOutcomeHeld(PendingRequest pending) {
    return leader.getAccessTable().isHeld(SystemContexts.OUTCOMES, pending.outcomeKey);
  }

  static boolean isLarge(EventOutcome outcome) {
    return outcome.body().length > TermMemory.SMALL_RESULT_BYTES;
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
            pending.declineCount < MAX_DECLINES && !isStorageAt(StorageLevel.OUTCOMES_FULL),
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
  private void settleRequest(PendingRequest pending, EventOutcome result, int routingShard) {
    // The table had no outcome on arrival, and the result of a single copy is true even if expired.
    boolean needsTable =
        pending.hasStoredOutcome
            || pending.needsLoggedOutcome
            || pending.request.id().isKeyed()
            || result.status() == Reply.Status.REFUSED;
    if (pending.isAnswered || (needsTable && answerFromTable(pending))) {
      return;
    }
    if (pending.request.id().isKeyed() && isVersionRefusal(result)) {
      // A deployment overtook the request. As on arrival, the refusal is not the key's outcome.
      removeRequest(pending);
      // The sender of a single copy would conclude that a prepared attempt cannot commit.
      if (!isOutcomeHeld(pending)) {
        sendReply(pending, result, true, -1);
      }
      return;
    }
    EventOutcome outcome = isLarge(result) ? admitLargeResult(pending, result) : result;
    // A further copy would run the event again, unless the log has its result.
    boolean isResentResult = pending.copies.size() > 1 && outcome.status() != Reply.Status.REFUSED;
    if (!pending.needsLoggedOutcome && !isResentResult && !isOutcomeHeld(pending)) {
      finishRequest(pending, outcome, false, routingShard);
    } else if (isStorageAt(StorageLevel.EXHAUSTED)) {
      // No answer would be final without a stored outcome.
      removeRequest(pending);
    } else {
      leader.incrementCounter("admission.logged_outcomes");
      reserveMemory(pending, outcome);
      new OutcomeWriter(
              pending, outcome.withFingerprint(pending.request.id().fingerprint()), routingShard)
          .attempt.preparePlan(
              Plan.of(Plan.createOutcomeClaim(leader.getShard(), pending.outcomeKey)));
    }
  }

  private static boolean isVersionRefusal(EventOutcome outcome) {
    Refusal refusal = outcome.findRefusal();
    return refusal != null && refusal.cause() == RefusalCause.STALE_APPLICATION;
  }

  /** Returns {@code result}, which wrote nothing, or the refusal that replaces it. */
  private EventOutcome admitLargeResult(PendingRequest pending, EventOutcome result) {
    if (!hasRoomForReply(pending, result.body().length)) {
      leader.incrementCounter("event.memory_refusals");
      return EventOutcome.createRefusal(
          RefusalCause.MEMORY.createRefusal(
              "overloaded: shard "
                  + leader.getShard()
                  + " has too many large results that clients have yet to read"));
    }
    return pending.request.id().isKeyed() && isStorageAt(StorageLevel.OUTCOMES_FULL)
        ? EventOutcome.createRefusal(EventRefusals.OUTCOMES_FULL)
        : result;
  }

  private boolean hasRoomForReply(PendingRequest pending, int byteCount) {
    TermMemory memory = leader.getMemory();
    return memory.hasRoomForEvent(byteCount)
        && !memory.isBacklogFull(pending.copies.getLast().client());
  }

  private void reserveMemory(PendingRequest pending, EventOutcome outcome) {
    if (isLarge(outcome)) {
      // The outcome, and its copy in a log entry.
      long byteCount = 2L * outcome.body().length;
      pending.reservedBytes += byteCount;
      leader.getMemory().addEventBytes(byteCount);
    }
  }

  /** A stored outcome cannot be refused, so its reply of {@code byteCount} waits for memory. */
  private void awaitRoomForReply(PendingRequest pending, int byteCount) {
    leader.scheduleTask(
        MEMORY_POLL_INTERVAL_NS,
        () -> {
          if (pending.isAnswered) {
            return;
          }
          if (leader.getNowNs() - pending.arrivalNs > EventSpec.MAX_TIMEOUT_NS) {
            removeRequest(pending);
          } else if (!hasRoomForReply(pending, byteCount)) {
            awaitRoomForReply(pending, byteCount);
          } else if (!answerFromTable(pending)) {
            finishRequest(pending, EventOutcome.ofStatus(Reply.Status.EXPIRED), false, -1);
          }
        });
  }

  /**
   * Answers a request that has a stored outcome or has expired, and returns false for any other.
   */
  private boolean answerFromTable(PendingRequest pending) {
    EventOutcome stored = outcomes.renewOutcome(pending.request, pending.outcomeKey);
    if (stored != null && isLarge(stored) && !hasRoomForReply(pending, stored.body().length)) {
      awaitRoomForReply(pending, stored.body().length);
    } else if (stored != null) {
      leader.incrementCounter("admission.stored_outcomes");
      reserveMemory(pending, stored);
      leader.getLog().runAfterCommit(() -> finishRequest(pending, stored, true, -1));
    } else if (outcomes.isExpired(pending.request.id(), pending.outcomeKey)) {
      expireRequest(pending);
    } else {
      return false;
    }
    return true;
  }

  /** Leaves {@code pending} unanswered if a prepared attempt may still store its outcome. */
  private void expireRequest(PendingRequest pending) {
    if (isOutcomeHeld(pending)) {
      removeRequest(pending);
    } else {
      finishRequest(pending, EventOutcome.ofStatus(Reply.Status.EXPIRED), false, -1);
    }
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
    long durationNs = leader.getNowNs() - pending.arrivalNs;
    leader.getEnvironment().counters().getRequestLatency().recordDuration(durationNs);
    events.getDiagnostics().countRequest(pending.request.payload(), outcome.status(), durationNs);
    events.getDiagnostics().auditRequest(pending.request, outcome, isLogged);
    pending.trace.endTrace(outcome.status().name());
    int homeShard = routingShard < 0 ? pending.routingShard : routingShard;
    sendReply(pending, outcome, isLogged, homeShard == leader.getShard() ? -1 : homeShard);
    if (isLogged) {
      outcomes.sampleCompaction(pending.request, isLarge(outcome));
    } else if (isStorageAt(StorageLevel.NEARLY_FULL)) {
      // Acknowledged outcomes may be why no request is logged.
      outcomes.compactSession(pending.request);
    }
  }

  private void removeRequest(PendingRequest pending) {
    pending.isAnswered = true;
    leader.getMemory().addEventBytes(-pending.reservedBytes);
    pendingRequests.removeEntry(pending);
    if (pending.wasHandedDown()) {
      handDowns.removeRequest(pending);
    }
    releaseTicket(pending);
  }

  private static void releaseTicket(PendingRequest pending) {
    if (pending.ticket != null) {
      pending.ticket.releaseTicket();
      pending.ticket = null;
    }
  }

  private void sendStatus(PendingRequest pending, Reply.Status status) {
    sendReply(pending, EventOutcome.ofStatus(status), false, -1);
  }

  private void sendReply(
      PendingRequest pending, EventOutcome outcome, boolean isLogged, int homeShard) {
    replyCounters.get(outcome.status().ordinal()).increment();
    pending.sendReplies(leader, outcome, isLogged, outcomes.getEpoch(), homeShard);
  }

  /** Logs an outcome by itself. It waits for any prepared attempt that holds the outcome unit. */
  private final class OutcomeWriter implements AttemptListener {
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
      pending.isResultDiscarded = isLarge(outcome) && !pending.request.id().isKeyed();
      EventOutcome stored = pending.isResultDiscarded ? DISCARDED_RESULT : outcome;
      attempt.commitPlan(
          stored.encode(), () -> finishRequest(pending, outcome, true, routingShard));
    }

    @Override
    public void onStale() {
      attempt.abortAttempt();
      answerSuperseded(pending);
    }

    /** The outcome depends on a shard that cannot be reached, so no answer would be true. */
    @Override
    public void onFailed(Attempt.Failure failure, Refusal refusal) {
      if (pending.request.id().isKeyed() && isOutcomeHeld(pending)) {
        // A later look-up could not tell an aborted attempt from a deleted outcome.
        releaseTicket(pending);
        settleAfterDecision();
      } else if (!pending.isAnswered) {
        removeRequest(pending);
      }
    }

    private void settleAfterDecision() {
      leader.scheduleTask(
          DECISION_POLL_INTERVAL_NS,
          () -> {
            if (!pending.isAnswered && isOutcomeHeld(pending)) {
              settleAfterDecision();
            } else {
              settleRequest(pending, outcome, routingShard);
            }
          });
    }
  }
}

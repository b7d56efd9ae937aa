package dev.tenure.core.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Network;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.ResendBudget;
import dev.tenure.core.routing.ShardRouter;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's requests to one shard.
 *
 * <p>A request is <em>held</em> until contact with the leader is fresh and the {@link
 * RequestWindow} has room, and is <em>sent</em> from its first copy until it completes. Before
 * that, a keyed call is <em>throttled</em> while the {@link RefusalThrottle} has no permit for it.
 * One periodic check of the heads of the queues replaces a timer per request. A request leaves its
 * queue when it completes.
 *
 * <p>Callbacks may submit requests, so none is called during an iteration.
 */
final class ShardClient {
  /** For how long requests may wait for the window before that counts as an overload. */
  private static final long MAX_BURST_NS = PendingRequest.COORDINATOR_TIMEOUT_NS / 2;

  /** The longest wait for the window during an overload. */
  private static final long MAX_OVERLOAD_WAIT_NS = 100_000_000;

  /** Only the shard can refuse a keyed call, with a log entry, so such a call waits for longer. */
  private static final long MAX_KEYED_WAIT_NS = 1_000_000_000;

  /** The answers of a loaded shard are late, and rarely lost. */
  private static final long SLOW_RESEND_DELAY_NS = MAX_BURST_NS;

  /** By how much the probe that acknowledges a request precedes its second copy. */
  private static final long PROBE_LEAD_NS = 100_000_000;

  private final int shard;
  private final LeaderContact contact;
  private final HomeShardCache homeShards;
  private final PendingTotals totals;
  private final Counters counters;
  private final RequestQueue throttled = new RequestQueue();
  private final RequestQueue held = new RequestQueue();
  private final RequestQueue sent = new RequestQueue();
  private final RequestIndex index;
  private final RequestWindow window;
  private final RefusalThrottle throttle = new RefusalThrottle();
  private final ResendBudget resendBudget = new ResendBudget();

  /** Whether a request younger than the minimum backoff may be due for another copy. */
  private boolean hasMisdirectedRequests;

  /** When the held requests last had another reason to wait than the window. */
  private long windowOpenNs;

  ShardClient(
      int shard,
      Network network,
      ShardRouter router,
      HomeShardCache homeShards,
      PathRoundTrip path,
      PendingTotals totals,
      RandomGenerator random,
      Counters counters) {
    this.shard = shard;
    this.window = new RequestWindow(path);
    this.contact = new LeaderContact(shard, network, router, window);
    this.homeShards = homeShards;
    this.totals = totals;
    this.counters = counters;
    this.index = new RequestIndex(shard, random);
  }

  LeaderContact getContact() {
    return contact;
  }

  int getPendingCount() {
    return throttled.getSize() + held.getSize() + sent.getSize();
  }

  /** Adds a new {@code request}, or returns false if the caller has to refuse it as overloaded. */
  boolean tryAdmitRequest(PendingRequest request, long nowNs) {
    if (!throttle.isShardOverloaded(nowNs)
        || !request.isEvent()
        || throttle.tryAcquirePermit(/* isDeferred= */ request.followsOverload(), nowNs)) {
      addRequest(request, nowNs);
    } else if (request.isRefusable()) {
      return false;
    } else {
      throttled.addRequest(request);
    }
    return true;
  }

  void addRequest(PendingRequest request, long nowNs) {
    if (held.isEmpty()) {
      window.recordNoWaiter();
      windowOpenNs = nowNs;
    }
    boolean isReachable = contact.isFreshFor(request, nowNs);
    if (held.isEmpty()
        && isReachable
        && hasRoomFor(request, nowNs)
        && !request.isPastClientTimeout(nowNs)) {
      sendFirstCopy(request, nowNs);
    } else {
      held.addRequest(request);
      if (!isReachable) {
        contact.refreshContact(nowNs);
      }
    }
  }

  void handleReply(Address sender, Reply reply, long nowNs) {
    contact.handleReply(sender, reply, nowNs);
    switch (reply.status()) {
      case READY -> {
        if (reply.isSaturated()) {
          totals.recordSlownessUntil(nowNs + SLOW_RESEND_DELAY_NS / 2);
        }
        sendDueRequests(nowNs);
      }
      case NOT_LEADER -> handleNotLeader(reply, nowNs);
      case EXPIRED -> completeRequest(reply.id(), Completion.createExpiry(reply.id()));
      case KEY_MISMATCH -> completeRequest(reply.id(), Completion.createKeyMismatch());
      case NO_OUTCOME -> handleMissingOutcome(reply.id(), nowNs);
      case NEXT_TRY -> handleNextTry(reply, nowNs);
      case RESULT_FOLLOWS -> handleAnnouncement(reply);
      case COMMITTED -> handleOutcome(reply, Completion.Status.COMMITTED, nowNs);
      case REJECTED -> handleOutcome(reply, Completion.Status.REJECTED, nowNs);
      case REFUSED -> handleOutcome(reply, Completion.Status.REFUSED, nowNs);
    }
    sendHeldRequests(nowNs);
  }

  /** Events of the previous term may never be answered, so each sent request needs another copy. */
  void handleLeaderChange(long nowNs) {
    contact.handleLeaderChange(nowNs);
    windowOpenNs = nowNs;
    for (PendingRequest request : sent) {
      request.resetBackoff(nowNs);
      hasMisdirectedRequests = true;
    }
    if (getPendingCount() > 0) {
      contact.probeIfDue(nowNs);
    }
  }

  void checkTimeouts(long nowNs) {
    releaseThrottledRequests(nowNs);
    if (contact.isConfirmed() && (held.isEmpty() || contact.isFreshFor(held.getOldest(), nowNs))) {
      contact.pollDetector(nowNs);
    } else {
      contact.refreshContact(nowNs);
    }
    if (contact.isInOutage(nowNs)) {
      windowOpenNs = nowNs;
    }
    abandonRequests(
        nowNs,
        PendingRequest.COORDINATOR_TIMEOUT_NS,
        PendingRequest.CLIENT_TIMEOUT_NS,
        () -> createTimeoutRefusal(nowNs));
    if (!contact.isFresh(nowNs)
        && contact.isMajorityLost(nowNs - PendingRequest.CLIENT_TIMEOUT_NS)) {
      refuseRequestsWithoutLiveCopy();
    }
    if (getPendingCount() > 0) {
      if (!held.isEmpty() && window.isLate(nowNs)) {
        // The leader may have read the requests, and only its answers be late.
        contact.probeIfDue(nowNs);
      }
      if (contact.isLeaderMissing()) {
        contact.refreshEpoch(nowNs);
      }
      sendDueRequests(nowNs);
    }
  }

  /** Returns the routable requests that wait for a missing leader. */
  List<PendingRequest> listBlockedRequests(long nowNs) {
    if (held.isEmpty() || contact.isFresh(nowNs) || !contact.isLeaderMissing()) {
      return List.of();
    }
    List<PendingRequest> blocked = new ArrayList<>();
    for (PendingRequest request : held) {
      if (request.isRoutable()) {
        blocked.add(request);
      }
    }
    return blocked;
  }

  void removeHeldRequest(PendingRequest request) {
    held.removeRequest(request);
  }

  void abandonAllRequests(long nowNs, Refusal refusal) {
    while (!throttled.isEmpty()) {
      held.addRequest(throttled.removeOldest());
    }
    abandonRequests(nowNs, 0, 0, () -> refusal);
  }

  /** Returns whether a request has waited in vain for the leader, which an idle client has not. */
  boolean hasLostContact(long nowNs) {
    RequestQueue queue = sent.isEmpty() ? held : sent;
    return !contact.isFresh(nowNs)
        && !queue.isEmpty()
        && queue.getOldest().getAgeNs(nowNs) > PendingRequest.MIN_BACKOFF_NS;
  }

  Refusal createLostContactRefusal() {
    String reason = "shard " + shard + " has no leader that this client can reach";
    String handshakeFailure = contact.describeHandshakeFailure();
    if (handshakeFailure != null) {
      return RefusalCause.NOT_CONNECTED.createRefusal(
          "not connected: " + reason + "; " + handshakeFailure);
    }
    return contact.isMajorityLossReported()
        ? RefusalCause.NO_MAJORITY.createRefusal("no majority: " + reason)
        : RefusalCause.SILENT_SHARD.createRefusal("deadline exceeded: " + reason);
  }

  private Refusal createTimeoutRefusal(long nowNs) {
    return contact.isFresh(nowNs)
        ? RefusalCause.DEADLINE.createRefusal(
            "deadline exceeded: the leader of shard "
                + shard
                + " reported no final outcome in time")
        : createLostContactRefusal();
  }

  private void abandonRequests(
      long nowNs, long heldTimeoutNs, long sentTimeoutNs, Supplier<Refusal> refusal) {
    while (!sent.isEmpty() && sent.getOldest().getAgeNs(nowNs) >= sentTimeoutNs) {
      counters.increment("client.abandoned_after_sending");
      PendingRequest request = sent.getOldest();
      replaceWithDuplicate(request, nowNs, sentTimeoutNs);
      request.abandon(refusal.get());
    }
    while (!held.isEmpty() && held.getOldest().getAgeNs(nowNs) >= heldTimeoutNs) {
      counters.increment("client.abandoned_before_sending");
      abandonUnsentRequest(held.getOldest(), refusal.get());
    }
  }

  /** Lets a duplicate younger than {@code timeoutNs} take over from {@code request}. */
  private void replaceWithDuplicate(PendingRequest request, long nowNs, long timeoutNs) {
    index.removeRequest(request);
    for (PendingRequest duplicate : request.removeDuplicates()) {
      if (duplicate.getAgeNs(nowNs) < timeoutNs) {
        sendOrJoin(duplicate, index.addExternalRequest(duplicate), nowNs);
      }
    }
  }

  /** Completes {@code request}, of which no copy was sent. */
  void abandonUnsentRequest(PendingRequest request, Refusal refusal) {
    index.recordUnsentRequest(request, contact);
    request.abandon(refusal);
  }

  void recordSubmissionTime(RequestId id, long submittedNs) {
    index.recordSubmissionTime(id, submittedNs);
  }

  private void abandonRequest(PendingRequest request, Refusal refusal) {
    index.removeRequest(request);
    request.abandon(refusal);
  }

  /**
   * A request with a live copy would be unknown, so it waits for the majority until its timeout.
   */
  private void refuseRequestsWithoutLiveCopy() {
    List<PendingRequest> refused = new ArrayList<>();
    for (RequestQueue queue : List.of(sent, held)) {
      for (PendingRequest request : queue) {
        if (!request.hasLiveCopy() && contact.isMajorityLost(request.getSubmittedNs())) {
          refused.add(request);
        }
      }
    }
    for (PendingRequest request : refused) {
      counters.increment("client.refused_without_majority");
      abandonRequest(request, createLostContactRefusal());
    }
  }

  private void handleNotLeader(Reply reply, long nowNs) {
    PendingRequest request = index.findRequest(reply.id());
    if (request == null) {
      return;
    }
    request.endCopy(reply.copy(), false);
    if (request.isLatestCopy(reply.copy())) {
      request.resetBackoff(nowNs);
      hasMisdirectedRequests = true;
    }
  }

  private void completeRequest(RequestId id, Completion completion) {
    PendingRequest request = index.findRequest(id);
    if (request != null) {
      index.removeRequest(request);
      request.complete(completion);
    }
  }

  /** The key is not refused, so a look-up that has joined the query must ask for itself. */
  private void handleMissingOutcome(RequestId id, long nowNs) {
    PendingRequest request = index.findRequest(id);
    if (request != null && request.isVersionQuery()) {
      replaceWithDuplicate(request, nowNs, PendingRequest.CLIENT_TIMEOUT_NS);
      request.complete(
          Completion.createRefusal(
              null, RefusalCause.ABORTED.createRefusal("the idempotency key has no outcome")));
    }
  }

  private void handleNextTry(Reply reply, long nowNs) {
    PendingRequest request = index.findRequest(reply.id());
    if (request != null
        && request.isCurrentCopy(reply.copy())
        && request.startTry(new ByteReader(reply.body()).readVarInt())
        && !request.isPastClientTimeout(nowNs)) {
      sendCopy(request, nowNs);
    }
  }

  /** If the result is too late, a write is committed without it, and a read is refused. */
  private void handleAnnouncement(Reply reply) {
    PendingRequest request = index.findRequest(reply.id());
    if (request == null) {
      return;
    }
    if (reply.isLogged()) {
      request.deferCommit(
          new Completion(
              Completion.Status.COMMITTED,
              reply.id(),
              reply.shardCount(),
              reply.body(),
              !reply.isDiscarded()));
    } else {
      request.endCopy(reply.copy(), true);
    }
  }

  private void handleOutcome(Reply reply, Completion.Status status, long nowNs) {
    Refusal refusal = status == Completion.Status.REFUSED ? Refusal.decode(reply.body()) : null;
    PendingRequest request = index.findRequest(reply.id());
    // A late copy of an answered read is refused if its result was not kept. That is no overload.
    if (request != null || refusal == null) {
      throttle.recordOutcome(refusal, reply.isSaturated(), nowNs);
      contact.setShardRefusing(refusal != null && throttle.isShardOverloaded(nowNs));
      totals.recordSlownessUntil(throttle.getOverloadedUntilNs());
    }
    if (request == null) {
      return;
    }
    if (request.isLatestCopy(reply.copy())) {
      window.acknowledgeUpTo(request.sendSequence, nowNs);
    }
    if (reply.id().isKeyed() && refusal != null) {
      if (!request.isCurrentCopy(reply.copy())) {
        return; // It refuses an earlier try or call, and the current try may commit.
      }
      VersionPin current = VersionPin.findInRefusal(refusal);
      if (current != null) {
        handleVersionRefusal(request, current, reply, nowNs);
        return;
      }
    }
    boolean isStored = reply.isLogged() && !reply.isDiscarded();
    Completion completion =
        recordOutcome(
            request,
            reply,
            new Completion(status, reply.id(), reply.shardCount(), reply.body(), isStored),
            nowNs);
    if (completion == null) {
      return;
    }
    index.removeRequest(request);
    ContextKey routingContext = reply.homeShard() < 0 ? null : request.getRoutingContext();
    if (routingContext != null) {
      homeShards.putHomeShard(routingContext, reply.homeShard());
    }
    request.complete(completion);
  }

  /** Records the {@code outcome} in {@code reply}, and returns what to report, or null to wait. */
  private @Nullable Completion recordOutcome(
      PendingRequest request, Reply reply, Completion outcome, long nowNs) {
    boolean isRefusal = outcome.status() == Completion.Status.REFUSED;
    if (!reply.isLogged()) {
      request.endCopy(reply.copy(), true);
      if (request.hasLiveCopy() && !request.hasDeferredOutcome()) {
        // Nothing durable stops the other copy from committing after this answer.
        counters.increment("client.unlogged_outcomes_ignored");
        request.postponeResend(nowNs);
        if (!isRefusal) {
          request.retainResult(outcome);
        }
        return null;
      }
    } else if (isRefusal) {
      // No copy can write any more, so the result of one that wrote nothing is as true.
      if (request.getRetainedResult() != null) {
        return request.getRetainedResult();
      } else if (contact.isReceivingReply() && request.tryDeferRefusal(reply.copy(), outcome)) {
        return null; // A short reply overtakes a large one.
      }
    }
    return outcome;
  }

  /**
   * The refusal of a stale pin ends one copy, and is not the key's outcome. So it says nothing
   * about another copy, a look-up, or another call with the key.
   */
  private void handleVersionRefusal(
      PendingRequest request, VersionPin current, Reply reply, long nowNs) {
    if (request.hasStalePin(current)) {
      replaceWithDuplicate(request, nowNs, PendingRequest.CLIENT_TIMEOUT_NS);
      Completion.Status status =
          request.hasSeveralCopies() ? Completion.Status.UNKNOWN : Completion.Status.REFUSED;
      request.complete(new Completion(status, reply.id(), 0, reply.body()));
    }
  }

  private void sendDueRequests(long nowNs) {
    resendDueRequests(nowNs);
    sendHeldRequests(nowNs);
  }

  private void resendDueRequests(long nowNs) {
    boolean isSlow = contact.isLeaderLoaded() || nowNs < totals.slowUntilNs;
    boolean hasQueuedMisdirectedRequests = false;
    for (PendingRequest request : sent) {
      long delayNs =
          isSlow && !contact.wasInterruptedAfter(request.sendSequence) ? SLOW_RESEND_DELAY_NS : 0;
      if (!hasMisdirectedRequests
          && request.getAgeNs(nowNs) < PendingRequest.MIN_BACKOFF_NS - PROBE_LEAD_NS) {
        break;
      }
      if (!window.isAcknowledged(request.sendSequence)) {
        // No later message has been answered either, so it may be queued and not lost.
        if (request.isMisdirected()) {
          hasQueuedMisdirectedRequests = true;
          contact.probeIfDue(nowNs);
        } else if (request.isResendDue(delayNs, nowNs + PROBE_LEAD_NS)) {
          contact.probeUnlessHeardSince(nowNs - PROBE_LEAD_NS, nowNs);
          request.postponeResendUntil(nowNs + PROBE_LEAD_NS - delayNs);
        }
      } else if (request.isResendDue(delayNs, nowNs)) {
        if (!contact.isFresh(nowNs) || contact.isBacklogFull()) {
          contact.refreshContact(nowNs);
          return;
        }
        if (request.isMisdirected() || mayResend(nowNs)) {
          counters.increment("client.resent_requests");
          request.increaseBackoff();
          sendCopy(request, nowNs);
        }
      }
    }
    hasMisdirectedRequests = hasQueuedMisdirectedRequests;
  }

  /** A second copy would make the client ignore the unlogged reply that it is receiving. */
  private boolean mayResend(long nowNs) {
    return !contact.isReceivingReply() && resendBudget.tryAcquirePermit(nowNs);
  }

  private void sendCopy(PendingRequest request, long nowNs) {
    Request copy = request.createCopy(nowNs);
    request.sendSequence = window.takeSequence(copy.payload().length, nowNs);
    contact.sendRequest(copy);
  }

  /** New requests get the permits first, so that throttled calls do not starve the others. */
  private void releaseThrottledRequests(long nowNs) {
    while (!throttled.isEmpty()) {
      PendingRequest request = throttled.getOldest();
      if (!throttle.tryAcquirePermit(/* isDeferred= */ true, nowNs)) {
        if (request.getAgeNs(nowNs) < MAX_KEYED_WAIT_NS) {
          return;
        }
        request.shedPayload();
      }
      held.addRequest(throttled.removeOldest());
    }
  }

  private void sendHeldRequests(long nowNs) {
    while (!held.isEmpty() && contact.isFreshFor(held.getOldest(), nowNs)) {
      PendingRequest request = held.getOldest();
      if (request.isPastClientTimeout(nowNs)) {
        // After a pause of this process, a fresh epoch would hide that its key may have expired.
        abandonUnsentRequest(
            request,
            RefusalCause.DEADLINE.createRefusal(
                "deadline exceeded: the request timed out in the client"));
      } else if (request.isEvent() && isOverdue(request, nowNs)) {
        shedRequest(request);
      } else if (!hasRoomFor(request, nowNs)) {
        return;
      } else {
        sendFirstCopy(held.removeOldest(), nowNs);
      }
    }
  }

  /** A request without an event is too small to load a link. */
  private boolean hasRoomFor(PendingRequest request, long nowNs) {
    boolean isWindowFull = window.isFull(sent.getSize(), nowNs);
    if (!isWindowFull && !contact.isBacklogFull()) {
      return true;
    }
    return !request.isEvent()
        && !(isWindowFull && window.isLeaderSaturated() && !request.isVersionQuery());
  }

  private boolean isOverdue(PendingRequest request, long nowNs) {
    return (throttle.isShardOverloaded(nowNs) || nowNs - windowOpenNs >= MAX_BURST_NS)
        && request.getAgeNs(nowNs)
            >= (request.isRefusable() ? MAX_OVERLOAD_WAIT_NS : MAX_KEYED_WAIT_NS);
  }

  /** Refuses a held {@code request}, or drops its payload so that its shard does. */
  private void shedRequest(PendingRequest request) {
    if (request.isRefusable()) {
      request.complete(
          Completion.createRefusal(
              null,
              RefusalCause.CLIENT_LIMIT.createRefusal(
                  "overloaded: this client submits more "
                      + (contact.isBacklogFull() ? "bytes" : "requests")
                      + " than shard "
                      + shard
                      + " receives")));
    } else {
      request.shedPayload();
    }
  }

  private void sendFirstCopy(PendingRequest request, long nowNs) {
    PendingRequest original = index.addRequest(request, contact.getEpoch(), nowNs);
    sent.addRequest(request);
    sendOrJoin(request, original, nowNs);
  }

  private void sendOrJoin(PendingRequest request, @Nullable PendingRequest original, long nowNs) {
    if (original == null) {
      sendCopy(request, nowNs);
    } else {
      original.addDuplicate(request);
    }
  }
}

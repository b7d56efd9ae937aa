package dev.tenure.core.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Network;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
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
 * <p>A request is <em>held</em> until contact with the leader is fresh and the connection has room,
 * and is <em>sent</em> from its first copy until it completes. One periodic check of the heads of
 * both queues replaces a timer per request. A request leaves its queue when it completes.
 *
 * <p>Callbacks may submit requests, so none is called during an iteration.
 */
final class ShardClient {
  /** A request that leaves later would have little time to be decided. */
  private static final long MAX_BACKLOG_WAIT_NS = PendingRequest.COORDINATOR_TIMEOUT_NS / 2;

  /** The longest wait for a shard that has been slow for {@link #MAX_BACKLOG_WAIT_NS}. */
  private static final long MAX_OVERLOAD_WAIT_NS = 400_000_000;

  /** The longest wait for a shard that refuses. */
  private static final long MAX_REFUSING_WAIT_NS = 100_000_000;

  private final int shard;
  private final LeaderContact contact;
  private final HomeShardCache homeShards;
  private final Counters counters;
  private final RequestQueue held = new RequestQueue();
  private final RequestQueue sent = new RequestQueue();
  private final RequestIndex index;
  private final RequestLimiter limiter;

  /** Whether a request younger than the minimum backoff may be due for another copy. */
  private boolean hasMisdirectedRequests;

  /** Whether the window applies: from a sign of a slow leader until no request is held. */
  private boolean isWindowEnforced;

  /** When the held requests last had another reason to wait than the window. */
  private long windowOpenNs;

  ShardClient(
      int shard,
      Network network,
      ShardRouter router,
      HomeShardCache homeShards,
      PathRoundTrip path,
      RandomGenerator random,
      Counters counters) {
    this.shard = shard;
    this.limiter = new RequestLimiter(path);
    this.contact = new LeaderContact(shard, network, router, limiter);
    this.homeShards = homeShards;
    this.counters = counters;
    this.index = new RequestIndex(shard, random);
  }

  LeaderContact getContact() {
    return contact;
  }

  RequestLimiter getLimiter() {
    return limiter;
  }

  int getPendingCount() {
    return held.getSize() + sent.getSize();
  }

  void addRequest(PendingRequest request, long nowNs) {
    if (getPendingCount() == 0) {
      contact.startMonitoring(nowNs);
    }
    updateWindowState(nowNs);
    if (held.isEmpty()
        && contact.isFresh(nowNs)
        && !contact.isBacklogFull()
        && !isWindowFull(nowNs)
        && !request.isPastClientTimeout(nowNs)) {
      sendFirstCopy(request, nowNs);
    } else {
      held.addRequest(request);
      contact.refreshContact(nowNs);
    }
  }

  void handleReply(Address sender, Reply reply, long nowNs) {
    contact.handleReply(sender, reply, nowNs);
    switch (reply.status()) {
      case READY -> sendDueRequests(nowNs);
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
    if (!held.isEmpty() && contact.isFresh(nowNs)) {
      sendHeldRequests(nowNs);
    }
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
      contact.startMonitoring(nowNs);
    }
  }

  void checkTimeouts(long nowNs) {
    updateWindowState(nowNs);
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
      contact.checkSilence(nowNs);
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
    if (request != null || refusal == null || refusal.cause() != RefusalCause.MEMORY) {
      limiter.recordOutcome(refusal, nowNs);
    }
    if (request == null) {
      return;
    }
    if (request.isLatestCopy(reply.copy())) {
      limiter.acknowledgeUpTo(request.sendSequence, nowNs);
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
    if (!contact.isFresh(nowNs)) {
      return;
    }
    resendDueRequests(nowNs);
    sendHeldRequests(nowNs);
  }

  private void resendDueRequests(long nowNs) {
    for (PendingRequest request : sent) {
      if (!hasMisdirectedRequests && request.getAgeNs(nowNs) < PendingRequest.MIN_BACKOFF_NS) {
        break;
      }
      if (!request.isResendDue(nowNs)) {
        continue;
      }
      if (contact.isBacklogFull()) {
        return;
      }
      if (!request.isMisdirected() && !limiter.isAcknowledged(request.sendSequence)) {
        // No later message has been answered either, so it is still queued and not lost.
        request.postponeResend(nowNs);
      } else if (request.isMisdirected() || mayResend(nowNs)) {
        counters.increment("client.resent_requests");
        request.increaseBackoff();
        sendCopy(request, nowNs);
      }
    }
    hasMisdirectedRequests = false;
  }

  /** A second copy would make the client ignore the unlogged reply that it is receiving. */
  private boolean mayResend(long nowNs) {
    return !contact.isReceivingReply() && limiter.tryResend(isWindowEnforced, nowNs);
  }

  private void sendCopy(PendingRequest request, long nowNs) {
    request.sendSequence = limiter.takeSequence(nowNs);
    contact.sendRequest(request.createCopy(nowNs));
  }

  private void sendHeldRequests(long nowNs) {
    while (!held.isEmpty()) {
      PendingRequest request = held.getOldest();
      if (request.isPastClientTimeout(nowNs)) {
        // After a pause of this process, a fresh epoch would hide that its key may have expired.
        abandonUnsentRequest(
            request,
            RefusalCause.DEADLINE.createRefusal(
                "deadline exceeded: the request timed out in the client"));
      } else if (limiter.isShardRefusing(nowNs)
          && request.getAgeNs(nowNs) >= MAX_REFUSING_WAIT_NS
          && !request.hasExternalId()
          && !request.isVersionQuery()) {
        // Refusals open the window, and the held requests would reach the shard only to be refused.
        shedOldestRequest("requests", nowNs);
      } else if (isWindowFull(nowNs) && !request.isVersionQuery()) {
        boolean isBurst = nowNs - windowOpenNs < MAX_BACKLOG_WAIT_NS;
        if (isBurst || request.getAgeNs(nowNs) < MAX_OVERLOAD_WAIT_NS) {
          return;
        }
        shedOldestRequest("requests", nowNs);
      } else if (!contact.isBacklogFull()) {
        sendFirstCopy(held.removeOldest(), nowNs);
      } else if (request.getAgeNs(nowNs) < MAX_BACKLOG_WAIT_NS) {
        return;
      } else {
        shedOldestRequest("bytes", nowNs);
      }
    }
  }

  private void updateWindowState(long nowNs) {
    isWindowEnforced =
        limiter.isShardSlow(nowNs) || contact.isLagging() || (isWindowEnforced && !held.isEmpty());
    if (held.isEmpty() || (!contact.isFresh(nowNs) && !contact.isLagging())) {
      windowOpenNs = nowNs;
    }
  }

  private boolean isWindowFull(long nowNs) {
    return isWindowEnforced && limiter.isFull(sent.getSize(), nowNs);
  }

  /** Refuses the oldest held request, or has the shard do so if its id is external. */
  private void shedOldestRequest(String resourceName, long nowNs) {
    PendingRequest request = held.removeOldest();
    if (request.hasExternalId()) {
      request.shedPayload();
      sendFirstCopy(request, nowNs);
    } else {
      request.abandon(
          RefusalCause.CLIENT_LIMIT.createRefusal(
              "overloaded: this client submits more "
                  + resourceName
                  + " than shard "
                  + shard
                  + " receives"));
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

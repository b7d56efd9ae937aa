package dev.tenure.core.client;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.ResendBudget;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A client's requests to one shard.
 *
 * <p>A request is <em>held</em> until contact with the leader is fresh, and is <em>sent</em> from
 * its first copy until it completes. Both collections are in submission order, which is also
 * timeout order, so one periodic check of their heads replaces a timer per request.
 *
 * <p>Callbacks may submit requests, so none is called during an iteration.
 */
final class ShardClient {
  /** The part of a {@link RequestId} that identifies a request within its shard. */
  private record RequestKey(UUID session, long sequence) {
    RequestKey(RequestId id) {
      this(id.session(), id.sequence());
    }
  }

  private final int shard;
  private final LeaderContact contact;
  private final HomeShardCache homeShards;
  private final RandomGenerator random;
  private final Counters counters;
  private final ArrayDeque<PendingRequest> held = new ArrayDeque<>();
  private final SequencedMap<RequestKey, PendingRequest> sent = new LinkedHashMap<>();

  private final OverloadThrottle throttle = new OverloadThrottle();
  private final ResendBudget resendBudget = new ResendBudget();
  private Session session;

  /** Whether a request younger than the minimum backoff may be due for another copy. */
  private boolean hasMisdirectedRequests;

  ShardClient(
      int shard,
      LeaderContact contact,
      HomeShardCache homeShards,
      RandomGenerator random,
      Counters counters) {
    this.shard = shard;
    this.contact = contact;
    this.homeShards = homeShards;
    this.random = random;
    this.counters = counters;
    this.session = new Session(shard, random);
  }

  LeaderContact getContact() {
    return contact;
  }

  OverloadThrottle getThrottle() {
    return throttle;
  }

  int getPendingCount() {
    return held.size() + sent.size();
  }

  void addRequest(PendingRequest request, long nowNs) {
    if (getPendingCount() == 0) {
      contact.startMonitoring(nowNs);
    }
    if (held.isEmpty() && contact.isFresh(nowNs)) {
      sendFirstCopy(request, nowNs);
    } else {
      held.addLast(request);
      contact.refreshContact(nowNs);
    }
  }

  void handleReply(Address sender, Reply reply, long nowNs) {
    contact.handleReply(sender, reply, nowNs);
    switch (reply.status()) {
      case READY -> sendDueRequests(nowNs);
      case NOT_LEADER -> handleNotLeader(reply, nowNs);
      case EXPIRED -> handleExpired(reply);
      case COMMITTED -> handleOutcome(reply, Completion.Status.COMMITTED, nowNs);
      case REJECTED -> handleOutcome(reply, Completion.Status.REJECTED, nowNs);
      case REFUSED -> handleOutcome(reply, Completion.Status.REFUSED, nowNs);
    }
  }

  /** Events of the previous term may never be answered, so each sent request needs another copy. */
  void handleLeaderChange(long nowNs) {
    contact.handleLeaderChange();
    for (PendingRequest request : sent.values()) {
      request.resetBackoff(nowNs);
      hasMisdirectedRequests = true;
    }
    if (getPendingCount() > 0) {
      contact.startMonitoring(nowNs);
    }
  }

  void checkTimeouts(long nowNs) {
    abandonRequests(
        nowNs,
        PendingRequest.COORDINATOR_TIMEOUT_NS,
        PendingRequest.CLIENT_TIMEOUT_NS,
        () -> describeTimeout(nowNs));
    if (!contact.isFresh(nowNs)
        && contact.isMajorityLost(nowNs - PendingRequest.CLIENT_TIMEOUT_NS)) {
      refuseRequestsWithoutLiveCopy();
    }
    if (getPendingCount() > 0) {
      contact.checkSilence(nowNs);
      sendDueRequests(nowNs);
    }
  }

  void abandonAllRequests(long nowNs, String reason) {
    abandonRequests(nowNs, 0, 0, () -> reason);
  }

  String describeLostContact() {
    return "no majority: shard " + shard + " has no leader that this client can reach";
  }

  private String describeTimeout(long nowNs) {
    return contact.isFresh(nowNs)
        ? "deadline exceeded: the leader of shard " + shard + " reported no final outcome in time"
        : describeLostContact();
  }

  private void abandonRequests(
      long nowNs, long heldTimeoutNs, long sentTimeoutNs, Supplier<String> reason) {
    while (!sent.isEmpty() && sent.sequencedValues().getFirst().getAgeNs(nowNs) >= sentTimeoutNs) {
      counters.increment("client.abandoned_after_sending");
      sent.sequencedValues().removeFirst().abandon(reason.get());
    }
    while (!held.isEmpty() && held.getFirst().getAgeNs(nowNs) >= heldTimeoutNs) {
      counters.increment("client.abandoned_before_sending");
      held.removeFirst().abandon(reason.get());
    }
  }

  /**
   * A request with a live copy would be unknown, so it waits for the majority until its timeout.
   */
  private void refuseRequestsWithoutLiveCopy() {
    Predicate<PendingRequest> isRefusable =
        request -> !request.hasLiveCopy() && contact.isMajorityLost(request.getSubmittedNs());
    List<PendingRequest> refused =
        Stream.concat(sent.values().stream(), held.stream()).filter(isRefusable).toList();
    sent.values().removeIf(isRefusable);
    held.removeIf(isRefusable);
    for (PendingRequest request : refused) {
      counters.increment("client.refused_without_majority");
      request.abandon(describeLostContact());
    }
  }

  private void handleNotLeader(Reply reply, long nowNs) {
    PendingRequest request = sent.get(new RequestKey(reply.id()));
    if (request == null) {
      return;
    }
    request.endCopy(reply.copy(), false);
    if (request.isLatestCopy(reply.copy())) {
      request.resetBackoff(nowNs);
      hasMisdirectedRequests = true;
    }
  }

  private void handleExpired(Reply reply) {
    PendingRequest request = sent.remove(new RequestKey(reply.id()));
    if (request != null) {
      request.complete(
          Completion.createUnknown(
              reply.id(),
              "expired: shard " + shard + " no longer keeps outcomes as old as this request"));
    }
  }

  private void handleOutcome(Reply reply, Completion.Status status, long nowNs) {
    throttle.recordOutcome(reply, nowNs);
    RequestKey key = new RequestKey(reply.id());
    PendingRequest request = sent.get(key);
    if (request == null) {
      return;
    }
    if (!reply.isLogged()) {
      request.endCopy(reply.copy(), true);
      if (request.hasLiveCopy()) {
        // Nothing durable stops the other copy from committing after this answer.
        counters.increment("client.unlogged_outcomes_ignored");
        request.postponeResend(nowNs);
        return;
      }
    }
    sent.remove(key);
    ContextKey routingContext = request.getRoutingContext();
    if (reply.homeShard() >= 0 && routingContext != null) {
      homeShards.putHomeShard(routingContext, reply.homeShard());
    }
    request.complete(new Completion(status, reply.id(), reply.shardCount(), reply.body()));
  }

  private void sendDueRequests(long nowNs) {
    if (!contact.isFresh(nowNs)) {
      return;
    }
    for (PendingRequest request : sent.values()) {
      if (!hasMisdirectedRequests && request.getAgeNs(nowNs) < PendingRequest.MIN_BACKOFF_NS) {
        break;
      }
      if (request.isResendDue(nowNs)
          && (request.isMisdirected() || resendBudget.tryAcquirePermit(nowNs))) {
        counters.increment("client.resent_requests");
        request.increaseBackoff();
        contact.sendRequest(request.createCopy(nowNs));
      }
    }
    hasMisdirectedRequests = false;
    while (!held.isEmpty()) {
      sendFirstCopy(held.removeFirst(), nowNs);
    }
  }

  private void sendFirstCopy(PendingRequest request, long nowNs) {
    if (session.isClosed()) {
      session = new Session(shard, random);
    }
    RequestId id = request.assignId(session, contact.getEpoch());
    PendingRequest original = sent.putIfAbsent(new RequestKey(id), request);
    if (original == null) {
      contact.sendRequest(request.createCopy(nowNs));
    } else {
      original.addDuplicate(request);
    }
  }
}

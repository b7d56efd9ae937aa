package dev.tenure.core.admission;

import dev.tenure.core.access.HashChains;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.RetryTimer;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.Network;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.event.EventSpec;
import dev.tenure.core.flow.AdmissionQueue;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request that its shard has admitted and not yet answered. Later copies join it. */
final class PendingRequest extends HashChains.Entry<PendingRequest> {
  private static final int MAX_COPIES = 64;

  /** {@code isRevoked} is whether its token was revoked when it arrived. */
  record Copy(Address client, RequestId id, int number, boolean isLookUp, boolean isRevoked) {}

  /** The sender of {@link #request}, with whose token the event runs. */
  final Address client;

  final Request request;
  final byte[] outcomeKey;
  final long arrivalNs;
  final long deadlineNs;

  /** The copies to answer. Callers that share an idempotency key each send their own. */
  final List<Copy> copies = new ArrayList<>(1);

  EventTrace trace = EventTrace.UNSAMPLED;
  boolean isAnswered;

  /** Set after its admission, since when its token may have been revoked. */
  boolean hasWaited;

  /** The outcome epoch in which it became pending. */
  long admissionEpoch;

  /** Whether a timer ends it at the earlier deadline of a copy that joined. */
  boolean hasEarlierDeadline;

  /** What it holds of the memory for events, while a large outcome waits for the log. */
  long reservedBytes;

  /**
   * Whether a copy outside {@link #copies} may be alive, so that only a logged outcome is final.
   */
  boolean needsLoggedOutcome;

  /** Whether an attempt has stored its outcome since it became pending. */
  boolean hasStoredOutcome;

  /** Whether this probe's answer says that requests queue, so that late ones are not resent. */
  boolean reportsBacklog;

  /** Whether its refusal only closes a filtered try, so that its call goes on to the next. */
  boolean opensNextTry;

  /** Whether a refusal was logged in place of its large result. */
  boolean isResultDiscarded;

  /** Set once its event has started. */
  AdmissionQueue.@Nullable Ticket ticket;

  /** The contended context for which it was last handed down. */
  @Nullable ContextKey handedFor;

  /** The shard whose answer it awaits, or -1. */
  int handedToShard = -1;

  /** The home of its routing context when it was last handed down, or -1. */
  int routingShard = -1;

  /** How often a shard has declined to coordinate it. */
  int declineCount;

  long handedDownNs;
  long handDownSentNs;
  byte @Nullable [] handedSlices;

  /** Null while its hand-down waits for room in the send window. */
  @Nullable RetryTimer handDownTimer;

  /** Whether its hand-down counts in the send window of {@link #handedToShard}. */
  boolean isInSendWindow;

  /**
   * The reply has {@code replyId}, which may differ from the id of {@code request} in its epoch.
   */
  PendingRequest(
      Address client,
      boolean isRevoked,
      RequestId replyId,
      Request request,
      byte[] outcomeKey,
      long arrivalNs) {
    this.client = client;
    this.request = request;
    this.outcomeKey = outcomeKey;
    this.arrivalNs = arrivalNs;
    this.copies.add(
        new Copy(
            client, replyId, request.copy(), request.kind() == Request.Kind.LOOK_UP, isRevoked));
    this.needsLoggedOutcome = request.kind() != Request.Kind.ONLY_COPY;
    this.deadlineNs = computeDeadline(arrivalNs, request.timeoutMs());
  }

  /**
   * Returns whether another shard was ever asked to coordinate it, and so may claim its outcome.
   */
  boolean wasHandedDown() {
    return handedFor != null;
  }

  void addCopy(PendingRequest other) {
    // A reply to each of a client's consecutive copies ends them all.
    Copy last = copies.getLast();
    Copy added = other.copies.getFirst();
    needsLoggedOutcome |=
        other.request.kind() == Request.Kind.LOOK_UP
            || !added.client().equals(last.client())
            || added.number() != last.number() + 1;
    if (copies.size() == MAX_COPIES) {
      copies.removeFirst();
    }
    copies.addAll(other.copies);
  }

  /**
   * Answers each copy with what it may learn of {@code result}, or with a mismatch of the calls.
   */
  void sendReplies(
      LeaderTerm leader, EventOutcome result, boolean isLogged, long epoch, int homeShard) {
    for (int index = 0; index < copies.size(); index++) {
      if (isLogged && PendingRequests.isLarge(result) && isRepeatedCopy(index)) {
        continue;
      }
      PendingRequest.Copy copy = copies.get(index);
      if (copy.id().isKeyed()
          && result.isForbidden()
          && !Caller.ofClient(copy.client()).equals(Caller.ofClient(client))) {
        continue; // That concerns another token. The client's next copy opens the next try.
      }
      EventOutcome outcome = TokenCheck.filterOutcome(copy, result);
      boolean isSameCall = copy.id().matchesFingerprint(outcome.fingerprint());
      // No encoded result is empty, so a caller that expects another type cannot misread it.
      boolean isReadable =
          outcome.status() != Reply.Status.COMMITTED
              || copy.id().matchesResultType(outcome.fingerprint());
      Reply.Status status = isSameCall ? outcome.status() : Reply.Status.KEY_MISMATCH;
      byte[] body = isSameCall && isReadable ? outcome.body() : new byte[0];
      Reply reply =
          new Reply(
              status,
              copy.id(),
              copy.number(),
              isLogged,
              isResultDiscarded,
              reportsBacklog || leader.getTicker().wasLatelySaturated(),
              epoch,
              outcome.shardCount(),
              homeShard,
              body);
      Network network = leader.getEnvironment().network();
      if (status == Reply.Status.COMMITTED && body.length > Reply.MAX_UNANNOUNCED_BYTES) {
        network.send(copy.client(), Channel.CLIENT, reply.createAnnouncement());
      }
      network.send(copy.client(), Channel.CLIENT, reply);
    }
  }

  /** Returns whether an earlier copy than that at {@code index} has the same client and id. */
  private boolean isRepeatedCopy(int index) {
    Copy copy = copies.get(index);
    for (int earlier = 0; earlier < index; earlier++) {
      if (copies.get(earlier).client().equals(copy.client())
          && copies.get(earlier).id().equals(copy.id())) {
        return true;
      }
    }
    return false;
  }

  static long computeDeadline(long arrivalNs, int timeoutMs) {
    return arrivalNs + Math.min(TimeUnit.MILLISECONDS.toNanos(timeoutMs), EventSpec.MAX_TIMEOUT_NS);
  }
}

package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request without an outcome yet, and the copies that were sent for it.
 *
 * <p>A copy is <em>live</em> from when it is sent until it is answered; no timeout ends that. A
 * request with an <em>external</em> id (an idempotency key or a look-up) may have copies that this
 * object did not send, so it always counts as having a live one.
 */
final class PendingRequest {
  /** How long after submission the coordinator may still commit the event. */
  static final long COORDINATOR_TIMEOUT_NS = SECONDS.toNanos(6);

  /**
   * Leaves 2 s for the coordinator's refusal to be logged and to arrive, and 2 s of the promised 10
   * for delivering the answer. New JVMs on saturated cores need more than 1 s for each.
   */
  static final long CLIENT_TIMEOUT_NS = SECONDS.toNanos(8);

  static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(500);

  private static final int MAX_COPY_COUNT = Long.SIZE;

  private final Request.Kind initialKind;

  /** Null for a look-up. */
  private final @Nullable Submission submission;

  private final long submittedNs;
  private final Consumer<Completion> callback;

  private List<PendingRequest> duplicates = List.of();
  private @Nullable RequestId id;
  private @Nullable Session session;
  private int copyCount;
  private long liveCopyMask;
  private boolean wasAdmitted;
  private long backoffNs = MIN_BACKOFF_NS;
  private long resendNs;
  private boolean hasFinalOutcome;

  private PendingRequest(
      Request.Kind initialKind,
      @Nullable RequestId id,
      @Nullable Submission submission,
      long nowNs,
      Consumer<Completion> callback) {
    this.initialKind = initialKind;
    this.id = id;
    this.submission = submission;
    this.submittedNs = nowNs;
    this.callback = callback;
  }

  static PendingRequest createEvent(
      Submission submission, long nowNs, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.ONLY_COPY, null, submission, nowNs, callback);
  }

  static PendingRequest createKeyedEvent(
      Submission submission, RequestId id, long nowNs, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.RETRY, id, submission, nowNs, callback);
  }

  static PendingRequest createLookUp(RequestId id, long nowNs, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.LOOK_UP, id, null, nowNs, callback);
  }

  /** Fixes the id just before the first copy is sent, when the shard's {@code epoch} is fresh. */
  RequestId assignId(Session currentSession, long epoch) {
    if (id == null) {
      session = currentSession;
      id = currentSession.addRequest(this, epoch);
    } else if (initialKind != Request.Kind.LOOK_UP) {
      id = new RequestId(id.shard(), id.session(), id.sequence(), epoch);
    }
    return id;
  }

  /** Returns the next copy, which is live from now on. */
  Request createCopy(long nowNs) {
    boolean mayHaveRun = wasAdmitted || liveCopyMask != 0;
    Request.Kind kind =
        initialKind == Request.Kind.ONLY_COPY && mayHaveRun ? Request.Kind.RETRY : initialKind;
    int copy = copyCount++;
    liveCopyMask |= 1L << copy;
    resendNs = nowNs + backoffNs;
    long acknowledgedBelow = session == null ? 0 : session.getAcknowledgedBelow();
    int timeoutMs =
        (int) Math.max(1, NANOSECONDS.toMillis(COORDINATOR_TIMEOUT_NS - getAgeNs(nowNs)));
    boolean isExclusive = submission != null && submission.isExclusive();
    byte[] payload = submission == null ? new byte[0] : submission.payload();
    return new Request(
        kind, Objects.requireNonNull(id), copy, acknowledgedBelow, timeoutMs, isExclusive, payload);
  }

  /** Records that {@code copy} was answered without a log entry, so that it cannot take effect. */
  void endCopy(int copy, boolean wasCopyAdmitted) {
    if (copy < copyCount) {
      liveCopyMask &= ~(1L << copy);
    }
    wasAdmitted |= wasCopyAdmitted;
  }

  boolean isLookUp() {
    return initialKind == Request.Kind.LOOK_UP;
  }

  boolean hasLiveCopy() {
    return liveCopyMask != 0 || initialKind != Request.Kind.ONLY_COPY;
  }

  boolean isLatestCopy(int copy) {
    return copy == copyCount - 1;
  }

  boolean isResendDue(long nowNs) {
    return nowNs - resendNs >= 0 && copyCount < MAX_COPY_COUNT;
  }

  /** Makes the next copy due now, because the latest one went to a node that does not lead. */
  void resetBackoff(long nowNs) {
    resendNs = nowNs;
    backoffNs = 0;
  }

  /**
   * Restarts the current backoff, because the leader is slow and is still answering earlier copies.
   */
  void postponeResend(long nowNs) {
    resendNs = nowNs + backoffNs;
  }

  boolean isMisdirected() {
    return backoffNs == 0;
  }

  void increaseBackoff() {
    backoffNs = Math.max(backoffNs * 2, MIN_BACKOFF_NS);
  }

  @Nullable ContextKey getRoutingContext() {
    return submission == null ? null : submission.routingContext();
  }

  long getSubmittedNs() {
    return submittedNs;
  }

  long getAgeNs(long nowNs) {
    return nowNs - submittedNs;
  }

  /**
   * Shares this request's outcome with {@code duplicate}, which has the same id and is not sent.
   */
  void addDuplicate(PendingRequest duplicate) {
    if (duplicates.isEmpty()) {
      duplicates = new ArrayList<>();
    }
    duplicates.add(duplicate);
  }

  /** Completes without an answer: refused if no copy can take effect, and otherwise unknown. */
  void abandon(String reason) {
    complete(
        hasLiveCopy()
            ? Completion.createUnknown(Objects.requireNonNull(id), reason)
            : Completion.createRefusal(id, reason));
  }

  void complete(Completion completion) {
    hasFinalOutcome = completion.status() != Completion.Status.UNKNOWN;
    if (session != null) {
      session.handleCompletion(this);
    }
    callback.accept(completion);
    for (PendingRequest duplicate : duplicates) {
      duplicate.complete(completion);
    }
  }

  boolean hasFinalOutcome() {
    return hasFinalOutcome;
  }
}

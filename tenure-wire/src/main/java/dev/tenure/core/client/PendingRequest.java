package dev.tenure.core.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.VersionPin;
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
 *
 * <p>The copies of a keyed call name one <em>try</em> of the key. Only a call that is still pending
 * moves to a later try, so no copy of a call that was reported as refused can run.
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

  static final int MAX_COPY_COUNT = Long.SIZE;
  private static final long MAX_RETAINED_BYTES = 8 << 20;
  private static final byte[] NO_PAYLOAD = new byte[0];

  // Only RequestQueue assigns these three.
  @Nullable RequestQueue queue;
  @Nullable PendingRequest older;
  @Nullable PendingRequest younger;

  /** The sequence number of its latest copy in the {@link RequestWindow}. */
  long sendSequence;

  private Request.Kind initialKind;

  /** Null for a look-up and for a shed request. */
  private @Nullable Submission submission;

  private final long submittedNs;
  private final Consumer<Completion> callback;
  private final PendingTotals totals;
  private final int payloadSize;

  private @Nullable List<PendingRequest> duplicates;
  private @Nullable RequestId id;
  private @Nullable Session session;
  private @Nullable UnresolvedKeys unresolvedKeys;

  /** Set together with {@link #unresolvedKeys}. */
  private @Nullable Scheduler clock;

  /** The result of a copy that wrote nothing. It is valid once no other copy can commit. */
  private @Nullable Completion retainedResult;

  /** A logged outcome, which is reported unless a large result arrives in time. */
  private @Nullable Completion deferredOutcome;

  private int copyCount;

  /** Added to its copies' numbers, so that they differ from those of earlier calls with its key. */
  private int copyOffset;

  private int tryIndex;

  /** How many of its copies named an earlier try than {@link #tryIndex}. */
  private int supersededCopyCount;

  private long liveCopyMask;
  private boolean wasAdmitted;
  private long backoffNs = MIN_BACKOFF_NS;
  private long resendNs;
  private boolean isCompleted;

  private PendingRequest(
      Request.Kind initialKind,
      @Nullable RequestId id,
      @Nullable Submission submission,
      long nowNs,
      PendingTotals totals,
      Consumer<Completion> callback) {
    this.initialKind = initialKind;
    this.id = id;
    this.submission = submission;
    this.submittedNs = nowNs;
    this.callback = callback;
    this.totals = totals;
    this.payloadSize = submission == null ? 0 : submission.payload().length;
    totals.requestCount++;
    totals.byteCount += payloadSize;
  }

  static PendingRequest createEvent(
      Submission submission, long nowNs, PendingTotals totals, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.ONLY_COPY, null, submission, nowNs, totals, callback);
  }

  static PendingRequest createKeyedEvent(
      Submission submission,
      RequestId id,
      long nowNs,
      PendingTotals totals,
      Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.RETRY, id, submission, nowNs, totals, callback);
  }

  /** Creates a keyed request without its payload, which only gets a stored outcome or a refusal. */
  static PendingRequest createShedEvent(
      RequestId id, long nowNs, PendingTotals totals, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.SHED, id, null, nowNs, totals, callback);
  }

  static PendingRequest createLookUp(
      RequestId id, long nowNs, PendingTotals totals, Consumer<Completion> callback) {
    return new PendingRequest(Request.Kind.LOOK_UP, id, null, nowNs, totals, callback);
  }

  /** Replaces the epoch in the external id of a request that has no copy yet. */
  void setEpoch(long epoch) {
    id = Objects.requireNonNull(id).withEpoch(epoch);
  }

  /** Call this before the first copy of a request with an external id. */
  void setCopyOffset(int offset) {
    copyOffset = offset;
  }

  /** Returns whether {@code copy} is one that this request has sent for its current try. */
  boolean isCurrentCopy(int copy) {
    return copy - copyOffset >= supersededCopyCount && copy - copyOffset < copyCount;
  }

  /** Makes later copies name the try {@code index}, and returns whether one may still be sent. */
  boolean startTry(int index) {
    tryIndex = index;
    supersededCopyCount = copyCount;
    return copyCount < MAX_COPY_COUNT;
  }

  /** Makes this keyed call one of the retries that {@code keys} tracks. */
  PendingRequest trackKey(UnresolvedKeys keys, Scheduler scheduler) {
    clock = scheduler;
    unresolvedKeys = keys;
    return this;
  }

  /** Returns the epoch of an earlier call with this one's key that may have committed, or null. */
  @Nullable Long findFirstEpoch() {
    return unresolvedKeys == null
        ? null
        : unresolvedKeys.findFirstEpoch(Objects.requireNonNull(id), submittedNs);
  }

  /** Fixes the id just before the first copy is sent, when the shard's {@code epoch} is fresh. */
  RequestId assignId(Session currentSession, long epoch) {
    if (id == null) {
      session = currentSession;
      id = currentSession.addRequest(this, epoch);
    } else if (!isLookUp()) {
      // With the current epoch, the shard would run the event if the outcome has expired.
      Long firstEpoch = findFirstEpoch();
      boolean mayHaveExpired = firstEpoch != null && epoch - firstEpoch > RequestId.PROMISED_EPOCHS;
      id = id.withEpoch(mayHaveExpired ? Objects.requireNonNull(firstEpoch) : epoch);
    }
    return id;
  }

  /** Returns the next copy, which is live from now on if it can run the event. */
  Request createCopy(long nowNs) {
    Request.Kind kind = selectKind(nowNs);
    int copy = copyCount++;
    byte[] payload = NO_PAYLOAD;
    if (kind != Request.Kind.TIMED_OUT) {
      liveCopyMask |= 1L << copy;
      payload = submission == null ? payload : submission.payload();
    }
    resendNs = nowNs + backoffNs;
    long acknowledgedBelow = session == null ? tryIndex : session.getAcknowledgedBelow();
    int timeoutMs =
        (int) Math.max(1, NANOSECONDS.toMillis(COORDINATOR_TIMEOUT_NS - getAgeNs(nowNs)));
    boolean isExclusive = submission != null && submission.isExclusive();
    return new Request(
        kind,
        Objects.requireNonNull(id),
        copyOffset + copy,
        acknowledgedBelow,
        timeoutMs,
        isExclusive,
        payload);
  }

  private Request.Kind selectKind(long nowNs) {
    if (hasExternalId()) {
      return initialKind;
    }
    if (liveCopyMask != 0) {
      return isPastDeadline(nowNs) ? Request.Kind.TIMED_OUT : Request.Kind.RETRY;
    }
    return wasAdmitted ? Request.Kind.RETRY : Request.Kind.ONLY_COPY;
  }

  private boolean isPastDeadline(long nowNs) {
    return getAgeNs(nowNs) >= COORDINATOR_TIMEOUT_NS;
  }

  /** Records that {@code copy} was answered without a log entry, so that it cannot take effect. */
  void endCopy(int copy, boolean wasCopyAdmitted) {
    if (copy < copyCount && !hasExternalId()) {
      liveCopyMask &= ~(1L << copy);
    }
    wasAdmitted |= wasCopyAdmitted;
  }

  /** Keeps the first unlogged {@code result}, unless the client retains too many bytes. */
  void retainResult(Completion result) {
    if (retainedResult == null
        && !hasExternalId()
        && totals.retainedByteCount + result.body().length <= MAX_RETAINED_BYTES) {
      retainedResult = result;
      totals.retainedByteCount += result.body().length;
    }
  }

  @Nullable Completion getRetainedResult() {
    return retainedResult;
  }

  /** Defers the logged {@code refusal} of {@code copy} if an earlier copy is unanswered. */
  boolean tryDeferRefusal(int copy, Completion refusal) {
    if (hasExternalId() || Long.numberOfTrailingZeros(liveCopyMask) >= copy) {
      return false;
    }
    deferredOutcome = refusal;
    return true;
  }

  /** Records a logged {@code commit} whose result is still arriving. */
  void deferCommit(Completion commit) {
    deferredOutcome = commit;
  }

  boolean hasDeferredOutcome() {
    return deferredOutcome != null;
  }

  /** Drops the payload of an unsent request with an external id, so that its shard refuses it. */
  void shedPayload() {
    if (initialKind == Request.Kind.RETRY) {
      initialKind = Request.Kind.SHED;
      submission = null;
    }
  }

  boolean hasExternalId() {
    return initialKind != Request.Kind.ONLY_COPY;
  }

  boolean followsOverload() {
    return submission != null && submission.followsOverload();
  }

  /** Returns whether the client may refuse this request as overloaded while it is unsent. */
  boolean isRefusable() {
    return !hasExternalId() || followsOverload();
  }

  /** Returns whether it asks its shard to run an event of the application. */
  boolean isEvent() {
    return submission != null && !isVersionQuery();
  }

  boolean isLookUp() {
    return initialKind == Request.Kind.LOOK_UP;
  }

  /** Returns whether its caller has stopped waiting, so that it must not start any more. */
  boolean isPastClientTimeout(long nowNs) {
    return getAgeNs(nowNs) >= CLIENT_TIMEOUT_NS;
  }

  /** Returns whether its payload is pinned to another application than {@code current}. */
  boolean hasStalePin(VersionPin current) {
    VersionPin pin = submission == null ? null : VersionPin.findInPayload(submission.payload());
    return pin != null && !pin.equals(current);
  }

  boolean hasSeveralCopies() {
    return copyCount - supersededCopyCount > 1;
  }

  boolean isVersionQuery() {
    return submission != null && VersionPin.isQuery(submission.payload());
  }

  boolean hasLiveCopy() {
    return liveCopyMask != 0 || hasExternalId();
  }

  boolean isLatestCopy(int copy) {
    return copy - copyOffset == copyCount - 1;
  }

  /**
   * A copy after the coordinator's timeout serves only to settle a live one. Without one, it could
   * turn the request's certain refusal into an unknown outcome.
   */
  boolean isResendDue(long extraDelayNs, long nowNs) {
    return nowNs - resendNs >= (isMisdirected() ? 0 : extraDelayNs)
        && copyCount > 0
        && copyCount < MAX_COPY_COUNT
        && (hasLiveCopy() || !isPastDeadline(nowNs));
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

  void postponeResendUntil(long minResendNs) {
    resendNs = Math.max(resendNs, minResendNs);
  }

  boolean isMisdirected() {
    return backoffNs == 0;
  }

  void increaseBackoff() {
    backoffNs = Math.max(backoffNs * 2, MIN_BACKOFF_NS);
  }

  /** Returns whether any shard may take this request, which has no id or chosen shard. */
  boolean isRoutable() {
    return id == null && submission != null && submission.shard() == null;
  }

  @Nullable ContextKey getRoutingContext() {
    return submission == null ? null : submission.routingContext();
  }

  @Nullable RequestId getId() {
    return id;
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
    if (duplicates == null) {
      duplicates = new ArrayList<>();
    }
    duplicates.add(duplicate);
  }

  /** Detaches and returns the duplicates that have not completed. */
  List<PendingRequest> removeDuplicates() {
    List<PendingRequest> removed = duplicates == null ? List.of() : duplicates;
    duplicates = null;
    return removed.stream().filter(duplicate -> !duplicate.isCompleted).toList();
  }

  /** Completes without an answer: refused if no copy can take effect, and otherwise unknown. */
  void abandon(Refusal refusal) {
    if (deferredOutcome != null) {
      complete(deferredOutcome);
    } else if (hasLiveCopy()) {
      complete(Completion.createUnknown(Objects.requireNonNull(id), refusal.reason()));
    } else {
      complete(Completion.createRefusal(id, refusal));
    }
  }

  void complete(Completion completion) {
    if (isCompleted) {
      return; // A duplicate that timed out before its original.
    }
    isCompleted = true;
    if (queue != null) {
      queue.removeRequest(this);
    }
    totals.requestCount--;
    totals.byteCount -= payloadSize;
    if (retainedResult != null) {
      totals.retainedByteCount -= retainedResult.body().length;
    }
    if (session != null) {
      session.handleCompletion(
          Objects.requireNonNull(id).sequence(), completion.status() != Completion.Status.UNKNOWN);
    }
    boolean isUnresolved =
        completion.status() == Completion.Status.UNKNOWN
            || completion.status() == Completion.Status.EXPIRED;
    if (unresolvedKeys != null && isUnresolved) {
      unresolvedKeys.addCall(
          Objects.requireNonNull(id),
          submittedNs,
          Objects.requireNonNull(clock).getNowNs(),
          copyCount > 0);
    } else if (unresolvedKeys != null && completion.isStored()) {
      unresolvedKeys.removeKey(Objects.requireNonNull(id));
    }
    callback.accept(completion);
    if (duplicates != null) {
      for (PendingRequest duplicate : duplicates) {
        duplicate.complete(completion);
      }
    }
  }
}

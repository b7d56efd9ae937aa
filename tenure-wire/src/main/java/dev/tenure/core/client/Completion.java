package dev.tenure.core.client;

import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.RequestId;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The encoded outcome of a request, as the client reports it to its caller.
 *
 * @param id null if the client refused the request before it sent a copy, and with a key mismatch
 * @param shardCount how many shards the event touched, or 0 if that is not known
 * @param body the encoded result or exception, or the encoded {@link Refusal}, or a reason in UTF-8
 * @param isStored whether the shard has stored this outcome. If not, an answered event wrote
 *     nothing
 */
public record Completion(
    Status status, @Nullable RequestId id, int shardCount, byte[] body, boolean isStored) {
  /** What a read reports if {@link #isResultMissing}. */
  public static final Refusal LATE_RESULT_REFUSAL =
      RefusalCause.DEADLINE.createRefusal("deadline exceeded: the result did not arrive in time");

  public Completion(Status status, @Nullable RequestId id, int shardCount, byte[] body) {
    this(status, id, shardCount, body, false);
  }

  /** What became of a request. */
  public enum Status {
    /** The event took effect exactly once. */
    COMMITTED,
    /** The application threw an exception, and the event changed nothing. */
    REJECTED,
    /** The event has not taken effect and never will. */
    REFUSED,
    /** The event may have taken effect, or may still. A look-up of its id resolves this. */
    UNKNOWN,
    /** The event may have taken effect, and its outcome is past its retention. */
    EXPIRED,
    /** Nothing ran, because the idempotency key was first used with another call. */
    KEY_MISMATCH
  }

  public static Completion createRefusal(@Nullable RequestId id, Refusal refusal) {
    return new Completion(Status.REFUSED, id, 0, refusal.encode());
  }

  public static Completion createUnknown(RequestId id, String reason) {
    return new Completion(Status.UNKNOWN, id, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  static Completion createExpiry(RequestId id) {
    String reason =
        id.epoch() == RequestId.UNSTORED_EPOCH
            ? "expired: the request changed nothing, and its outcome was delivered and not stored"
            : "expired: shard " + id.shard() + " does not keep outcomes as old as this request";
    return new Completion(Status.EXPIRED, id, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  static Completion createKeyMismatch() {
    String reason =
        "idempotency key mismatch: the key was first used with another context, method or arguments, so this call did not run";
    return new Completion(Status.KEY_MISMATCH, null, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Returns the id to show to a caller. A look-up of {@link #id} would call a result refused that
   * the shard has not stored, so the look-up of this one is expired.
   */
  public @Nullable RequestId findLookUpId() {
    boolean hasValue = status == Status.COMMITTED || status == Status.REJECTED;
    return id != null && hasValue && !isStored ? id.withEpoch(RequestId.UNSTORED_EPOCH) : id;
  }

  /**
   * Returns whether this commit lacks its result, which was too late. Only the result of a version
   * query is empty otherwise.
   */
  public boolean isResultMissing() {
    return status == Status.COMMITTED && body.length == 0;
  }

  /** Returns the reason of an outcome that is neither committed nor rejected. */
  public String getReason() {
    return getRefusal().reason();
  }

  /** Returns why the request was refused. Any other outcome without a value has only a reason. */
  public Refusal getRefusal() {
    return Refusal.decode(body);
  }
}

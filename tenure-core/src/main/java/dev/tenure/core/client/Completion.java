package dev.tenure.core.client;

import dev.tenure.core.request.RequestId;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The encoded outcome of a request, as the client reports it to its caller.
 *
 * @param id null only if the client refused the request before it sent a copy
 * @param shardCount how many shards the event touched, or 0 if that is not known
 * @param body the encoded result or exception, or a reason in UTF-8
 */
public record Completion(Status status, @Nullable RequestId id, int shardCount, byte[] body) {
  /** The four outcomes. */
  public enum Status {
    /** The event took effect exactly once. */
    COMMITTED,
    /** The application threw an exception, and the event changed nothing. */
    REJECTED,
    /** The event has not taken effect and never will. */
    REFUSED,
    /** The event may have taken effect, or may still. A look-up of its id resolves this. */
    UNKNOWN
  }

  public static Completion createRefusal(@Nullable RequestId id, String reason) {
    return new Completion(Status.REFUSED, id, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  static Completion createUnknown(RequestId id, String reason) {
    return new Completion(Status.UNKNOWN, id, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the reason of a refused or unknown outcome. */
  public String getReason() {
    return new String(body, StandardCharsets.UTF_8);
  }
}

package dev.tenure.core.event;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardLinks;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/**
 * How an event ended, as it is stored and handed back.
 *
 * @param status committed, rejected or refused, if it is stored
 * @param body the encoded result or exception, or the reason for a refusal in UTF-8
 * @param fingerprint that of the call, if it has an idempotency key. It is stored last, if at all
 */
public record EventOutcome(Reply.Status status, int shardCount, byte[] body, long fingerprint) {
  public static final String OUTCOMES_FULL_REASON =
      "storage full: the shard has no room for this outcome until older ones expire";

  static final String INTERNAL_ERROR_PREFIX = "internal error: ";

  public static final String OVERRUN_REASON = "the event's code ran until its deadline";

  static final String STALE_OVERRUN_REASON =
      "deadline exceeded: " + OVERRUN_REASON + " on stale state";

  static final String UNVALIDATED_OVERRUN_REASON =
      "deadline exceeded: " + OVERRUN_REASON + ", and a shard did not validate its reads";

  static final String STARVATION_REASON =
      "deadline exceeded: other events keep writing what the event reads";

  public EventOutcome(Reply.Status status, int shardCount, byte[] body) {
    this(status, shardCount, body, RequestId.NO_FINGERPRINT);
  }

  public static EventOutcome createRefusal(String reason) {
    return new EventOutcome(Reply.Status.REFUSED, 0, reason.getBytes(StandardCharsets.UTF_8));
  }

  public static EventOutcome ofStatus(Reply.Status status) {
    return new EventOutcome(status, 0, new byte[0]);
  }

  public static EventOutcome readFrom(ByteReader reader) {
    return new EventOutcome(
        reader.readEnum(Reply.Status.values()),
        reader.readVarInt(),
        reader.readBytes(),
        reader.hasRemaining() ? reader.readLong() : RequestId.NO_FINGERPRINT);
  }

  /**
   * Returns whether this refusal is for the size of the event's plan, or a defect of the runtime.
   */
  public boolean isPermanentRefusal() {
    String reason = new String(body, StandardCharsets.UTF_8);
    return isTooLarge(reason) || reason.startsWith(INTERNAL_ERROR_PREFIX);
  }

  /** Returns whether the event was refused because a shard is unreachable. */
  public boolean isUnreachableShardRefusal() {
    return status == Reply.Status.REFUSED
        && new String(body, StandardCharsets.UTF_8).endsWith(ShardLinks.UNREACHABLE_SUFFIX);
  }

  /** Returns whether a follow-up reached its time limit in a run whose reads were not valid. */
  public boolean isStaleOverrunRefusal() {
    return new String(body, StandardCharsets.UTF_8).equals(STALE_OVERRUN_REASON);
  }

  /** Returns whether a follow-up's long try has ended because each of its plans was stale. */
  public boolean isStarvationRefusal() {
    return new String(body, StandardCharsets.UTF_8).equals(STARVATION_REASON);
  }

  static boolean isTooLarge(String reason) {
    return reason.startsWith("too large");
  }

  /**
   * Returns whether {@code reason} depends on the size of a plan, and a prompt retry gets it too.
   */
  static boolean isSizeRefusal(String reason) {
    return isTooLarge(reason) || reason.startsWith("storage full");
  }

  public EventOutcome withFingerprint(long newFingerprint) {
    return new EventOutcome(status, shardCount, body, newFingerprint);
  }

  public byte[] encode() {
    int length =
        1
            + ByteWriter.measureVarLong(shardCount)
            + ByteWriter.measureVarLong(body.length)
            + body.length
            + (fingerprint == RequestId.NO_FINGERPRINT ? 0 : Long.BYTES);
    ByteWriter writer =
        new ByteWriter(length).writeEnum(status).writeVarInt(shardCount).writeBytes(body);
    if (fingerprint != RequestId.NO_FINGERPRINT) {
      writer.writeLong(fingerprint);
    }
    return writer.getBuffer();
  }

  /**
   * Returns whether the event was refused for the state of the cluster, and not for a limit on
   * events.
   */
  boolean isTransientRefusal() {
    String reason = status == Reply.Status.REFUSED ? new String(body, StandardCharsets.UTF_8) : "";
    return Stream.of("no majority", "overloaded", "deadline exceeded", "storage full")
        .anyMatch(reason::startsWith);
  }
}

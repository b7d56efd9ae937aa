package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.schema.TargetClassMark;

/**
 * The only message from a client to a node on the client channel.
 *
 * @param copy numbers the messages sent for this request; the reply repeats it
 * @param acknowledgedBelow the client has the final outcome of every request of this session to
 *     this shard with a lower sequence number, and will not ask about them again. With an
 *     idempotency key, the index of the try that this copy may run, since all earlier ones are
 *     refused
 * @param timeoutMs how long the coordinator may try before it refuses the event
 * @param isExclusive whether to use exclusive admission from the start
 */
public record Request(
    Kind kind,
    RequestId id,
    int copy,
    long acknowledgedBelow,
    int timeoutMs,
    boolean isExclusive,
    byte[] payload)
    implements Message {
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;

  /** The most contexts in the payload of a {@link Kind#LOCATE}. */
  public static final int MAX_LOCATED_CONTEXTS = 256;

  private static final Kind[] KINDS = Kind.values();

  /** What the client asks for. */
  public enum Kind {
    /** Run the event. No other copy can be alive: each earlier one was answered with NOT_LEADER. */
    ONLY_COPY,
    /**
     * Run the event unless it has an outcome, and log the outcome. Idempotency keys always use
     * this.
     */
    RETRY,
    /** Return the outcome; if there is none and the event is not running, log a refusal. */
    LOOK_UP,
    /** Answer with READY or NOT_LEADER, which tells the client the epoch. Admits nothing. */
    PROBE,
    /**
     * Like {@link #LOOK_UP}, for a keyed request that its client has no room to hold. Only the
     * shard can refuse it, since an earlier call with the key may have committed.
     */
    SHED,
    /** Like {@link #LOOK_UP}, for a request whose deadline has passed while a copy is live. */
    TIMED_OUT,
    /**
     * Answer with a READY that lists those contexts of the payload that live on the shard. Admits
     * nothing.
     */
    LOCATE,
    /** Answer the {@code TopicRequest} in the payload with a READY. Admits nothing. */
    TOPIC,
    /** Likewise for a {@code WatchRequest}. */
    WATCH
  }

  public static Request readFrom(ByteReader reader) {
    Request request =
        new Request(
            reader.readEnum(KINDS),
            RequestId.readFrom(reader),
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readBoolean(),
            reader.readBytes());
    return reader.hasRemaining() ? request.withTargetClass(reader.readInt()) : request;
  }

  /** Returns this request with the {@link TargetClassMark} of {@code classId}, or with none. */
  public Request withTargetClass(int classId) {
    return withPayload(TargetClassMark.replaceMark(payload, classId));
  }

  public Request withPayload(byte[] newPayload) {
    return new Request(kind, id, copy, acknowledgedBelow, timeoutMs, isExclusive, newPayload);
  }

  public Request withEpoch(long epoch) {
    return withId(id.withEpoch(epoch));
  }

  public Request withId(RequestId newId) {
    return new Request(kind, newId, copy, acknowledgedBelow, timeoutMs, isExclusive, payload);
  }

  /** A {@link TargetClassMark} is sent last, where a node before version 9 ignores it. */
  @Override
  public void writeTo(ByteWriter writer) {
    boolean isEvent = kind == Kind.ONLY_COPY || kind == Kind.RETRY;
    int classId = isEvent ? TargetClassMark.readClassId(payload) : TargetClassMark.NO_CLASS;
    id.writeTo(writer.writeEnum(kind));
    writer
        .writeVarInt(copy)
        .writeVarLong(acknowledgedBelow)
        .writeVarInt(timeoutMs)
        .writeBoolean(isExclusive)
        .writeBytes(
            isEvent ? TargetClassMark.replaceMark(payload, TargetClassMark.NO_CLASS) : payload);
    if (classId != TargetClassMark.NO_CLASS) {
      writer.writeInt(classId);
    }
  }
}

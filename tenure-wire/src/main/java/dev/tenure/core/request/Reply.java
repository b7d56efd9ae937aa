package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;

/**
 * The only message from a node to a client on the client channel.
 *
 * @param copy the copy of the request that this answers
 * @param isLogged whether the outcome is durable. One that is not is final only if the client has
 *     no other copy that may be alive; otherwise the client ignores it and waits for its retry's
 *     answer
 * @param isDiscarded whether the log has a refusal in place of this large result, which wrote
 *     nothing
 * @param isSaturated whether the leader's loop has lately been behind with its timers, or with
 *     READY whether requests queue
 * @param epoch the shard's current outcome epoch; a lower bound with NOT_LEADER
 * @param shardCount how many shards the event touched; 0 if the outcome was read from the log
 * @param homeShard where the routing context lives if that is not {@code id.shard()}, else -1
 * @param body the encoded result or exception, or the encoded {@code Refusal}
 */
public record Reply(
    Status status,
    RequestId id,
    int copy,
    boolean isLogged,
    boolean isDiscarded,
    boolean isSaturated,
    long epoch,
    int shardCount,
    int homeShard,
    byte[] body)
    implements Message {

  /** A larger result arrives in fragments, and may take longer than its caller waits. */
  public static final int MAX_UNANNOUNCED_BYTES = 64 << 10;

  private static final Status[] STATUSES = Status.values();

  /** What became of the request. Stored outcomes depend on the order of the constants. */
  public enum Status {
    COMMITTED,
    REJECTED,
    REFUSED,
    /** This copy was not admitted and never will be. Other copies are not affected. */
    NOT_LEADER,
    /** The request is older than the outcomes that the shard keeps, so its outcome is unknown. */
    EXPIRED,
    /** The answer to a probe: this node leads the shard. */
    READY,
    /** The idempotency key belongs to another call, so this one did not run. */
    KEY_MISMATCH,
    /** The answer to a keyed version query whose key has no outcome. Nothing was stored. */
    NO_OUTCOME,
    /** The event committed, and its large result follows in another reply. */
    RESULT_FOLLOWS,
    /**
     * The try of the idempotency key that this copy names was refused earlier. The body has the
     * index of the first try without an outcome, as a variable-length integer.
     */
    NEXT_TRY
  }

  public Reply(
      Status status,
      RequestId id,
      int copy,
      boolean isLogged,
      long epoch,
      int shardCount,
      int homeShard,
      byte[] body) {
    this(status, id, copy, isLogged, false, false, epoch, shardCount, homeShard, body);
  }

  /** Returns the {@link Status#RESULT_FOLLOWS} that precedes this reply. */
  public Reply createAnnouncement() {
    return new Reply(
        Status.RESULT_FOLLOWS,
        id,
        copy,
        isLogged,
        isDiscarded,
        isSaturated,
        epoch,
        shardCount,
        homeShard,
        new byte[0]);
  }

  public static Reply readFrom(ByteReader reader) {
    return new Reply(
        reader.readEnum(STATUSES),
        RequestId.readFrom(reader),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt() - 1,
        reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    id.writeTo(writer.writeEnum(status));
    writer
        .writeVarInt(copy)
        .writeBoolean(isLogged)
        .writeBoolean(isDiscarded)
        .writeBoolean(isSaturated)
        .writeVarLong(epoch)
        .writeVarInt(shardCount)
        .writeVarInt(homeShard + 1)
        .writeBytes(body);
  }
}

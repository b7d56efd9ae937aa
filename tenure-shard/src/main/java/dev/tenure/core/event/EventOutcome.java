package dev.tenure.core.event;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.KeyFingerprints;
import org.jspecify.annotations.Nullable;

/**
 * How an event ended, as it is stored and handed back.
 *
 * @param status committed, rejected or refused, if it is stored
 * @param body the encoded result or exception, or the encoded {@link Refusal}
 * @param fingerprint that of the call, if it has an idempotency key.
 * @param requiredRoles those that a client needs to learn it. They and the aliases of {@code
 *     fingerprint} are stored last, if at all
 */
public record EventOutcome(
    Reply.Status status,
    int shardCount,
    byte[] body,
    KeyFingerprints fingerprint,
    RequiredRoles requiredRoles) {
  public EventOutcome(Reply.Status status, int shardCount, byte[] body) {
    this(status, shardCount, body, RequestId.NO_FINGERPRINT, RequiredRoles.NONE);
  }

  public static EventOutcome createRefusal(Refusal refusal) {
    return new EventOutcome(Reply.Status.REFUSED, 0, refusal.encode());
  }

  public static EventOutcome ofStatus(Reply.Status status) {
    return new EventOutcome(status, 0, new byte[0]);
  }

  public static EventOutcome readFrom(ByteReader reader) {
    EventOutcome outcome =
        new EventOutcome(
            reader.readEnum(Reply.Status.values()),
            reader.readVarInt(),
            reader.readBytes(),
            KeyFingerprints.readFrom(reader),
            RequiredRoles.readRemaining(reader));
    return reader.hasRemaining()
        ? outcome.withFingerprint(
            outcome.fingerprint.withAliasHashes(reader.readList(ByteReader::readLong)))
        : outcome;
  }

  /** Returns why the event was refused, or null if it was not. */
  public @Nullable Refusal findRefusal() {
    return status == Reply.Status.REFUSED ? Refusal.decode(body) : null;
  }

  public boolean isForbidden() {
    Refusal refusal = findRefusal();
    return refusal != null && refusal.cause() == RefusalCause.FORBIDDEN;
  }

  public EventOutcome withFingerprint(KeyFingerprints newFingerprint) {
    return new EventOutcome(status, shardCount, body, newFingerprint, requiredRoles);
  }

  public byte[] encode() {
    int length =
        1
            + ByteWriter.measureVarLong(shardCount)
            + ByteWriter.measureVarLong(body.length)
            + body.length
            + (fingerprint.isAbsent() ? 0 : KeyFingerprints.BYTES);
    ByteWriter writer =
        new ByteWriter(length).writeEnum(status).writeVarInt(shardCount).writeBytes(body);
    if (!fingerprint.isAbsent() || !requiredRoles.isEmpty()) {
      fingerprint.writeTo(writer);
    }
    requiredRoles.appendTo(writer);
    if (!fingerprint.aliasHashes().isEmpty()) {
      if (requiredRoles.isEmpty()) {
        writer.writeVarInt(0); // The number of role lists.
      }
      writer.writeList(fingerprint.aliasHashes(), (hash, output) -> output.writeLong(hash));
    }
    return writer.getSize() == length ? writer.getBuffer() : writer.toByteArray();
  }
}

package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Message;
import dev.tenure.core.schema.KeyFingerprints;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/**
 * The identity of a request, which takes effect at most once.
 *
 * @param shard where the outcome is stored and every copy is sent: the presumed home of the routing
 *     context or, for a caller's idempotency key, a hash of the key
 * @param session random for a client, or a hash of the idempotency key
 * @param sequence increases within a session; 0 for an idempotency key
 * @param epoch the shard's outcome epoch, as the client learned it at most {@link
 *     #MAX_EPOCH_AGE_NS} before it first sent the request. It dates the request for expiry, and
 *     does not identify it. A keyed call that was not sent has a {@link SubmissionTime} here
 * @param fingerprint for an idempotency key, the hashes of the call that the key is used with; else
 *     {@link #NO_FINGERPRINT}
 */
public record RequestId(
    int shard, UUID session, long sequence, long epoch, KeyFingerprints fingerprint)
    implements Message {
  /** Matches every call. Ids and outcomes of format 1 have no other fingerprint. */
  public static final KeyFingerprints NO_FINGERPRINT = KeyFingerprints.NONE;

  public static final long MAX_EPOCH_AGE_NS = 60_000_000_000L;

  /** No outcome epoch is shorter than this. */
  public static final long MIN_EPOCH_NS = 60_000_000_000L;

  /** For how many epochs an idempotency key is promised to repeat its outcome. */
  public static final int PROMISED_EPOCHS = 5;

  /** The epoch in the id of a request whose outcome was delivered and not stored. */
  public static final long UNSTORED_EPOCH = -1;

  public RequestId(int shard, UUID session, long sequence, long epoch) {
    this(shard, session, sequence, epoch, NO_FINGERPRINT);
  }

  /** Returns the id of messages about {@code shard} that concern no request, such as probes. */
  public static RequestId createAnonymous(int shard) {
    return new RequestId(shard, new UUID(0, 0), 0, 0);
  }

  public static RequestId readFrom(ByteReader reader) {
    int shard = reader.readVarInt();
    UUID session = new UUID(reader.readLong(), reader.readLong());
    long sequence = reader.readVarLong();
    long epoch = reader.readVarLong();
    KeyFingerprints fingerprint = sequence == 0 ? KeyFingerprints.readFrom(reader) : NO_FINGERPRINT;
    return new RequestId(shard, session, sequence, epoch, fingerprint);
  }

  /** Returns whether this id derives from an idempotency key, so that many calls may share it. */
  public boolean isKeyed() {
    return sequence == 0;
  }

  /** Returns whether an outcome with {@code outcomeFingerprint} belongs to this id's call. */
  public boolean matchesFingerprint(KeyFingerprints outcomeFingerprint) {
    return fingerprint.matchesCall(outcomeFingerprint);
  }

  /** Returns whether this id's caller expects the type of result that such an outcome has. */
  public boolean matchesResultType(KeyFingerprints outcomeFingerprint) {
    return fingerprint.matchesResultType(outcomeFingerprint);
  }

  public RequestId withEpoch(long newEpoch) {
    return new RequestId(shard, session, sequence, newEpoch, fingerprint);
  }

  public RequestId withAliasHashes(List<Long> hashes) {
    return new RequestId(shard, session, sequence, epoch, fingerprint.withAliasHashes(hashes));
  }

  /** Parses the result of {@link #toString}. */
  public static RequestId parse(String text) {
    try {
      ByteReader reader = new ByteReader(HexFormat.of().parseHex(text));
      RequestId id = readFrom(reader);
      if (reader.hasRemaining()) {
        throw new MalformedDataException(reader.getRemaining() + " bytes follow the id");
      }
      return id;
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException("'" + text + "' is not a request id", e);
    }
  }

  /** Returns the start of {@link #toString} that identifies the request, as logs show it. */
  public String formatPrefix() {
    return HexFormat.of().formatHex(writePrefix(new ByteWriter()).toByteArray());
  }

  private ByteWriter writePrefix(ByteWriter writer) {
    return writer
        .writeVarInt(shard)
        .writeLong(session.getMostSignificantBits())
        .writeLong(session.getLeastSignificantBits())
        .writeVarLong(sequence);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writePrefix(writer).writeVarLong(epoch);
    if (isKeyed()) {
      fingerprint.writeTo(writer);
    }
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encode());
  }
}

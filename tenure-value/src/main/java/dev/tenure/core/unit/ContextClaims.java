package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's claims on one context at one shard, as a slice of a plan's bytes that a {@link
 * ClaimCursor} reads.
 *
 * <p>The claims are in ascending key order, with at most one claim per unit, apart from ranges,
 * which may overlap anything. Except in a system context, the first is on the header, with an exact
 * or absent guard.
 */
public final class ContextClaims extends ClaimSummary {
  /** Equals the write sequence of no store. */
  public static final long NO_SEQUENCE = -1;

  private final int shard;
  private final ContextKey context;
  private final long level;
  private final byte[] data;
  private final int start;
  private int end;
  private long validSequence = NO_SEQUENCE;
  private boolean skipsCacheUpdate;

  /** The guards that refer to the large values that were digested in this process. */
  private @Nullable List<Guard.Digest> largeDigests;

  /**
   * Refers to the encoded claims from {@code start} to {@code end}, which must not change.
   *
   * @param level the level in the resident header that the run saw at {@code shard}, else 0
   */
  public ContextClaims(
      int shard,
      ContextKey context,
      long level,
      byte[] data,
      int start,
      int end,
      ClaimCursor cursor) {
    this(shard, context, level, data, start);
    this.end = end;
    for (cursor.moveTo(data, start, end); cursor.advance(); ) {
      addClaim(cursor, start);
    }
  }

  /** Encodes {@code claims}, which must not change. */
  public ContextClaims(int shard, ContextKey context, long level, List<Claim> claims) {
    this(shard, context, level, encodeClaims(claims));
    for (Claim claim : claims) {
      if (claim.guard() instanceof Guard.Digest digest && digest.source() != null) {
        addLargeDigest(digest);
      }
    }
  }

  private ContextClaims(int shard, ContextKey context, long level, ByteWriter encoded) {
    this(shard, context, level, encoded.getBuffer(), 0, encoded.getSize(), new ClaimCursor());
  }

  private ContextClaims(int shard, ContextKey context, long level, byte[] data, int start) {
    this.shard = shard;
    this.context = context;
    this.level = level;
    this.data = data;
    this.start = start;
  }

  private static ByteWriter encodeClaims(List<Claim> claims) {
    ByteWriter writer = new ByteWriter();
    for (Claim claim : claims) {
      ClaimCodec.writeClaim(writer, claim);
    }
    return writer;
  }

  /** Reads what {@link #writeTo} wrote. The result refers to the reader's buffer. */
  public static ContextClaims readFrom(ByteReader reader, int shard, ClaimCursor cursor) {
    ContextKey context = ContextKey.readFrom(reader);
    long level = reader.readVarLong();
    int claimCount = reader.readCount();
    int start = reader.getPosition();
    cursor.moveTo(reader.getBuffer(), start, start + reader.getRemaining());
    ContextClaims claims = new ContextClaims(shard, context, level, reader.getBuffer(), start);
    for (int index = 0; index < claimCount; index++) {
      cursor.advanceChecked();
      claims.addClaim(cursor, start);
    }
    claims.end = cursor.getClaimEnd();
    reader.skipBytes(claims.end - start);
    return claims;
  }

  /** Returns the same claims at {@code otherShard}. */
  public ContextClaims withShard(int otherShard) {
    ContextClaims claims = new ContextClaims(otherShard, context, level, data, start);
    claims.end = end;
    claims.copySummary(this);
    return claims;
  }

  /**
   * Records that every guard holds while the store of {@link #shard} has {@code writeSequence}. It
   * is neither sent nor logged.
   */
  public void markValidAt(long writeSequence) {
    validSequence = writeSequence;
  }

  public boolean isValidAt(long writeSequence) {
    return validSequence == writeSequence;
  }

  public void skipCacheUpdate() {
    skipsCacheUpdate = true;
  }

  /**
   * Returns whether the effects are worth applying to the coordinator's cached copy. Entries that
   * it lacks are not, nor are additions that the guards of later runs will tolerate.
   */
  public boolean affectsCache() {
    return hasEffect() && !skipsCacheUpdate;
  }

  /** Lets validation in this process compare a value with the source of {@code guard}. */
  public void addLargeDigest(Guard.Digest guard) {
    if (largeDigests == null) {
      largeDigests = new ArrayList<>();
    }
    largeDigests.add(guard);
  }

  /**
   * Returns the value from which the digest at {@code digestOffset} was computed, if it is known.
   */
  public byte @Nullable [] findDigestSource(int digestOffset) {
    if (largeDigests != null) {
      for (Guard.Digest guard : largeDigests) {
        if (guard.source() != null
            && UnitKeys.compare(data, digestOffset, guard.digest().length, guard.digest()) == 0) {
          return guard.source().get();
        }
      }
    }
    return null;
  }

  /** Compares by ownership order: by level, then context, then shard. */
  public int compareOrder(ContextClaims other) {
    int order = Long.compare(level, other.level);
    if (order == 0) {
      order = context.compareTo(other.context);
    }
    return order != 0 ? order : Integer.compare(shard, other.shard);
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    writer.writeVarLong(level).writeVarInt(getClaimCount()).writeRaw(data, start, end - start);
  }

  public int shard() {
    return shard;
  }

  public ContextKey context() {
    return context;
  }

  public long level() {
    return level;
  }

  /** Returns how many bytes {@link #writeTo} writes. */
  public int getByteCount() {
    return context.getByteCount()
        + ByteWriter.measureVarLong(context.getByteCount() - Integer.BYTES)
        + ByteWriter.measureVarLong(level)
        + ByteWriter.measureVarLong(getClaimCount())
        + end
        - start;
  }

  public byte[] getData() {
    return data;
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return end;
  }

  /** Decodes the claims into objects, which is too slow for the path of an ordinary event. */
  public List<Claim> claims() {
    List<Claim> claims = new ArrayList<>(getClaimCount());
    for (ClaimCursor cursor = new ClaimCursor().moveTo(this); cursor.advance(); ) {
      claims.add(cursor.decodeClaim());
    }
    return claims;
  }

  /** Returns the claims without effects, up to the one at which they reach {@code maxBytes}. */
  public ContextClaims copyGuards(int maxBytes, ClaimCursor cursor) {
    if (!hasEffect() && end - start <= maxBytes) {
      return this;
    }
    ByteWriter writer = new ByteWriter();
    for (cursor.moveTo(this); writer.getSize() < maxBytes && cursor.advance(); ) {
      cursor.writeGuardOnly(writer);
    }
    return new ContextClaims(
        shard, context, level, writer.getBuffer(), 0, writer.getSize(), cursor);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ContextClaims that
        && shard == that.shard
        && level == that.level
        && context.equals(that.context)
        && Arrays.equals(data, start, end, that.data, that.start, that.end);
  }

  @Override
  public int hashCode() {
    return 31 * context.hashCode() + shard;
  }

  @Override
  public String toString() {
    return getClaimCount() + " claims on " + context + " at shard " + shard;
  }
}

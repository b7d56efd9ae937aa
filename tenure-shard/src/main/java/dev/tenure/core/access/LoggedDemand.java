package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a validated {@link Demand} in a grant or a staged plan, which every replica
 * stores. It has what is needed to take the access again and to apply the effects: no level, and no
 * guard but an interval or the end of a range.
 *
 * <p>A claim is a tag byte, its key and its operands. A shared header is implied. Format 1 is that
 * of {@link Demand#writeTo}, whose first byte is never 0.
 */
public final class LoggedDemand {
  private static final int FORMAT_2_MARKER = 0;

  // A tag has the effect, the kind of guard, and the key's length if that is short.
  private static final int EFFECT_MASK = 0b0011;
  private static final int INTERVAL_FLAG = 0b0100;
  private static final int RANGE_FLAG = 0b1000;
  private static final int KEY_LENGTH_SHIFT = 4;
  private static final int LONG_KEY_LENGTH = 15;

  private static final EffectTag[] EFFECT_TAGS = EffectTag.values();

  /**
   * A bound is stored as its distance from one of these, since one that only prevents overflow is
   * near a limit of its type. Distances wrap, so the last also serves {@code Long.MAX_VALUE}.
   */
  private static final long[] BOUND_BASES = {
    0, Integer.MIN_VALUE, Integer.MAX_VALUE, Long.MIN_VALUE
  };

  private LoggedDemand() {}

  /** Writes {@code demand}, which is not empty. */
  public static void writeDemand(ByteWriter writer, Demand demand, ClaimCursor claim) {
    writer.writeByte(FORMAT_2_MARKER).writeVarInt(demand.contexts().size());
    for (int index = 0; index < demand.contexts().size(); index++) {
      ContextClaims claims = demand.contexts().get(index);
      boolean isHeaderImplied =
          !claims.context().isSystem() && !claim.moveToFirst(claims).hasEffect();
      if (!isHeaderImplied) {
        claim.moveTo(claims);
      }
      claims.context().writeTo(writer);
      writer.writeVarLong(2L * claims.getClaimCount() + (isHeaderImplied ? 1 : 0));
      while (claim.advance()) {
        writeClaim(writer, claim);
      }
    }
    demand.writeSuffix(writer);
  }

  /** Reads a demand in either format. */
  public static Demand readDemand(ByteReader reader, int shard) {
    if (!reader.hasRemaining() || reader.getBuffer()[reader.getPosition()] != FORMAT_2_MARKER) {
      return Demand.readFrom(reader, shard, new ClaimCursor());
    }
    reader.skipBytes(1);
    return Demand.readSuffix(reader, reader.readList(_ -> readContext(reader, shard)));
  }

  private static void writeClaim(ByteWriter writer, ClaimCursor claim) {
    byte[] data = claim.getData();
    EffectTag effect = claim.getEffectTag();
    boolean isInterval = claim.getGuardTag() == GuardTag.INTERVAL;
    int keyLength = claim.getKeyLength();
    writer.writeByte(
        effect.ordinal()
            | (isInterval ? INTERVAL_FLAG : 0)
            | (claim.isRange() ? RANGE_FLAG : 0)
            | Math.min(keyLength, LONG_KEY_LENGTH) << KEY_LENGTH_SHIFT);
    if (keyLength >= LONG_KEY_LENGTH) {
      writer.writeVarInt(keyLength);
    }
    writer.writeRaw(data, claim.getKeyOffset(), keyLength);
    if (isInterval) {
      writeInterval(writer, claim.getMin(), claim.getMax());
    } else if (claim.isRange()) {
      writer
          .writeVarInt(claim.getRangeEndLength())
          .writeRaw(data, claim.getRangeEndOffset(), claim.getRangeEndLength());
    }
    if (effect == EffectTag.PUT) {
      writer
          .writeVarInt(claim.getValueLength())
          .writeRaw(data, claim.getValueOffset(), claim.getValueLength());
    } else if (effect == EffectTag.ADD) {
      writer.writeSignedVarLong(claim.getDelta());
    }
  }

  private static void writeInterval(ByteWriter writer, long min, long max) {
    int minBaseIndex = findBaseIndex(min);
    int maxBaseIndex = findBaseIndex(max);
    writer
        .writeByte(minBaseIndex * BOUND_BASES.length + maxBaseIndex)
        .writeSignedVarLong(min - BOUND_BASES[minBaseIndex])
        .writeSignedVarLong(max - BOUND_BASES[maxBaseIndex]);
  }

  /** Returns the index of the base that is nearest to {@code bound}. */
  private static int findBaseIndex(long bound) {
    if (bound < Long.MIN_VALUE / 2 || bound > Long.MAX_VALUE / 2) {
      return 3;
    } else if (bound > Integer.MAX_VALUE / 2) {
      return 2;
    }
    return bound < Integer.MIN_VALUE / 2 ? 1 : 0;
  }

  private static ContextClaims readContext(ByteReader reader, int shard) {
    ContextKey context = ContextKey.readFrom(reader);
    int countAndFlag = reader.readVarInt();
    List<Claim> claims = new ArrayList<>();
    if (countAndFlag % 2 == 1) {
      claims.add(new Claim(UnitKeys.HEADER, Guard.ANY, Effect.NONE));
    }
    while (claims.size() < countAndFlag / 2) {
      claims.add(readClaim(reader));
    }
    return new ContextClaims(shard, context, 0, claims);
  }

  private static Claim readClaim(ByteReader reader) {
    int tag = reader.readByte();
    int keyLength = tag >>> KEY_LENGTH_SHIFT;
    byte[] key = keyLength < LONG_KEY_LENGTH ? reader.readRaw(keyLength) : reader.readBytes();
    Guard guard = Guard.ANY;
    if ((tag & INTERVAL_FLAG) != 0) {
      int baseIndexes = reader.readByte();
      guard =
          new Guard.Interval(
              BOUND_BASES[baseIndexes / BOUND_BASES.length] + reader.readSignedVarLong(),
              BOUND_BASES[baseIndexes % BOUND_BASES.length] + reader.readSignedVarLong());
    } else if ((tag & RANGE_FLAG) != 0) {
      guard = new Guard.Range(reader.readBytes(), new byte[0], 0);
    }
    Effect effect =
        switch (EFFECT_TAGS[tag & EFFECT_MASK]) {
          case NONE -> Effect.NONE;
          case DELETE -> Effect.DELETE;
          case PUT -> new Effect.Put(reader.readBytes());
          case ADD -> new Effect.Add(reader.readSignedVarLong());
        };
    return new Claim(key, guard, effect);
  }
}

package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * Writes the encoding of a claim in plans, prepares and logs of format 1: its key, a tagged guard
 * and a tagged effect. {@link ClaimCursor} reads it.
 */
public final class ClaimCodec {
  /** The order of the constants is part of the stored format. */
  public enum GuardTag {
    ANY,
    ABSENT,
    PRESENT,
    EXACT,
    DIGEST,
    INTERVAL,
    RANGE,
    /** A range that is guarded by its encoded units. The log never has one. */
    UNITS
  }

  /** The order of the constants is part of the stored format. */
  public enum EffectTag {
    NONE,
    DELETE,
    PUT,
    ADD
  }

  private ClaimCodec() {}

  static void writeClaim(ByteWriter writer, Claim claim) {
    writer.writeBytes(claim.key());
    writeGuard(writer, claim.guard());
    if (claim.effect() instanceof Effect.Put put) {
      writer.writeEnum(EffectTag.PUT).writeBytes(put.value());
    } else if (claim.effect() instanceof Effect.Add add) {
      writer.writeEnum(EffectTag.ADD).writeSignedVarLong(add.delta());
    } else {
      writer.writeEnum(claim.hasEffect() ? EffectTag.DELETE : EffectTag.NONE);
    }
  }

  /** Writes the guard of a read that saw the ascending {@code units} before the key {@code end}. */
  public static void writeRangeGuard(ByteWriter writer, byte[] end, List<Unit> units) {
    long byteCount = 0;
    for (int index = 0;
        index < units.size() && byteCount <= Guard.MAX_INLINE_RANGE_BYTES;
        index++) {
      byteCount += measureBytes(units.get(index).key()) + measureBytes(units.get(index).value());
    }
    if (byteCount > Guard.MAX_INLINE_RANGE_BYTES) {
      writeGuard(writer, Guard.ofRange(end, units));
      return;
    }
    writer.writeEnum(GuardTag.UNITS).writeBytes(end).writeVarLong(byteCount);
    for (int index = 0; index < units.size(); index++) {
      units.get(index).writeTo(writer);
    }
  }

  public static void writeGuard(ByteWriter writer, Guard guard) {
    switch (guard) {
      case Guard.Presence.UNKNOWN -> writer.writeEnum(GuardTag.ANY);
      case Guard.Presence.MISSING -> writer.writeEnum(GuardTag.ABSENT);
      case Guard.Presence.STORED -> writer.writeEnum(GuardTag.PRESENT);
      case Guard.Exact exact -> writer.writeEnum(GuardTag.EXACT).writeBytes(exact.value());
      case Guard.Digest digest -> writer.writeEnum(GuardTag.DIGEST).writeBytes(digest.digest());
      case Guard.Interval interval ->
          writer
              .writeEnum(GuardTag.INTERVAL)
              .writeSignedVarLong(interval.min())
              .writeSignedVarLong(interval.max());
      case Guard.Range range -> {
        writer.writeEnum(GuardTag.RANGE).writeBytes(range.end()).writeBytes(range.digest());
        if (range.digest().length > 0) {
          writer.writeVarInt(range.cost());
        }
      }
    }
  }

  private static int measureBytes(byte[] bytes) {
    return ByteWriter.measureVarLong(bytes.length) + bytes.length;
  }
}

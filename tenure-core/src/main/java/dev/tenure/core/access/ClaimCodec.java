package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;

/**
 * The encoding of a claim in prepares and in the log: its key, a tagged guard and a tagged effect.
 */
final class ClaimCodec {
  private enum GuardTag {
    ANY,
    ABSENT,
    PRESENT,
    EXACT,
    DIGEST,
    INTERVAL,
    RANGE
  }

  private enum EffectTag {
    NONE,
    DELETE,
    PUT,
    ADD
  }

  private static final GuardTag[] GUARD_TAGS = GuardTag.values();
  private static final EffectTag[] EFFECT_TAGS = EffectTag.values();
  private static final byte[] NO_DIGEST = {};

  private ClaimCodec() {}

  static Claim readClaim(ByteReader reader) {
    byte[] key = reader.readBytes();
    Guard guard =
        switch (reader.readEnum(GUARD_TAGS)) {
          case ANY -> Guard.ANY;
          case ABSENT -> Guard.ABSENT;
          case PRESENT -> Guard.PRESENT;
          case EXACT -> new Guard.Exact(reader.readBytes());
          case DIGEST -> new Guard.Digest(reader.readBytes());
          case INTERVAL ->
              new Guard.Interval(reader.readSignedVarLong(), reader.readSignedVarLong());
          case RANGE -> new Guard.Range(reader.readBytes(), reader.readBytes());
        };
    Effect effect =
        switch (reader.readEnum(EFFECT_TAGS)) {
          case NONE -> Effect.NONE;
          case DELETE -> Effect.DELETE;
          case PUT -> new Effect.Put(reader.readBytes());
          case ADD -> new Effect.Add(reader.readSignedVarLong());
        };
    return new Claim(key, guard, effect);
  }

  static void writeClaim(ByteWriter writer, Claim claim, boolean isValidated) {
    writer.writeBytes(claim.key());
    writeGuard(writer, claim.guard(), isValidated);
    if (claim.effect() instanceof Effect.Put put) {
      writer.writeEnum(EffectTag.PUT).writeBytes(put.value());
    } else if (claim.effect() instanceof Effect.Add add) {
      writer.writeEnum(EffectTag.ADD).writeSignedVarLong(add.delta());
    } else {
      writer.writeEnum(claim.hasEffect() ? EffectTag.DELETE : EffectTag.NONE);
    }
  }

  private static void writeGuard(ByteWriter writer, Guard guard, boolean isValidated) {
    if (guard instanceof Guard.Interval interval) {
      writer
          .writeEnum(GuardTag.INTERVAL)
          .writeSignedVarLong(interval.min())
          .writeSignedVarLong(interval.max());
    } else if (guard instanceof Guard.Range range) {
      writer
          .writeEnum(GuardTag.RANGE)
          .writeBytes(range.end())
          .writeBytes(isValidated ? NO_DIGEST : range.digest());
    } else if (isValidated || guard == Guard.Presence.UNKNOWN) {
      writer.writeEnum(GuardTag.ANY);
    } else if (guard instanceof Guard.Exact exact) {
      writer.writeEnum(GuardTag.EXACT).writeBytes(exact.value());
    } else if (guard instanceof Guard.Digest digest) {
      writer.writeEnum(GuardTag.DIGEST).writeBytes(digest.digest());
    } else {
      writer.writeEnum(guard == Guard.Presence.MISSING ? GuardTag.ABSENT : GuardTag.PRESENT);
    }
  }
}

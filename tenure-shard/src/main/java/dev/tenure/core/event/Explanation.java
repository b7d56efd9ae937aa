package dev.tenure.core.event;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link DryRun}: how a call would end, and what it would take. It has no stored
 * values.
 *
 * @param reason the exception of a rejection, or the reason of a refusal; else empty
 * @param dominator null if no context dominates the target
 * @param isLarge whether the plan has a rank. The dry run has not validated it then
 * @param readsSnapshot whether the call is a long read that normally takes no access
 * @param contexts the first of the plan's {@code contextCount}, in ownership order
 */
public record Explanation(
    Verdict verdict,
    String reason,
    ContextKey routingContext,
    int routingShard,
    @Nullable ContextKey dominator,
    boolean isLarge,
    boolean readsSnapshot,
    int contextCount,
    List<ContextUse> contexts) {
  /** How the call would end. */
  public enum Verdict {
    COMMITTED,
    REJECTED,
    REFUSED
  }

  /** The first of the {@code unitCount} claims on one context. */
  public record ContextUse(
      ContextKey context, int shard, long level, int unitCount, List<UnitUse> units) {
    private static final int MAX_LISTED_UNITS = 40;

    static ContextUse of(ContextClaims claims) {
      return new ContextUse(
          claims.context(),
          claims.shard(),
          claims.level(),
          claims.getClaimCount(),
          claims.claims().stream().limit(MAX_LISTED_UNITS).map(UnitUse::of).toList());
    }

    /** Returns claims with the keys of {@link #units}, and arbitrary guards. */
    ContextClaims createClaims() {
      return new ContextClaims(
          shard, context, level, units.stream().map(UnitUse::createClaim).toList());
    }

    private static ContextUse readFrom(ByteReader reader) {
      return new ContextUse(
          ContextKey.readFrom(reader),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readList(UnitUse::readFrom));
    }

    private void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeVarInt(shard).writeVarLong(level).writeVarInt(unitCount);
      writer.writeList(units, UnitUse::writeTo);
    }
  }

  /** One claim, with its {@code guard} and {@code effect} in words. Either may be empty. */
  @SuppressWarnings("ArrayRecordComponent")
  public record UnitUse(byte[] key, AccessMode mode, String guard, String effect) {
    /** A bound of this magnitude follows from the counter's type, and not from a comparison. */
    private static final long MIN_IMPLICIT_BOUND = 1 << 30;

    /** Returns a claim that has only this one's key, and whether it writes. */
    private Claim createClaim() {
      return new Claim(key, Guard.PRESENT, effect.isEmpty() ? Effect.NONE : Effect.DELETE);
    }

    private static UnitUse of(Claim claim) {
      String guard =
          switch (claim.guard()) {
            case Guard.Exact _, Guard.Digest _ -> "value";
            case Guard.Range _ -> "key range";
            case Guard.Interval interval -> describeInterval(interval);
            case Guard.Presence.MISSING -> "absent";
            case Guard.Presence.STORED -> "present";
            case Guard.Presence.UNKNOWN -> "";
          };
      String effect =
          switch (claim.effect()) {
            case Effect.Add add -> "add " + add.delta();
            case Effect.Put _ -> "assign";
            case Effect.Simple.REMOVE -> "delete";
            case Effect.Simple.KEEP -> "";
          };
      return new UnitUse(claim.key(), claim.getMode(), guard, effect);
    }

    private static String describeInterval(Guard.Interval interval) {
      boolean hasMax = interval.max() < MIN_IMPLICIT_BOUND;
      if (interval.min() > -MIN_IMPLICIT_BOUND) {
        return hasMax ? interval.min() + " to " + interval.max() : "at least " + interval.min();
      }
      return hasMax ? "at most " + interval.max() : "no overflow";
    }

    private static UnitUse readFrom(ByteReader reader) {
      return new UnitUse(
          reader.readBytes(),
          reader.readEnum(AccessMode.values()),
          reader.readString(),
          reader.readString());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeBytes(key).writeEnum(mode).writeString(guard).writeString(effect);
    }
  }

  public static Explanation decode(byte[] result) {
    ByteReader reader = new ByteReader(result);
    return new Explanation(
        reader.readEnum(Verdict.values()),
        reader.readString(),
        ContextKey.readFrom(reader),
        reader.readVarInt(),
        reader.readBoolean() ? ContextKey.readFrom(reader) : null,
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readList(ContextUse::readFrom));
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeEnum(verdict).writeString(reason);
    routingContext.writeTo(writer);
    writer.writeVarInt(routingShard).writeBoolean(dominator != null);
    if (dominator != null) {
      dominator.writeTo(writer);
    }
    writer.writeBoolean(isLarge).writeBoolean(readsSnapshot).writeVarInt(contextCount);
    return writer.writeList(contexts, ContextUse::writeTo).toByteArray();
  }
}

package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;

/**
 * The access that one attempt asks of one shard.
 *
 * @param contexts in ownership order
 * @param rank {@link #SHARED_RANK}, or a result of {@link #computeRank}
 * @param isEscrowAllowed if false, counters are taken shared or exclusively, like other units
 */
public record Demand(List<ContextClaims> contexts, long rank, boolean isEscrowAllowed) {
  public static final long SHARED_RANK = 0;

  private static final long MIN_EXCLUSIVE_RANK = 1L << 62;
  private static final int RANK_RANDOM_BITS = 20;

  /**
   * Returns the rank of an attempt that may wait in any order: an exclusively admitted event
   * outranks one that is only large, and an older event a younger one. Clock skew only changes who
   * wins.
   */
  public static long computeRank(boolean isExclusive, long startMs, long random) {
    long age = ~(startMs << RANK_RANDOM_BITS | random >>> (Long.SIZE - RANK_RANDOM_BITS));
    return (isExclusive ? MIN_EXCLUSIVE_RANK : 0) | (age & (MIN_EXCLUSIVE_RANK - 1)) | 1;
  }

  public static boolean isExclusiveRank(long rank) {
    return rank >= MIN_EXCLUSIVE_RANK;
  }

  public static Demand readFrom(ByteReader reader, int shard) {
    List<ContextClaims> contexts =
        reader.readList(_ ->
            new ContextClaims(
                shard,
                ContextKey.readFrom(reader),
                reader.readVarLong(),
                reader.readList(ClaimCodec::readClaim)));
    return new Demand(contexts, reader.readVarLong(), reader.readBoolean());
  }

  /**
   * Encodes this demand.
   *
   * @param isValidated whether to leave out the guards that only validation needs, as the log does
   */
  public void writeTo(ByteWriter writer, boolean isValidated) {
    writer.writeVarInt(contexts.size());
    for (ContextClaims context : contexts) {
      context.context().writeTo(writer);
      writer.writeVarLong(context.level()).writeVarInt(context.claims().size());
      for (Claim claim : context.claims()) {
        ClaimCodec.writeClaim(writer, claim, isValidated);
      }
    }
    writer.writeVarLong(rank).writeBoolean(isEscrowAllowed);
  }

  /**
   * Returns the priority in a queue. Large attempts have none, so that they cannot starve others.
   */
  long getPriority() {
    return isExclusiveRank(rank) ? rank : SHARED_RANK;
  }

  AccessMode getMode(Claim claim) {
    return getMode(claim, isEscrowAllowed);
  }

  /** Returns the mode in which {@code claim} is granted. */
  public static AccessMode getMode(Claim claim, boolean isEscrowAllowed) {
    AccessMode mode = claim.getMode();
    if (mode != AccessMode.ESCROW || isEscrowAllowed) {
      return mode;
    }
    return claim.hasEffect() ? AccessMode.EXCLUSIVE : AccessMode.SHARED;
  }
}

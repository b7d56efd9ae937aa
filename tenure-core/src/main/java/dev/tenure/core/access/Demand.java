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
 * @param rank {@link #SHARED_RANK}, or higher for an exclusively admitted event: the older, the
 *     higher
 * @param isEscrowAllowed if false, counters are taken shared or exclusively, like other units
 */
public record Demand(List<ContextClaims> contexts, long rank, boolean isEscrowAllowed) {
  public static final long SHARED_RANK = 0;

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

package dev.tenure.core.commit;

import dev.tenure.core.access.Acquisition;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.OwnershipOrder;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;

/**
 * The access that one run of an event needs.
 *
 * @param contexts in ownership order
 * @param hasEffect whether it writes, and so ends with a logged decision and not with a
 *     confirmation
 * @param timeUs the time that the run read, or {@link Demand#NO_TIME}
 */
public record Plan(List<ContextClaims> contexts, boolean hasEffect, long timeUs) {

  private static final int MIN_LARGE_CONTEXTS = 32;
  private static final int OUTCOME_CLAIM_FRAMING_BYTES = 4;

  public static final Plan EMPTY = new Plan(List.of(), false, Demand.NO_TIME);

  /** Creates a plan from {@code contexts}, which it sorts and keeps. */
  public static Plan of(List<ContextClaims> contexts) {
    return of(contexts, Demand.NO_TIME);
  }

  /** Creates the plan of a run that read {@code timeUs}. */
  public static Plan of(List<ContextClaims> contexts, long timeUs) {
    contexts.sort(OwnershipOrder.CLAIM_ORDER);
    return new Plan(contexts, hasAnyEffect(contexts), timeUs);
  }

  public static Plan of(ContextClaims claims) {
    return new Plan(List.of(claims), claims.hasEffect(), Demand.NO_TIME);
  }

  /** Returns whether waiting for its contexts one after another would block others for too long. */
  public boolean isLarge() {
    return contexts.size() >= MIN_LARGE_CONTEXTS;
  }

  /** Returns whether {@code claims} write more than additions, which need no turn. */
  public static boolean hasExclusiveClaim(ContextClaims claims, ClaimCursor cursor) {
    for (cursor.moveTo(claims); cursor.advanceToUpdate(); ) {
      if (cursor.getMode() == AccessMode.EXCLUSIVE) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has too many contexts for one task to make several passes over them. */
  public boolean isSliced() {
    return contexts.size() > Acquisition.SLICE_CONTEXTS;
  }

  public static boolean hasAnyEffect(List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size(); index++) {
      if (contexts.get(index).hasEffect()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the claim that lets at most one attempt of a request commit. It puts an empty value,
   * since the outcome travels with the decision and not with the prepare. A result that depends on
   * a unit that is taken last can then change without a new prepare.
   */
  public static ContextClaims createOutcomeClaim(int shard, byte[] outcomeKey) {
    ByteWriter writer = new ByteWriter(outcomeKey.length + OUTCOME_CLAIM_FRAMING_BYTES);
    writer
        .writeBytes(outcomeKey)
        .writeEnum(GuardTag.ABSENT)
        .writeEnum(EffectTag.PUT)
        .writeVarInt(0);
    return new ContextClaims(
        shard,
        SystemContexts.OUTCOMES,
        0,
        writer.getBuffer(),
        0,
        writer.getSize(),
        new ClaimCursor());
  }
}

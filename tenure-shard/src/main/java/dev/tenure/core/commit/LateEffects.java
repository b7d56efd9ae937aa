package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.LoggedDemand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a plan that a logged grant {@linkplain ClaimCoverage covers}. They are part of the
 * decision, and replace all effects of the grant.
 *
 * <p>They skip the participant's validation. So they are small, and a participant does not accept
 * them where it would have to check more than the guards.
 */
final class LateEffects {
  /** A participant grants a part of this size however many other writes are in progress. */
  static final int MAX_BYTES = 8 << 10;

  private LateEffects() {}

  /**
   * Returns whether a grant of {@code contexts} may commit with other effects. A full shard must
   * measure each write, and replaced effects could omit the recall of a standing copy.
   */
  static boolean areAccepted(LeaderTerm leader, List<ContextClaims> contexts) {
    for (int index = 0; index < contexts.size(); index++) {
      ContextClaims claims = contexts.get(index);
      if (claims.hasEffect() && leader.getStore().hasStandingHolders(claims.context())) {
        return false;
      }
    }
    return leader.isEnabled(ProtocolOptions.Feature.LATE_EFFECTS)
        && !leader.getMemory().getStorageLevel().isAtLeast(StorageLevel.FULL);
  }

  static boolean isWithinSizeLimit(List<ContextClaims> contexts) {
    long byteCount = 0;
    for (int index = 0; index < contexts.size(); index++) {
      byteCount += contexts.get(index).hasEffect() ? contexts.get(index).getByteCount() : 0;
    }
    return byteCount <= MAX_BYTES;
  }

  static byte[] encodeEffects(Demand planned, ClaimCursor cursor) {
    List<ContextClaims> written =
        planned.contexts().stream().filter(ContextClaims::hasEffect).toList();
    ByteWriter writer = new ByteWriter();
    LoggedDemand.writeDemand(
        writer,
        new Demand(written, planned.rank(), planned.isEscrowAllowed(), planned.timeUs()),
        cursor);
    return writer.toByteArray();
  }

  /** Returns the demand whose effects {@code shard} applies when {@code granted} commits. */
  static Demand selectDecidedDemand(Demand granted, byte @Nullable [] lateEffects, int shard) {
    return lateEffects == null
        ? granted
        : LoggedDemand.readDemand(new ByteReader(lateEffects), shard);
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link GrantCarrier} needs to grant the sender's part of a hand-down.
 *
 * @param plan the sender's last plan
 * @param routingContext taken whole if it is small, so that the grant covers any run at the anchor
 * @param fetchedSlices the encoded state that the event has fetched from third shards
 * @param runs the encoded runs that the anchor may reuse
 */
public record CarryRequest(
    Plan plan,
    ContextClaims outcomeClaim,
    @Nullable ContextKey routingContext,
    byte[] fetchedSlices,
    List<byte[]> runs) {
  /** Returns whether {@code plan} is small enough to keep while its hand-down is queued. */
  public static boolean isSmallPlan(Plan plan) {
    long byteCount = 0;
    for (int index = 0; index < plan.contexts().size(); index++) {
      byteCount += plan.contexts().get(index).getByteCount();
    }
    return !plan.isLarge() && byteCount <= LateEffects.MAX_BYTES;
  }
}

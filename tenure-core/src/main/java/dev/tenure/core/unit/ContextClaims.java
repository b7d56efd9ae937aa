package dev.tenure.core.unit;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run's claims on one context at one shard.
 *
 * @param level the level in the resident header that the run saw at {@code shard}, else 0
 * @param claims in ascending key order, with at most one claim per unit, apart from ranges, which
 *     may overlap anything. Except in a system context, the first is on the header, with an exact
 *     or absent guard
 */
public record ContextClaims(int shard, ContextKey context, long level, List<Claim> claims) {
  public boolean hasEffect() {
    for (Claim claim : claims) {
      if (claim.hasEffect()) {
        return true;
      }
    }
    return false;
  }

  /** Returns a claim that starts at {@code key}, or null if there is none. */
  public @Nullable Claim findClaim(byte[] key) {
    int index =
        Collections.binarySearch(claims, new Claim(key, Guard.ANY, Effect.NONE), Claim.KEY_ORDER);
    return index < 0 ? null : claims.get(index);
  }
}

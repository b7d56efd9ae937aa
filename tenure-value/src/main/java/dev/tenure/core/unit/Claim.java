package dev.tenure.core.unit;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run needs of one unit, or of one key range, which starts at {@code key} and has no
 * effect.
 */
public record Claim(byte[] key, Guard guard, Effect effect) {
  public static final Comparator<Claim> KEY_ORDER =
      Comparator.comparing(Claim::key, UnitKeys.ORDER);

  /** Returns one of the sorted {@code claims} that starts at {@code key}, or null if none does. */
  public static @Nullable Claim findClaim(List<Claim> claims, byte[] key) {
    int index = Collections.binarySearch(claims, new Claim(key, Guard.ANY, Effect.NONE), KEY_ORDER);
    return index < 0 ? null : claims.get(index);
  }

  public AccessMode getMode() {
    if (effect instanceof Effect.Put || effect == Effect.Simple.REMOVE) {
      return AccessMode.EXCLUSIVE;
    }
    return guard instanceof Guard.Interval ? AccessMode.ESCROW : AccessMode.SHARED;
  }

  public boolean hasEffect() {
    return effect != Effect.Simple.KEEP;
  }
}

package dev.tenure.core.unit;

import java.util.Comparator;

/**
 * What one run needs of one unit, or of one key range, which starts at {@code key} and has no
 * effect.
 */
public record Claim(byte[] key, Guard guard, Effect effect) {
  public static final Comparator<Claim> KEY_ORDER =
      Comparator.comparing(Claim::key, UnitKeys.ORDER);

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

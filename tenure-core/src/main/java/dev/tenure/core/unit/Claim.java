package dev.tenure.core.unit;

/**
 * What one run needs of one unit, or of one key range, which starts at {@code key} and has no
 * effect.
 */
public record Claim(byte[] key, Guard guard, Effect effect) {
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

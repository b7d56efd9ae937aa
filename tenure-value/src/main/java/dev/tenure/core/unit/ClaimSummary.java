package dev.tenure.core.unit;

/**
 * What one pass over the claims on a context has found, so that only validation and the log parse
 * all of them again. As the superclass of {@link ContextClaims}, it costs no object of its own.
 *
 * <p>An <em>update</em> is a claim with an effect or an interval. Any other is a <em>read</em>.
 */
public abstract sealed class ClaimSummary permits ContextClaims {
  /** The {@link #updateOffsets} of updates that are too many, or too far from the first claim. */
  static final long UNLISTED = -1;

  static final int OFFSET_BITS = 10;
  static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  /** From the lowest bits on, one more than the distance of each update from the first claim. */
  long updateOffsets;

  private long readBits;
  private long updateBits;
  private int claimCount;
  private int rangeCost;
  private boolean hasEffect;
  private boolean hasRange;

  public final int getClaimCount() {
    return claimCount;
  }

  public final boolean hasEffect() {
    return hasEffect;
  }

  public final boolean hasRange() {
    return hasRange;
  }

  /** Returns the {@link KeyGroups} of the reads. */
  public final long getReadBits() {
    return readBits;
  }

  /** Returns the {@link KeyGroups} of the updates. */
  public final long getUpdateBits() {
    return updateBits;
  }

  /** Returns the saturated sum of {@link ClaimCursor#getRangeCost} over the claims. */
  public final int getRangeCost() {
    return rangeCost;
  }

  /** Adds the current claim of {@code claim}. The first claim starts at {@code start}. */
  final void addClaim(ClaimCursor claim, int start) {
    claimCount++;
    if (claim.isRange()) {
      hasRange = true;
      rangeCost = (int) Math.min((long) rangeCost + claim.getRangeCost(), Integer.MAX_VALUE);
    }
    if (!claim.isUpdate()) {
      readBits |= KeyGroups.computeClaimBits(claim);
      return;
    }
    hasEffect |= claim.hasEffect();
    updateBits |= KeyGroups.computeClaimBits(claim);
    long entry = claim.getClaimOffset() - start + 1L;
    int usedBits = Long.SIZE - Long.numberOfLeadingZeros(updateOffsets);
    int shift = (usedBits + OFFSET_BITS - 1) / OFFSET_BITS * OFFSET_BITS;
    updateOffsets =
        entry > OFFSET_MASK || shift + OFFSET_BITS >= Long.SIZE
            ? UNLISTED
            : updateOffsets | entry << shift;
  }

  final void copySummary(ClaimSummary source) {
    updateOffsets = source.updateOffsets;
    readBits = source.readBits;
    updateBits = source.updateBits;
    claimCount = source.claimCount;
    rangeCost = source.rangeCost;
    hasEffect = source.hasEffect;
    hasRange = source.hasRange;
  }
}

package dev.tenure.core.escrow;

import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.SplitCounter;
import org.jspecify.annotations.Nullable;

/**
 * What one run has done with an {@code int} or {@code long} field, or with a collection's size.
 *
 * <p>The <em>base</em> is the value that the run planned on. The <em>shift</em> is the unknown
 * difference between the value at commit and the base. Invariant: for every shift from {@code
 * -maxDecrease} to {@code maxIncrease}, the run so far takes the same branches and computes the
 * same values, except that each value with a {@link Tag} of this counter moves by the shift. One
 * thread uses a counter.
 */
public final class Counter {
  /** No shard stores this many units. A guard with this bound is half as long as with no bound. */
  private static final long MAX_COUNT = 1L << 33;

  /** A counter is near a bound of its guard if this many more equal additions could pass one. */
  private static final int NEAR_ADDITION_COUNT = 8;

  private long base;
  private CounterProfile profile;
  private final Tag tag = new Tag(this);
  private long value;
  private long maxDecrease;
  private long maxIncrease;
  private boolean isNarrowed;

  /** Whether {@link #value} is independent of the shift. */
  private boolean isAssigned;

  private @Nullable String exactReadSite;

  /** Creates the counter of a unit whose value in the run's view is {@code base}. */
  public Counter(long base, CounterProfile profile) {
    this.profile = profile;
    reset(base, profile);
  }

  /** Makes this the counter of a unit in another run. */
  @SuppressWarnings("ReferenceEquality") // Saves the collector's write barrier.
  public void reset(long newBase, CounterProfile newProfile) {
    if (profile != newProfile) {
      profile = newProfile;
    }
    base = newBase;
    value = newBase;
    maxDecrease = Long.MAX_VALUE;
    maxIncrease = Long.MAX_VALUE;
    isNarrowed = false;
    isAssigned = false;
    exactReadSite = null;
  }

  /** Returns the current value without recording a read. The result must not influence the run. */
  public long peekValue() {
    return value;
  }

  /** Returns the current value and makes the read exact, attributing that to {@code site}. */
  public long readExact(String site) {
    if (!isAssigned) {
      makeExact(site);
    }
    return value;
  }

  /** Returns whether the current value is above zero, and narrows the guard to that answer. */
  public boolean isPositive() {
    if (!isAssigned) {
      tag.preserveAtMost(value, 0);
    }
    return value > 0;
  }

  /** Adds to a count of stored things, such as a collection's size. */
  public void add(int delta) {
    value += delta;
    profile.recordAddition();
    if (!isAssigned) {
      tag.keepWithin(value, -MAX_COUNT, MAX_COUNT);
    }
  }

  /** Adds {@code delta} on condition that the sum, as now, is from {@code min} to {@code max}. */
  public void addWithin(long delta, long min, long max) {
    value += delta;
    profile.recordAddition();
    tag.keepWithin(value, min, max);
  }

  /**
   * Moves this counter's guard and, if {@code hasEffect}, its delta to {@code share}, one of the
   * shares of {@code split}. Returns false, and changes nothing, unless the guard holds for every
   * change of the other shares' sum up to the given amounts, and the share has room for the delta.
   */
  public boolean tryDelegateTo(
      Counter share,
      SplitCounter split,
      long maxOtherDecrease,
      long maxOtherIncrease,
      boolean hasEffect) {
    long delta = hasEffect && !isAssigned ? getDelta() : 0;
    if (isExact()
        || maxDecrease < maxOtherDecrease
        || maxIncrease < maxOtherIncrease
        || delta < split.minShare() - share.value
        || delta > split.maxShare() - share.value) {
      return false;
    }
    share.addWithin(delta, split.minShare(), split.maxShare());
    share.narrowShift(maxDecrease - maxOtherDecrease, maxIncrease - maxOtherIncrease);
    value -= delta;
    return true;
  }

  /** Assigns a value that does not depend on the stored one. */
  public void assign(long newValue) {
    value = newValue;
    isAssigned = true;
  }

  /** Returns the source line that made this run's read exact, or null. */
  public @Nullable String getExactReadSite() {
    return exactReadSite;
  }

  /**
   * Returns what the run assumed: nothing, the exact base, or the interval from {@link #getMin} to
   * {@link #getMax}. Call it after closing the run's scope.
   */
  public GuardTag selectGuard() {
    if (exactReadSite != null) {
      return GuardTag.EXACT;
    }
    if (!isNarrowed) {
      return GuardTag.ANY;
    }
    // A limit that is compared but never added to takes shared access, like its other readers.
    return profile.getAdditionCount() == 0 && value == base ? GuardTag.EXACT : GuardTag.INTERVAL;
  }

  public long getMin() {
    return Saturating.subtract(base, maxDecrease);
  }

  public long getMax() {
    return Saturating.subtract(base, -maxIncrease);
  }

  /** Returns whether the run has an effect on the unit. */
  public boolean isChanged() {
    return isAssigned || value != base;
  }

  /** Returns whether that effect adds {@link #getDelta}, and does not assign {@link #peekValue}. */
  public boolean isRelative() {
    return !isAssigned && exactReadSite == null;
  }

  public long getDelta() {
    return value - base;
  }

  /** Reports that the run's plan claims this counter on another shard than its coordinator. */
  public void recordRemoteClaim() {
    profile.hasRemoteExactRead |= isExact();
  }

  /**
   * Returns whether a later run that does not see this run's addition is likely to have a stale
   * guard: if a plan has ever read the field exactly on another shard, or the counter is near a
   * bound.
   */
  public boolean isAdditionSignificant() {
    long margin = Math.min(maxDecrease, maxIncrease) / NEAR_ADDITION_COUNT;
    return profile.hasRemoteExactRead || getDelta() > margin || getDelta() < -margin;
  }

  /** Returns the tag of {@link #peekValue}, or null if that value does not move with the shift. */
  public @Nullable Tag getTag() {
    // An exact counter keeps its tag, so that the profile still learns that it is added to.
    return isAssigned ? null : tag;
  }

  /** Stores {@code newValue}, whose tag is {@code newTag}, as the code at {@code site} does. */
  public void write(long newValue, @Nullable Tag newTag, String site) {
    if (newTag == null || !newTag.movesWith(tag)) {
      Tag.makeExact(newTag, site);
      assign(newValue);
      return;
    }
    value = newValue;
    isAssigned = false;
    profile.recordAddition();
    if (Saturating.subtract(newValue, base) != newValue - base) {
      makeExact(site);
    }
  }

  boolean isExact() {
    return exactReadSite != null;
  }

  long getAdditionCount() {
    return profile.getAdditionCount();
  }

  void makeExact(String site) {
    if (exactReadSite == null) {
      exactReadSite = site;
      profile.recordExactRead(site);
    }
  }

  /** Restricts the shift to the range from {@code -decrease} to {@code increase}. */
  void narrowShift(long decrease, long increase) {
    maxDecrease = Math.min(maxDecrease, decrease);
    maxIncrease = Math.min(maxIncrease, increase);
    isNarrowed = true;
  }
}

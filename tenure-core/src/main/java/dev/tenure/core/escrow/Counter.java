package dev.tenure.core.escrow;

import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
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
  private final byte @Nullable [] storedValue;
  private final long base;
  private final CounterProfile profile;
  private final Tag tag = new Tag(this);
  private long value;
  private long maxDecrease = Long.MAX_VALUE;
  private long maxIncrease = Long.MAX_VALUE;
  private boolean isNarrowed;

  /** Whether {@link #value} is independent of the shift. */
  private boolean isAssigned;

  private @Nullable String exactReadSite;

  /**
   * Creates the counter of a unit.
   *
   * @param storedValue the unit's value in the run's view; null, which counts as zero, if absent
   */
  public Counter(byte @Nullable [] storedValue, CounterProfile profile) {
    this.storedValue = storedValue;
    this.base = CounterCodec.decode(storedValue);
    this.profile = profile;
    this.value = base;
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

  /** Adds to a collection's size, which cannot overflow a {@code long}. */
  public void add(int delta) {
    value += delta;
    profile.recordAddition();
    if (!isAssigned) {
      tag.keepWithin(value, Long.MIN_VALUE, Long.MAX_VALUE);
    }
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
   * Returns what the run assumed. Call it after closing the run's scope. A counter with {@link
   * Guard#ANY} and {@link Effect#NONE} needs no claim.
   */
  public Guard toGuard() {
    if (exactReadSite != null) {
      return Guard.ofValue(storedValue);
    }
    if (!isNarrowed) {
      return Guard.ANY;
    }
    // A limit that is compared but never added to takes shared access, like its other readers.
    if (profile.getAdditionCount() == 0 && value == base) {
      return Guard.ofValue(storedValue);
    }
    return new Guard.Interval(
        Saturating.subtract(base, maxDecrease), Saturating.subtract(base, -maxIncrease));
  }

  /** Returns what the run does to the unit if it commits. Call it after closing the run's scope. */
  public Effect toEffect() {
    if (!isAssigned && value == base) {
      return Effect.NONE;
    }
    return isAssigned || exactReadSite != null
        ? new Effect.Put(CounterCodec.encode(value))
        : new Effect.Add(value - base);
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

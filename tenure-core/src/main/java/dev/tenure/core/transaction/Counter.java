package dev.tenure.core.transaction;

import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Guard;

/**
 * One run's view of an integer unit that escrow can share.
 *
 * <p>The <i>base</i> is the stored value that the run saw. Until it is assigned, the counter's
 * value is the base plus an <i>offset</i>, and the run is valid for every base in an interval that
 * its comparisons narrow. An <i>exact</i> counter is valid only for the base that it saw.
 */
public final class Counter {
  private final ContextUnits context;
  private final BufferedUnit unit;
  private boolean hasBase;
  private long base;
  private long minBase = Long.MIN_VALUE;
  private long maxBase = Long.MAX_VALUE;
  private long offset;
  private boolean isExact;
  private boolean isAssigned;
  private long assignedValue;

  Counter(ContextUnits context, BufferedUnit unit) {
    this.context = context;
    this.unit = unit;
  }

  /** Returns the base, with no guard: the caller narrows the guard by what it does with it. */
  public long getBase() {
    if (!hasBase) {
      base = CounterCodec.decode(context.loadStoredValue(unit));
      hasBase = true;
    }
    return base;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns the current value, with no guard. */
  public long peekValue() {
    return isAssigned ? assignedValue : getBase() + offset;
  }

  /** Returns the current value, and makes the counter exact if that value depends on the base. */
  public long readValue() {
    if (!isAssigned) {
      makeExact();
    }
    return peekValue();
  }

  /** Requires a base from {@code min} to {@code max}, a range that includes {@link #getBase}. */
  public void narrowBase(long min, long max) {
    minBase = Math.max(minBase, min);
    maxBase = Math.min(maxBase, max);
  }

  /** Requires a value from {@code min} to {@code max}, a range that includes {@link #peekValue}. */
  public void narrowValue(long min, long max) {
    if (!isAssigned) {
      narrowBase(subtractSaturating(min, offset), subtractSaturating(max, offset));
    }
  }

  /** Requires the base that this run saw. */
  public void makeExact() {
    if (!isExact) {
      getBase();
      isExact = true;
      context.reportExactRead(unit.key);
    }
  }

  /** Adds {@code delta}, wrapping around as {@code long} arithmetic does. */
  public void add(long delta) {
    if (isAssigned || isOverflow(offset, delta)) {
      assign(readValue() + delta);
    } else {
      setOffset(offset + delta);
    }
  }

  /** Sets the value to the base plus {@code newOffset}, replacing any assignment. */
  public void setOffset(long newOffset) {
    if (isOverflow(getBase(), newOffset)) {
      makeExact();
      assign(base + newOffset);
      return;
    }
    isAssigned = false;
    offset = newOffset;
    narrowValue(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Sets a value that does not depend on the base. Earlier guards remain. */
  public void assign(long value) {
    isAssigned = true;
    assignedValue = value;
  }

  public boolean isAssigned() {
    return isAssigned;
  }

  public boolean isExact() {
    return isExact;
  }

  boolean isChanged() {
    return isAssigned || offset != 0;
  }

  Guard createIntervalGuard() {
    return minBase == Long.MIN_VALUE && maxBase == Long.MAX_VALUE
        ? Guard.ANY
        : new Guard.Interval(minBase, maxBase);
  }

  private static boolean isOverflow(long left, long right) {
    long sum = left + right;
    return ((left ^ sum) & (right ^ sum)) < 0;
  }

  private static long subtractSaturating(long left, long right) {
    long difference = left - right;
    if (((left ^ right) & (left ^ difference)) >= 0) {
      return difference;
    }
    return left < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}

package dev.tenure.core.transaction;

import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What one run has read of one unit, and what it has written to it. */
final class BufferedUnit {
  /** How much of the stored value the run depends on, in ascending order. */
  enum Dependency {
    NONE,
    PRESENCE,
    VALUE
  }

  final byte[] key;
  Dependency dependency = Dependency.NONE;
  boolean isLoaded;
  byte @Nullable [] storedValue;
  boolean isWritten;
  byte @Nullable [] writtenValue;

  /** Once set, every write to the unit goes through it. */
  @Nullable Counter counter;

  BufferedUnit(byte[] key) {
    this.key = key;
  }

  boolean isChanged() {
    return isWritten || (counter != null && counter.isChanged());
  }

  /** Returns the value of a unit that {@link #isChanged}, or null if the run deleted it. */
  byte @Nullable [] readChangedValue() {
    return isWritten || counter == null ? writtenValue : CounterCodec.encode(counter.readValue());
  }

  Guard createGuard() {
    if (dependency == Dependency.VALUE || (counter != null && counter.isExact())) {
      return Guard.ofValue(storedValue);
    } else if (dependency == Dependency.NONE) {
      return counter == null ? Guard.ANY : counter.createIntervalGuard();
    } else if (counter != null) {
      return Guard.ofValue(storedValue);
    }
    return storedValue == null ? Guard.ABSENT : Guard.PRESENT;
  }

  /**
   * Returns the net effect of the run's writes.
   *
   * @param isNewContext whether the unit is known to be absent without a guard
   */
  Effect createEffect(boolean isNewContext) {
    if (!isChanged()) {
      return Effect.NONE;
    }
    byte[] value = writtenValue;
    if (!isWritten && counter != null) {
      if (!isNewContext
          && dependency == Dependency.NONE
          && !counter.isExact()
          && !counter.isAssigned()) {
        return new Effect.Add(counter.getOffset());
      }
      value = CounterCodec.encode(counter.peekValue());
    }
    boolean isStoredValueKnown =
        isNewContext
            || dependency == Dependency.VALUE
            || (dependency == Dependency.PRESENCE && storedValue == null);
    if (isStoredValueKnown && Arrays.equals(value, storedValue)) {
      return Effect.NONE;
    }
    return value == null ? Effect.DELETE : new Effect.Put(value);
  }
}

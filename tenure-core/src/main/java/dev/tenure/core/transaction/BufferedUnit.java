package dev.tenure.core.transaction;

import dev.tenure.core.escrow.Counter;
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

  /** Holds the current value, unless the unit was written after the counter was last opened. */
  @Nullable Counter counter;

  private boolean isCounterDiscarded;

  BufferedUnit(byte[] key) {
    this.key = key;
  }

  boolean isChanged() {
    return isWritten || (counter != null && counter.toEffect() != Effect.Simple.KEEP);
  }

  /** Returns the value of a unit that {@link #isChanged}, or null if the run deleted it. */
  byte @Nullable [] readChangedValue() {
    return isWritten || counter == null
        ? writtenValue
        : CounterCodec.encode(counter.readExact("a read of the stored unit"));
  }

  void discardWrites() {
    isWritten = false;
    isCounterDiscarded = true;
  }

  Guard createGuard() {
    if (dependency == Dependency.NONE) {
      return counter == null ? Guard.ANY : counter.toGuard();
    } else if (dependency == Dependency.VALUE || counter != null) {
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
    if (!isWritten) {
      Effect effect = counter == null || isCounterDiscarded ? Effect.NONE : counter.toEffect();
      boolean isEscrow = !isNewContext && dependency == Dependency.NONE;
      return counter == null || isEscrow || effect == Effect.Simple.KEEP
          ? effect
          : new Effect.Put(CounterCodec.encode(counter.peekValue()));
    }
    byte[] value = writtenValue;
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

package dev.tenure.core.unit;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a run assumed about a unit. The run is valid on any state in which all its guards hold. */
public sealed interface Guard {
  Guard ANY = Presence.UNKNOWN;
  Guard ABSENT = Presence.MISSING;
  Guard PRESENT = Presence.STORED;

  /** Values longer than this are compared by digest, so that prepares stay small. */
  int MAX_INLINE_BYTES = 96;

  /** A range whose encoded units are longer than this is compared by digest. */
  int MAX_INLINE_RANGE_BYTES = 256;

  /** Copying or digesting a value longer than this would delay the event loop. */
  int LARGE_VALUE_BYTES = 256 << 10;

  /** The run depends at most on whether the unit is stored. */
  enum Presence implements Guard {
    UNKNOWN,
    MISSING,
    STORED
  }

  /** The unit has exactly {@code value}. */
  record Exact(byte[] value) implements Guard {}

  /**
   * The unit's value has {@code digest}.
   *
   * @param source the large value that was digested in this process, since comparing with it is
   *     faster than digesting again. The reference is weak because no event reserves that memory
   */
  record Digest(byte[] digest, @Nullable WeakReference<byte[]> source) implements Guard {}

  /** The unit is a counter whose value before the event is from {@code min} to {@code max}. */
  record Interval(long min, long max) implements Guard {}

  /**
   * The units from the claim's key up to {@code end}, exclusive, have {@code digest}.
   *
   * @param cost the sum of {@link #computeCost} over those units, or 0 once it is validated
   */
  record Range(byte[] end, byte[] digest, int cost) implements Guard {
    private static final int BYTES_PER_COST = 256;

    /** Returns the work of digesting {@code unit}, which is 1 for a small one. */
    public static int computeCost(Unit unit) {
      return 1 + (unit.key().length + unit.value().length) / BYTES_PER_COST;
    }
  }

  /** Returns the guard of an exact read that saw {@code value}, or no unit if it is null. */
  static Guard ofValue(byte @Nullable [] value) {
    if (value == null) {
      return ABSENT;
    }
    return value.length <= MAX_INLINE_BYTES
        ? new Exact(value)
        : new Digest(
            Digests.digestValue(value),
            value.length > LARGE_VALUE_BYTES ? new WeakReference<>(value) : null);
  }

  /** Returns the guard of a range read that saw {@code units}, ascending, before its own writes. */
  static Guard ofRange(byte[] end, List<Unit> units) {
    int cost = 0;
    for (Unit unit : units) {
      cost += Range.computeCost(unit);
    }
    return new Range(end, Digests.digestUnits(units), cost);
  }

  /** Returns whether {@code guard}, which is not a range, holds for a unit with {@code value}. */
  static boolean holdsFor(Guard guard, byte @Nullable [] value) {
    if (guard instanceof Exact exact) {
      return Arrays.equals(exact.value(), value);
    } else if (guard instanceof Presence) {
      return guard == Presence.UNKNOWN || (guard == Presence.MISSING) == (value == null);
    } else if (guard instanceof Interval interval) {
      if (!CounterCodec.isCounter(value, 0)) {
        return false;
      }
      long count = CounterCodec.decode(value);
      return count >= interval.min() && count <= interval.max();
    }
    return value != null && Arrays.equals(((Digest) guard).digest(), Digests.digestValue(value));
  }
}

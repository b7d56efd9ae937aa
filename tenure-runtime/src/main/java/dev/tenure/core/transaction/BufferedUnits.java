package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.unit.ClaimCodec;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one run has read of each unit and written to it, as fields of its {@link UnitRecords}. A
 * {@code unit} is such a record. Its stored value is a slice of its context's {@code page}, or an
 * array of its own.
 */
final class BufferedUnits {
  static final int ABSENT = -1;

  // How much of the stored value the run depends on, in ascending order.
  static final int ON_NOTHING = 0;
  static final int ON_PRESENCE = 1;
  static final int ON_VALUE = 2;

  private static final int DEPENDENCY_MASK = 3;
  private static final int IS_LOADED = 4;
  private static final int IS_PRESENT = 8;
  private static final int IS_WRITTEN = 16;
  private static final int IS_COUNTER_DISCARDED = 32;
  private static final int IS_ASSUMED = 64;

  private static final int FLAGS = 0;

  /** The slice of the stored value or, for a range, of its encoded guard in the records' bytes. */
  private static final int OFFSET = 1;

  private static final int LENGTH = 2;

  // Indexes of references, or 0 for none.
  private static final int STORED_VALUE = 3;
  private static final int WRITTEN_VALUE = 4;

  /** Holds the current value, unless the unit was written after the counter was last opened. */
  private static final int COUNTER = 5;

  private static final int INITIAL_REFERENCE_COUNT = 64;

  @SuppressWarnings("ArrayRecordComponent")
  private record DeferredRange(byte[] end, List<Unit> units) {}

  final UnitRecords records = new UnitRecords();
  private @Nullable Object[] references = new Object[INITIAL_REFERENCE_COUNT];
  private int referenceCount = 1;

  void clear() {
    records.clear();
    if (references.length > INITIAL_REFERENCE_COUNT) {
      references = new Object[INITIAL_REFERENCE_COUNT];
    } else {
      Arrays.fill(references, 1, referenceCount, null);
    }
    referenceCount = 1;
  }

  int getDependency(int unit) {
    return records.getField(unit, FLAGS) & DEPENDENCY_MASK;
  }

  void setDependency(int unit, int dependency) {
    replaceFlags(unit, DEPENDENCY_MASK, dependency);
  }

  boolean isLoaded(int unit) {
    return hasFlag(unit, IS_LOADED);
  }

  /** Returns whether the run has neither loaded, assumed nor written the unit. */
  boolean isUnused(int unit) {
    return !hasFlag(unit, IS_LOADED | IS_WRITTEN | DEPENDENCY_MASK);
  }

  boolean isStored(int unit) {
    return hasFlag(unit, IS_PRESENT);
  }

  /** Records that the stored value is a slice of the page, or absent if {@code length} is. */
  void setStoredSlice(int unit, int offset, int length) {
    records.setField(unit, OFFSET, offset);
    records.setField(unit, LENGTH, length);
    replaceFlags(unit, IS_PRESENT, length == ABSENT ? IS_LOADED : IS_LOADED | IS_PRESENT);
  }

  void setStoredValue(int unit, byte @Nullable [] value) {
    setReference(unit, STORED_VALUE, value);
    setStoredSlice(unit, 0, value == null ? ABSENT : value.length);
  }

  /** Records that the view does not know the unit. */
  void markAssumed(int unit) {
    replaceFlags(unit, 0, IS_ASSUMED);
  }

  /** Records that the run depends on the presence of a value that it has not seen. */
  void assumePresent(int unit) {
    replaceFlags(unit, DEPENDENCY_MASK, IS_PRESENT | ON_PRESENCE);
  }

  /** Returns the array that has the stored value at {@link #getStoredOffset}. */
  byte[] getStoredArray(int unit, byte[] page) {
    return getReference(unit, STORED_VALUE) instanceof byte[] value ? value : page;
  }

  int getStoredOffset(int unit) {
    return records.getField(unit, OFFSET);
  }

  int getStoredLength(int unit) {
    return records.getField(unit, LENGTH);
  }

  byte @Nullable [] getStoredValue(int unit, byte[] page) {
    if (getReference(unit, STORED_VALUE) instanceof byte[] value) {
      return value;
    }
    int offset = getStoredOffset(unit);
    return isStored(unit) ? Arrays.copyOfRange(page, offset, offset + getStoredLength(unit)) : null;
  }

  boolean isWritten(int unit) {
    return hasFlag(unit, IS_WRITTEN);
  }

  /** Returns the last written value, even if a counter has taken it over since. */
  byte @Nullable [] getWrittenValue(int unit) {
    return (byte[]) getReference(unit, WRITTEN_VALUE);
  }

  void setWrittenValue(int unit, byte @Nullable [] value) {
    setReference(unit, WRITTEN_VALUE, value);
    replaceFlags(unit, 0, IS_WRITTEN);
  }

  @Nullable Counter findCounter(int unit) {
    return (Counter) getReference(unit, COUNTER);
  }

  void setCounter(int unit, Counter counter) {
    setReference(unit, COUNTER, counter);
  }

  /** Moves the written value of {@code unit} into its {@code counter}. */
  void assignCounter(int unit, Counter counter) {
    counter.assign(CounterCodec.decode(getWrittenValue(unit)));
    replaceFlags(unit, IS_WRITTEN, 0);
  }

  boolean isChanged(int unit) {
    Counter counter = findCounter(unit);
    return isWritten(unit) || (counter != null && counter.isChanged());
  }

  /** Returns the value of a unit that {@link #isChanged}, or null if the run deleted it. */
  byte @Nullable [] readChangedValue(int unit) {
    Counter counter = findCounter(unit);
    return isWritten(unit) || counter == null
        ? getWrittenValue(unit)
        : CounterCodec.encode(counter.readExact("a read of the stored unit"));
  }

  /** Drops the writes of all units. */
  void discardWrites() {
    for (int unit = UnitRecords.getPreviousRecord(records.getNextRecord());
        unit != UnitRecords.NONE;
        unit = UnitRecords.getPreviousRecord(unit)) {
      replaceFlags(unit, IS_WRITTEN, IS_COUNTER_DISCARDED);
    }
  }

  /** Gives {@code range} the guard of a read that saw {@code units} before the key {@code end}. */
  void encodeRangeGuard(int range, byte[] end, List<Unit> units) {
    int offset = records.bytes.getSize();
    ClaimCodec.writeRangeGuard(records.bytes, end, units);
    setStoredSlice(range, offset, records.bytes.getSize() - offset);
  }

  /** Like {@link #encodeRangeGuard}, but keeps {@code units} until the claim is written. */
  void deferRangeGuard(int range, byte[] end, List<Unit> units) {
    setReference(range, STORED_VALUE, new DeferredRange(end, units));
  }

  /**
   * Encodes the claim of a unit or range, unless it needs none.
   *
   * @param isNewContext whether the unit is known to be absent without a guard
   */
  void writeClaim(int unit, byte[] page, boolean isNewContext, FootprintWriter footprint) {
    ByteWriter output = footprint.output;
    if (records.isRange(unit)) {
      writeRangeClaim(unit, output);
      return;
    }
    Counter counter = findCounter(unit);
    GuardTag guard = isNewContext ? GuardTag.ANY : selectGuard(unit, counter);
    EffectTag effect =
        selectEffect(unit, counter, page, isNewContext, footprint.keepsEqualAssignments);
    if (guard == GuardTag.ANY && effect == EffectTag.NONE) {
      return;
    }
    if (counter != null && footprint.isRemote) {
      counter.recordRemoteClaim();
    }
    writeKey(unit, output);
    if (guard == GuardTag.EXACT) {
      writeValueGuard(unit, page, footprint);
    } else if (guard == GuardTag.INTERVAL && counter != null) {
      output.writeEnum(guard).writeSignedVarLong(counter.getMin());
      output.writeSignedVarLong(counter.getMax());
    } else {
      output.writeEnum(guard);
    }
    output.writeEnum(effect);
    if (effect == EffectTag.ADD && counter != null) {
      footprint.affectsCache |= counter.isAdditionSignificant();
    } else if (effect != EffectTag.NONE) {
      footprint.affectsCache |= !hasFlag(unit, IS_ASSUMED);
    }
    if (effect == EffectTag.ADD && counter != null) {
      output.writeSignedVarLong(counter.getDelta());
    } else if (effect == EffectTag.PUT && counter != null && !isWritten(unit)) {
      CounterCodec.writeWithLength(counter.peekValue(), output);
    } else if (effect == EffectTag.PUT) {
      output.writeBytes(Objects.requireNonNull(getWrittenValue(unit)));
    }
  }

  private void writeRangeClaim(int range, ByteWriter output) {
    if (getReference(range, STORED_VALUE) instanceof DeferredRange deferred) {
      ClaimCodec.writeRangeGuard(writeKey(range, output), deferred.end(), deferred.units());
      output.writeEnum(EffectTag.NONE);
    } else if (isLoaded(range)) {
      writeKey(range, output)
          .writeRaw(records.bytes.getBuffer(), getStoredOffset(range), getStoredLength(range))
          .writeEnum(EffectTag.NONE);
    }
  }

  /** Returns {@link GuardTag#EXACT} for any guard on the whole stored value. */
  private GuardTag selectGuard(int unit, @Nullable Counter counter) {
    int dependency = getDependency(unit);
    if (dependency == ON_NOTHING) {
      GuardTag guard = counter == null ? GuardTag.ANY : counter.selectGuard();
      if (guard != GuardTag.EXACT) {
        return guard;
      }
    }
    if (!isStored(unit)) {
      return GuardTag.ABSENT;
    }
    return dependency == ON_PRESENCE && counter == null ? GuardTag.PRESENT : GuardTag.EXACT;
  }

  /** Returns the net effect of the run's writes. */
  private EffectTag selectEffect(
      int unit,
      @Nullable Counter counter,
      byte[] page,
      boolean isNewContext,
      boolean keepsEqualAssignment) {
    int dependency = getDependency(unit);
    if (!isWritten(unit)) {
      if (counter == null || !counter.isChanged() || hasFlag(unit, IS_COUNTER_DISCARDED)) {
        return EffectTag.NONE;
      }
      boolean isEscrow = !isNewContext && dependency == ON_NOTHING && counter.isRelative();
      return isEscrow ? EffectTag.ADD : EffectTag.PUT;
    }
    byte[] value = getWrittenValue(unit);
    if (value == null) {
      boolean isKnownAbsent = isNewContext || (dependency != ON_NOTHING && !isStored(unit));
      return isKnownAbsent ? EffectTag.NONE : EffectTag.DELETE;
    }
    int offset = getStoredOffset(unit);
    boolean isUnchanged =
        !keepsEqualAssignment
            && dependency == ON_VALUE
            && isStored(unit)
            && Arrays.equals(
                value,
                0,
                value.length,
                getStoredArray(unit, page),
                offset,
                offset + getStoredLength(unit));
    return isUnchanged ? EffectTag.NONE : EffectTag.PUT;
  }

  private void writeValueGuard(int unit, byte[] page, FootprintWriter footprint) {
    ByteWriter output = footprint.output;
    int length = getStoredLength(unit);
    if (length <= Guard.MAX_INLINE_BYTES) {
      output.writeEnum(GuardTag.EXACT).writeVarInt(length);
      output.writeRaw(getStoredArray(unit, page), getStoredOffset(unit), length);
      return;
    }
    Guard guard = Guard.ofValue(getStoredValue(unit, page));
    ClaimCodec.writeGuard(output, guard);
    if (guard instanceof Guard.Digest digest && digest.source() != null) {
      footprint.addLargeDigest(digest);
    }
  }

  private ByteWriter writeKey(int unit, ByteWriter output) {
    int length = records.getKeyLength(unit);
    output.writeVarInt(length);
    return output.writeRaw(records.bytes.getBuffer(), records.getKeyOffset(unit), length);
  }

  private boolean hasFlag(int unit, int flags) {
    return (records.getField(unit, FLAGS) & flags) != 0;
  }

  private void replaceFlags(int unit, int cleared, int set) {
    records.setField(unit, FLAGS, (records.getField(unit, FLAGS) & ~cleared) | set);
  }

  private @Nullable Object getReference(int unit, int field) {
    return references[records.getField(unit, field)];
  }

  private void setReference(int unit, int field, @Nullable Object value) {
    int index = records.getField(unit, field);
    if (index != 0) {
      references[index] = value;
    } else if (value != null) {
      if (referenceCount == references.length) {
        references = Arrays.copyOf(references, 2 * referenceCount);
      }
      references[referenceCount] = value;
      records.setField(unit, field, referenceCount++);
    }
  }
}

package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads encoded claims in place, and allocates nothing. Offsets refer to {@link #getData}. One
 * cursor serves any number of contexts in turn.
 */
public final class ClaimCursor {
  private static final GuardTag[] GUARD_TAGS = GuardTag.values();
  private static final EffectTag[] EFFECT_TAGS = EffectTag.values();

  private static final int ANY = GuardTag.ANY.ordinal();
  private static final int ABSENT = GuardTag.ABSENT.ordinal();
  private static final int EXACT = GuardTag.EXACT.ordinal();
  private static final int DIGEST = GuardTag.DIGEST.ordinal();
  private static final int INTERVAL = GuardTag.INTERVAL.ordinal();
  private static final int RANGE = GuardTag.RANGE.ordinal();
  private static final int UNITS = GuardTag.UNITS.ordinal();
  private static final int NONE = EffectTag.NONE.ordinal();
  private static final int PUT = EffectTag.PUT.ordinal();
  private static final int ADD = EffectTag.ADD.ordinal();

  /** A lower bound of the size of a typical unit in a range. */
  private static final int INLINE_BYTES_PER_COST = 16;

  private byte[] data = UnitKeys.MIN;
  private int position;
  private int end;

  /** The offset before the first claim, to which {@link #updateOffsets} are relative. */
  private int updateBase;

  /** The remaining ones of {@link ClaimSummary#updateOffsets}. */
  private long updateOffsets;

  // The tags are ordinals, because storing a reference in a long-lived object costs a GC barrier.
  private int guardOrdinal;
  private int effectOrdinal;

  private int claimOffset;
  private int keyOffset;
  private int keyLength;
  private int guardOffset;
  private int guardLength;
  private int rangeEndOffset;
  private int rangeEndLength;

  private int effectOffset;
  private int valueOffset;
  private int valueLength;

  /** Positions this cursor before the first claim of {@code claims}. */
  public ClaimCursor moveTo(ContextClaims claims) {
    moveTo(claims.getData(), claims.getStart(), claims.getEnd());
    updateBase = position - 1;
    updateOffsets = claims.updateOffsets;
    return this;
  }

  /** Positions this cursor before those of {@code claims} from {@code start} up to {@code end}. */
  public ClaimCursor moveTo(ContextClaims claims, int start, int end) {
    return start == claims.getStart() && end == claims.getEnd()
        ? moveTo(claims)
        : moveTo(claims.getData(), start, end);
  }

  /** Positions this cursor before the claim that starts at {@code start}. */
  @SuppressWarnings("ReferenceEquality")
  public ClaimCursor moveTo(byte[] data, int start, int end) {
    // Consecutive contexts share an array, and a comparison is cheaper than the GC barrier.
    if (this.data != data) {
      this.data = data;
    }
    this.position = start;
    this.end = end;
    this.updateOffsets = ClaimSummary.UNLISTED;
    return this;
  }

  /** Stops referring to the last claims, whose array may be large. */
  public void releaseData() {
    moveTo(UnitKeys.MIN, 0, 0);
  }

  /** Positions this cursor at the first claim of {@code claims}. */
  public ClaimCursor moveToFirst(ContextClaims claims) {
    moveTo(claims).readClaim();
    return this;
  }

  /** Moves to the next claim, and returns whether there is one. */
  public boolean advance() {
    if (position >= end) {
      return false;
    }
    readClaim();
    return true;
  }

  /**
   * Moves to the next claim that {@link #isUpdate}, and returns whether there is one. It normally
   * parses no other. It must not follow {@link #advance}.
   */
  public boolean advanceToUpdate() {
    if (updateOffsets == ClaimSummary.UNLISTED) {
      while (advance()) {
        if (isUpdate()) {
          return true;
        }
      }
      return false;
    } else if (updateOffsets == 0) {
      return false;
    }
    position = updateBase + (int) (updateOffsets & ClaimSummary.OFFSET_MASK);
    updateOffsets >>>= ClaimSummary.OFFSET_BITS;
    readClaim();
    return true;
  }

  /** Advances to the first later claim that starts at {@code key}. Returns whether there is one. */
  public boolean advanceTo(byte[] key) {
    while (advance()) {
      int order = UnitKeys.compare(data, keyOffset, keyLength, key);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  public byte[] getData() {
    return data;
  }

  public int getClaimOffset() {
    return claimOffset;
  }

  /** Returns the offset at which the next claim starts. */
  public int getClaimEnd() {
    return position;
  }

  /** Writes the claim without its effect. */
  void writeGuardOnly(ByteWriter writer) {
    writer.writeRaw(data, claimOffset, effectOffset - claimOffset).writeEnum(EffectTag.NONE);
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public byte[] copyKey() {
    return copyBytes(keyOffset, keyLength);
  }

  /**
   * Returns whether the key is of the kind {@code prefix}, a one-byte {@link UnitKeys} constant.
   */
  public boolean isKeyOfKind(byte[] prefix) {
    return keyLength > 0 && data[keyOffset] == prefix[0];
  }

  public GuardTag getGuardTag() {
    return GUARD_TAGS[guardOrdinal];
  }

  public boolean isRange() {
    return guardOrdinal >= RANGE;
  }

  /** See {@link ClaimSummary}. */
  public boolean isUpdate() {
    return effectOrdinal != NONE || guardOrdinal == INTERVAL;
  }

  /** See {@link Claim#getMode}. */
  public AccessMode getMode() {
    if (hasEffect() && effectOrdinal != ADD) {
      return AccessMode.EXCLUSIVE;
    }
    return guardOrdinal == INTERVAL ? AccessMode.ESCROW : AccessMode.SHARED;
  }

  /** Returns the offset of the value, the encoded units or the digest that the guard expects. */
  public int getGuardOffset() {
    return guardOffset;
  }

  public int getGuardLength() {
    return guardLength;
  }

  /** Returns the offset of the key at which a range ends. Its length is 0 for one unit. */
  public int getRangeEndOffset() {
    return rangeEndOffset;
  }

  public int getRangeEndLength() {
    return rangeEndLength;
  }

  public byte[] copyRangeEnd() {
    return copyBytes(rangeEndOffset, rangeEndLength);
  }

  /** See {@link Guard.Range#cost}. It is 0 for a claim on one unit. */
  public int getRangeCost() {
    if (guardOrdinal == RANGE && guardLength > 0) {
      return (int)
          Math.min(ByteReader.decodeVarLong(data, guardOffset + guardLength), Integer.MAX_VALUE);
    }
    return guardOrdinal == UNITS ? guardLength / INLINE_BYTES_PER_COST : 0;
  }

  /** See {@link Guard.Interval}. */
  public long getMin() {
    return readSignedVarLongAt(guardOffset);
  }

  public long getMax() {
    return readSignedVarLongAt(guardOffset + guardLength);
  }

  public EffectTag getEffectTag() {
    return EFFECT_TAGS[effectOrdinal];
  }

  public boolean hasEffect() {
    return effectOrdinal != NONE;
  }

  /** Returns the offset of the value that the claim puts. */
  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Returns what the claim adds to a counter, or 0 if it has another effect. */
  public long getDelta() {
    return effectOrdinal == ADD ? readSignedVarLongAt(effectOffset + 1) : 0;
  }

  /**
   * Returns whether the guard, which is not a range, holds for the value inside {@code valueData}.
   * That is null for an absent unit.
   */
  public boolean holdsFor(byte @Nullable [] valueData, int offset, int length) {
    if (guardOrdinal == EXACT) {
      return valueData != null && isGuardEqualTo(valueData, offset, length);
    } else if (guardOrdinal == INTERVAL) {
      if (!CounterCodec.isCounter(valueData, offset)) {
        return false;
      }
      long count = valueData == null ? 0 : CounterCodec.decode(valueData, offset);
      return count >= getMin() && count <= getMax();
    } else if (guardOrdinal == DIGEST) {
      byte[] digest = valueData == null ? null : Digests.digestValue(valueData, offset, length);
      return digest != null && isGuardEqualTo(digest, 0, digest.length);
    }
    return guardOrdinal == ANY || (guardOrdinal == ABSENT) == (valueData == null);
  }

  /** Returns whether the guard's value or digest equals the bytes inside {@code otherData}. */
  public boolean isGuardEqualTo(byte[] otherData, int offset, int length) {
    return UnitKeys.compare(data, guardOffset, guardLength, otherData, offset, length) == 0;
  }

  /** Returns the current claim as objects. */
  public Claim decodeClaim() {
    Guard guard =
        switch (getGuardTag()) {
          case ANY -> Guard.ANY;
          case ABSENT -> Guard.ABSENT;
          case PRESENT -> Guard.PRESENT;
          case EXACT -> new Guard.Exact(copyBytes(guardOffset, guardLength));
          case DIGEST -> new Guard.Digest(copyBytes(guardOffset, guardLength), /* source= */ null);
          case INTERVAL -> new Guard.Interval(getMin(), getMax());
          case RANGE ->
              new Guard.Range(copyRangeEnd(), copyBytes(guardOffset, guardLength), getRangeCost());
          case UNITS -> Guard.ofRange(copyRangeEnd(), decodeUnits());
        };
    Effect effect =
        switch (getEffectTag()) {
          case NONE -> Effect.NONE;
          case DELETE -> Effect.DELETE;
          case PUT -> new Effect.Put(copyBytes(valueOffset, valueLength));
          case ADD -> new Effect.Add(getDelta());
        };
    return new Claim(copyKey(), guard, effect);
  }

  /** Finds the claim's parts. Integers are decoded on demand, since most passes need none. */
  private void readClaim() {
    claimOffset = position;
    keyLength = readLength();
    keyOffset = position;
    position += keyLength;
    guardOrdinal = data[position++];
    rangeEndLength = 0;
    if (guardOrdinal == EXACT || guardOrdinal == DIGEST) {
      skipGuardBytes();
    } else if (guardOrdinal == INTERVAL) {
      guardOffset = position;
      skipVarLong();
      guardLength = position - guardOffset;
      skipVarLong();
    } else if (guardOrdinal >= RANGE) {
      readRange();
    }
    effectOffset = position;
    effectOrdinal = data[position++];
    if (effectOrdinal == ADD) {
      skipVarLong();
    } else if (effectOrdinal == PUT) {
      valueLength = readLength();
      valueOffset = position;
      position += valueLength;
    }
  }

  /** Like {@link #advance}, for bytes that may be malformed and must have another claim. */
  void advanceChecked() {
    try {
      readClaim();
      Objects.checkIndex(guardOrdinal, GUARD_TAGS.length);
      Objects.checkIndex(effectOrdinal, EFFECT_TAGS.length);
      Objects.checkFromToIndex(claimOffset, position, end);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException(
          "the claim at offset " + claimOffset + " is invalid: " + e.getMessage());
    }
  }

  private void readRange() {
    rangeEndLength = readLength();
    rangeEndOffset = position;
    position += rangeEndLength;
    skipGuardBytes();
    if (guardOrdinal == RANGE && guardLength > 0) {
      skipVarLong();
    }
  }

  private void skipGuardBytes() {
    guardLength = readLength();
    guardOffset = position;
    position += guardLength;
  }

  private int readLength() {
    int length = data[position++];
    return length >= 0 ? length : readWideLength();
  }

  private int readWideLength() {
    long length = ByteReader.decodeVarLong(data, --position);
    skipVarLong();
    return (int) Objects.checkIndex(length, data.length);
  }

  private void skipVarLong() {
    position = ByteReader.findVarLongEnd(data, position);
  }

  private long readSignedVarLongAt(int offset) {
    return ByteReader.decodeZigzag(ByteReader.decodeVarLong(data, offset));
  }

  private List<Unit> decodeUnits() {
    List<Unit> units = new ArrayList<>();
    ByteReader unitReader = new ByteReader(data, guardOffset, guardLength);
    while (unitReader.hasRemaining()) {
      units.add(Unit.readFrom(unitReader));
    }
    return units;
  }

  private byte[] copyBytes(int offset, int length) {
    return Arrays.copyOfRange(data, offset, offset + length);
  }
}

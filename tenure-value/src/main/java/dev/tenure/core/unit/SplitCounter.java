package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The <em>marker</em> that a counter's field stores while the counter is split into shares.
 *
 * <p>The counter's value is {@code base} plus its shares. Each of the first {@code shareCount}
 * shards has one share: a counter in {@link SystemContexts#SHARES}, which is always from {@code
 * minShare} to {@code maxShare}, and 0 if absent. Whoever uses a share guards the marker, so the
 * marker's writer ends the split, and leaves shares that no run reads.
 *
 * @param generation distinguishes the shares from those of the field's other splits
 * @param minShare at most 0
 * @param maxShare at least 0
 */
public record SplitCounter(
    long generation, long base, long minShare, long maxShare, int shareCount) {
  /** The first byte of a marker. No other stored value of a field may start with it. */
  public static final int TAG = 0xFE;

  /** Keeps every sum of shares far from overflow. */
  private static final long MAX_SHARE = 1L << 40;

  /**
   * Returns the split of {@code value} whose total always stays from {@code min} to {@code max}.
   */
  public static SplitCounter divideRange(
      long generation, long value, long min, long max, int shareCount) {
    if (value < min || value > max || shareCount < 2) {
      throw new IllegalArgumentException(
          "cannot split the value %d with bounds %d and %d into %d shares"
              .formatted(value, min, max, shareCount));
    }
    return new SplitCounter(
        generation,
        value,
        -divideDistance(value - min, shareCount),
        divideDistance(max - value, shareCount),
        shareCount);
  }

  /** Returns whether the {@code length} bytes at {@code offset}, a field's value, are a marker. */
  public static boolean isMarker(byte[] data, int offset, int length) {
    return length > 0 && data[offset] == (byte) TAG;
  }

  /** Returns the marker that is the field's {@code value}, or null if that is no marker. */
  public static @Nullable SplitCounter decodeIfMarker(byte @Nullable [] value) {
    if (value == null || !isMarker(value, 0, value.length)) {
      return null;
    }
    ByteReader reader = new ByteReader(value, 1, value.length - 1);
    // The length lets a scan of values skip the marker.
    reader.readVarInt();
    return new SplitCounter(
        reader.readLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.readVarInt());
  }

  public byte[] encode() {
    ByteWriter content =
        new ByteWriter()
            .writeLong(generation)
            .writeSignedVarLong(base)
            .writeSignedVarLong(minShare)
            .writeSignedVarLong(maxShare)
            .writeVarInt(shareCount);
    return new ByteWriter().writeByte(TAG).writeBytes(content.toByteArray()).toByteArray();
  }

  /** {@code distance} is unsigned. */
  private static long divideDistance(long distance, int shareCount) {
    return Math.min(MAX_SHARE, Long.divideUnsigned(distance, shareCount));
  }
}

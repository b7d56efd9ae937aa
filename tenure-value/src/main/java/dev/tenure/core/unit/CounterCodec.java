package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a unit that escrow can add to: {@link #TAG}, then a zigzag integer. An absent
 * unit counts as zero.
 */
public final class CounterCodec {
  /** The first byte of a counter. No other stored value of a field may start with it. */
  public static final int TAG = 0xFF;

  private CounterCodec() {}

  public static byte[] encode(long value) {
    return new ByteWriter(1 + ByteWriter.measureSignedVarLong(value))
        .writeByte(TAG)
        .writeSignedVarLong(value)
        .getBuffer();
  }

  /** Writes the result of {@link #encode} as {@link ByteWriter#writeBytes} would. */
  public static void writeWithLength(long value, ByteWriter writer) {
    writer.writeVarInt(1 + ByteWriter.measureSignedVarLong(value));
    writer.writeByte(TAG).writeSignedVarLong(value);
  }

  /** Returns whether a unit is absent or a counter, and not a {@link SplitCounter}'s marker. */
  public static boolean isCounter(byte @Nullable [] data, int offset) {
    return data == null || data[offset] == (byte) TAG;
  }

  public static long decode(byte @Nullable [] value) {
    return value == null ? 0 : decode(value, 0);
  }

  /**
   * Decodes the counter that starts at {@code offset}.
   *
   * @throws MalformedDataException if the value is truncated, or a {@link SplitCounter}'s marker
   */
  public static long decode(byte[] data, int offset) {
    if (SplitCounter.isMarker(data, offset, data.length - offset)) {
      throw new MalformedDataException("expected a counter, but found the marker of a split one");
    }
    long zigzag = 0;
    for (int index = offset + 1, shift = 0; index < data.length; index++, shift += 7) {
      zigzag |= (data[index] & 0x7FL) << shift;
      if (data[index] >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new MalformedDataException("a counter is truncated");
  }
}

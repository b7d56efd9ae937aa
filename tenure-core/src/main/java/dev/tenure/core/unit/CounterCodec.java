package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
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
    return new ByteWriter(11).writeByte(TAG).writeSignedVarLong(value).toByteArray();
  }

  public static long decode(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value, 1, value.length - 1).readSignedVarLong();
  }
}

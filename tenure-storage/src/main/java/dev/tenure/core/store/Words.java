package dev.tenure.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Unaligned integers inside a slab, in the processor's byte order unless named otherwise. */
final class Words {
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private Words() {}

  static int getUnsignedShort(byte[] data, int offset) {
    return (char) CHAR.get(data, offset);
  }

  static void setUnsignedShort(byte[] data, int offset, int value) {
    Objects.checkIndex(value, 1 << Character.SIZE);
    CHAR.set(data, offset, (char) value);
  }

  static int getInt(byte[] data, int offset) {
    return (int) INT.get(data, offset);
  }

  static int getBigEndianInt(byte[] data, int offset) {
    return (int) BIG_ENDIAN_INT.get(data, offset);
  }

  static void setInt(byte[] data, int offset, int value) {
    INT.set(data, offset, value);
  }

  static long getLong(byte[] data, int offset) {
    return (long) LONG.get(data, offset);
  }

  static void setLong(byte[] data, int offset, long value) {
    LONG.set(data, offset, value);
  }
}

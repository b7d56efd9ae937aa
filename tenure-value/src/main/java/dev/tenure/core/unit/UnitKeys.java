package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The keys of a context's units. Keys sort as unsigned bytes, and the first byte is the kind.
 *
 * <p>Everything below {@link #ENTRIES} is the context's summary, which one fetch brings. Arrays
 * that hold keys or values are never modified, here or anywhere else.
 */
@SuppressWarnings("MutablePublicArray")
public final class UnitKeys {
  /** The lower bound of all keys. */
  public static final byte[] MIN = {};

  /**
   * The exclusive upper bound of all keys, except those of {@link SystemContexts#DISPLACEMENTS}.
   */
  public static final byte[] MAX = {(byte) 0xFF};

  /** The exclusive upper bound of all keys in a store, which include encoded context keys. */
  public static final byte[] STORE_END = {-1, -1, -1, -1, -1, -1};

  public static final Comparator<byte[]> ORDER = UnitKeys::compare;

  /** The {@link Header}. It sorts first, so access to a context starts with its level. */
  public static final byte[] HEADER = {0};

  /** The prefix of the units that dominator maintenance keeps. */
  public static final byte[] DOMINANCE = {2};

  /** The prefix of fields and of the sizes of collections. */
  public static final byte[] FIELDS = {3};

  /** The prefix of ownership edges, which the member stores. */
  public static final byte[] OWNERS = {4};

  /** The prefix of the entries of all collections. */
  public static final byte[] ENTRIES = {5};

  /** The exclusive upper bound of the keys of an application context that a run may read. */
  public static final byte[] END = {6};

  /** The prefix of the lists of shards that have standing access to a unit. */
  public static final byte[] HOLDERS = {7};

  /** The length of {@link #createFieldKey}'s result. */
  public static final int FIELD_KEY_LENGTH = 5;

  /** The length of {@link #createEntryPrefix}'s result. */
  public static final int ENTRY_PREFIX_LENGTH = 5;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final VarHandle HALF_WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private UnitKeys() {}

  /** Returns the key of a field's value or, for a collection, of its size. */
  public static byte[] createFieldKey(int fieldId) {
    return new ByteWriter(FIELD_KEY_LENGTH).writeRaw(FIELDS).writeInt(fieldId).getBuffer();
  }

  /** Returns the prefix of the keys of one collection's entries. */
  public static byte[] createEntryPrefix(int fieldId) {
    return new ByteWriter(ENTRY_PREFIX_LENGTH).writeRaw(ENTRIES).writeInt(fieldId).getBuffer();
  }

  public static byte[] createOwnerKey(ContextKey owner) {
    ByteWriter writer = new ByteWriter(32).writeRaw(OWNERS);
    owner.writeTo(writer);
    return writer.toByteArray();
  }

  public static ContextKey parseOwnerKey(byte[] key) {
    return ContextKey.readFrom(new ByteReader(key, 1, key.length - 1));
  }

  public static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, key, prefix.length, suffix.length);
    return key;
  }

  /** Returns the least key that is greater than {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the least key that is greater than every key that starts with {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  public static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** Hashes the key inside {@code data}. Every bit of the result depends on every byte. */
  public static int hashKey(byte[] data, int offset, int length) {
    long hash = length;
    for (int index = 0; index < length; index += Long.BYTES) {
      hash = (hash ^ packWord(data, offset + index, length - index)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> Integer.SIZE;
    }
    return (int) ((hash * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }

  public static int compare(byte[] left, byte[] right) {
    return compare(left, 0, left.length, right);
  }

  /** Compares a key inside {@code data} with {@code key}. */
  public static int compare(byte[] data, int offset, int length, byte[] key) {
    return compare(data, offset, length, key, 0, key.length);
  }

  /**
   * Compares two keys inside arrays. Keys differ early, where a loop beats the JDK's vector code.
   */
  public static int compare(
      byte[] data, int offset, int length, byte[] keyData, int keyOffset, int keyLength) {
    int commonLength = Math.min(length, keyLength);
    if (commonLength < Long.BYTES) {
      for (int index = 0; index < commonLength; index++) {
        if (data[offset + index] != keyData[keyOffset + index]) {
          return (data[offset + index] & 0xFF) - (keyData[keyOffset + index] & 0xFF);
        }
      }
      return length - keyLength;
    }
    // The last word overlaps the one before it.
    int lastIndex = commonLength - Long.BYTES;
    for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
      long word = (long) WORD.get(data, offset + index);
      long keyWord = (long) WORD.get(keyData, keyOffset + index);
      if (word != keyWord) {
        return Long.compareUnsigned(word, keyWord);
      } else if (index == lastIndex) {
        return length - keyLength;
      }
    }
  }

  /**
   * Returns the first 8 of the {@code length} bytes at {@code offset}, big-endian and padded with
   * zeros. If the words of two keys differ, their unsigned order is that of the keys.
   */
  public static long packWord(byte[] data, int offset, int length) {
    if (length <= 0) {
      return 0;
    }
    return offset <= data.length - Long.BYTES
        ? readPaddedWord(data, offset, length)
        : packShortWord(data, offset, length);
  }

  private static long packShortWord(byte[] data, int offset, int length) {
    if (length >= Integer.BYTES) {
      // The two halves overlap.
      long low = Integer.toUnsignedLong((int) HALF_WORD.get(data, offset + length - Integer.BYTES));
      return (long) (int) HALF_WORD.get(data, offset) << Integer.SIZE
          | low << (Long.SIZE - Byte.SIZE * length);
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (data[offset + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
    }
    return word;
  }

  /** Like {@link #packWord}, but with one load, so {@code data} needs 8 bytes at {@code offset}. */
  public static long readPaddedWord(byte[] data, int offset, int length) {
    long word = (long) WORD.get(data, offset);
    return length >= Long.BYTES ? word : word & ~(-1L >>> (Byte.SIZE * length));
  }
}

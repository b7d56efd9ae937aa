package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.Wtf8;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a context: the id of its topmost context class and its own id.
 *
 * <p>Class ids from 0 to {@link #MAX_SYSTEM_CLASS_ID} name {@link SystemContexts}.
 */
public final class ContextKey implements Comparable<ContextKey> {
  public static final int MAX_SYSTEM_CLASS_ID = 255;

  private static final int INLINE_BYTES = 2 * Long.BYTES;

  /** By class id, the system contexts with an empty id, which are in most log entries. */
  private static final ContextKey[] SYSTEM_KEYS = new ContextKey[MAX_SYSTEM_CLASS_ID + 1];

  static {
    Arrays.setAll(SYSTEM_KEYS, classId -> new ContextKey(classId, ""));
  }

  private final int classId;
  private final int placementHash;

  // The id's WTF-8 bytes. The first 16 are inline, big-endian and padded with zeros, so that most
  // keys are one object and a comparison costs one cache miss.
  private final int length;
  private final long firstWord;
  private final long secondWord;
  private final byte @Nullable [] tail;

  public ContextKey(int classId, String id) {
    this(classId, Wtf8.encode(id));
  }

  private ContextKey(int classId, byte[] id) {
    this(classId, id, 0, id.length);
  }

  private ContextKey(int classId, byte[] data, int offset, int length) {
    this.classId = classId;
    this.placementHash = computePlacementHash(classId, data, offset, length);
    this.length = length;
    this.firstWord = UnitKeys.packWord(data, offset, length);
    this.secondWord = UnitKeys.packWord(data, offset + Long.BYTES, length - Long.BYTES);
    this.tail =
        length > INLINE_BYTES
            ? Arrays.copyOfRange(data, offset + INLINE_BYTES, offset + length)
            : null;
  }

  /**
   * Returns the {@link #hashCode} of the key whose id is inside {@code data}: FNV-1a with a
   * multiplicative finalizer. Stored data depends on this function.
   */
  public static int computePlacementHash(int classId, byte[] data, int offset, int length) {
    long hash = 0xCBF29CE484222325L ^ classId;
    for (int index = offset; index < offset + length; index++) {
      hash = (hash ^ (data[index] & 0xFF)) * 0x100000001B3L;
    }
    return (int) (((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> 33);
  }

  public static ContextKey readFrom(ByteReader reader) {
    int classId = reader.readInt();
    int length = reader.readVarInt();
    if (length == 0 && isSystemClass(classId)) {
      return SYSTEM_KEYS[classId];
    }
    return new ContextKey(classId, reader.getBuffer(), reader.skipBytes(length), length);
  }

  public void writeTo(ByteWriter writer) {
    writeId(writer.writeInt(classId).writeVarInt(length));
  }

  /** Returns what {@link #writeTo} writes. */
  public byte[] encode() {
    ByteWriter writer = new ByteWriter(2 * INLINE_BYTES + length);
    writeTo(writer);
    return writer.toByteArray();
  }

  /** Returns whether the encoded key at {@code offset} is this one. */
  public boolean isEncodedAt(byte[] data, int offset) {
    if (length > Byte.MAX_VALUE) {
      byte[] encoded = encode();
      int end = Math.min(data.length, offset + encoded.length);
      return Arrays.equals(data, offset, end, encoded, 0, encoded.length);
    }
    int idOffset = offset + Integer.BYTES + 1;
    return (int) (UnitKeys.packWord(data, offset, Integer.BYTES) >>> Integer.SIZE) == classId
        && data[idOffset - 1] == length
        && UnitKeys.packWord(data, idOffset, length) == firstWord
        && UnitKeys.packWord(data, idOffset + Long.BYTES, length - Long.BYTES) == secondWord
        && (tail == null
            || UnitKeys.compare(data, idOffset + INLINE_BYTES, tail.length, tail) == 0);
  }

  public int getClassId() {
    return classId;
  }

  public String getId() {
    ByteWriter writer = new ByteWriter(Math.max(length, INLINE_BYTES));
    writeId(writer);
    return Wtf8.decode(writer.getBuffer(), 0, length);
  }

  /** Returns the size of the class id and the id together. */
  public int getByteCount() {
    return Integer.BYTES + length;
  }

  public boolean isSystem() {
    return isSystemClass(classId);
  }

  public static boolean isSystemClass(int classId) {
    return classId >= 0 && classId <= MAX_SYSTEM_CLASS_ID;
  }

  /** Returns the shard that holds this context's directory entry. */
  public int getHashShard(int shardCount) {
    // The high bits choose the shard, so that the low bits still spread within a shard's hash
    // table.
    return (int) (((long) placementHash * shardCount) >>> 31);
  }

  @Override
  public int compareTo(ContextKey other) {
    if (classId != other.classId) {
      return Integer.compare(classId, other.classId);
    } else if (firstWord != other.firstWord) {
      return Long.compareUnsigned(firstWord, other.firstWord);
    } else if (secondWord != other.secondWord) {
      return Long.compareUnsigned(secondWord, other.secondWord);
    }
    int order = Arrays.compareUnsigned(tail, other.tail);
    return order != 0 ? order : Integer.compare(length, other.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ContextKey key
        && firstWord == key.firstWord
        && secondWord == key.secondWord
        && classId == key.classId
        && length == key.length
        && (tail == null || Arrays.equals(tail, key.tail));
  }

  @Override
  public int hashCode() {
    return placementHash;
  }

  @Override
  public String toString() {
    return Integer.toHexString(classId) + "/" + getId();
  }

  private void writeId(ByteWriter writer) {
    int end = writer.getSize() + length;
    writer.writeLong(firstWord).writeLong(secondWord);
    if (tail != null) {
      writer.writeRaw(tail);
    }
    writer.truncate(end);
  }
}

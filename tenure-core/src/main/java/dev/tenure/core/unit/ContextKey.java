package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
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

  private final int classId;
  private final int placementHash;

  // The id's UTF-8 bytes. The first 16 are inline, big-endian and padded with zeros, so that most
  // keys are one object and a comparison costs one cache miss.
  private final int length;
  private final long firstWord;
  private final long secondWord;
  private final byte @Nullable [] tail;

  public ContextKey(int classId, String id) {
    this(classId, id.getBytes(StandardCharsets.UTF_8));
  }

  private ContextKey(int classId, byte[] id) {
    this.classId = classId;
    this.placementHash = computePlacementHash(classId, id);
    this.length = id.length;
    this.firstWord = UnitKeys.packWord(id, 0, length);
    this.secondWord = UnitKeys.packWord(id, Long.BYTES, length - Long.BYTES);
    this.tail = id.length > INLINE_BYTES ? Arrays.copyOfRange(id, INLINE_BYTES, id.length) : null;
  }

  /** FNV-1a with a multiplicative finalizer. Stored data depends on this function. */
  private static int computePlacementHash(int classId, byte[] id) {
    long hash = 0xCBF29CE484222325L ^ classId;
    for (byte next : id) {
      hash = (hash ^ (next & 0xFF)) * 0x100000001B3L;
    }
    return (int) (((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> 33);
  }

  public static ContextKey readFrom(ByteReader reader) {
    return new ContextKey(reader.readInt(), reader.readBytes());
  }

  public void writeTo(ByteWriter writer) {
    writeId(writer.writeInt(classId).writeVarInt(length));
  }

  public int getClassId() {
    return classId;
  }

  public String getId() {
    ByteWriter writer = new ByteWriter(Math.max(length, INLINE_BYTES));
    writeId(writer);
    return new String(writer.getBuffer(), 0, length, StandardCharsets.UTF_8);
  }

  /** Returns the size of the class id and the id together. */
  public int getByteCount() {
    return Integer.BYTES + length;
  }

  public boolean isSystem() {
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

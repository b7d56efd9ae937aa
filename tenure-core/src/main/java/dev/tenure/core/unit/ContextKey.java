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

  private final int classId;
  private final byte[] id;
  private final int placementHash;

  public ContextKey(int classId, String id) {
    this(classId, id.getBytes(StandardCharsets.UTF_8));
  }

  private ContextKey(int classId, byte[] id) {
    this.classId = classId;
    this.id = id;
    this.placementHash = computePlacementHash(classId, id);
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
    writer.writeInt(classId).writeBytes(id);
  }

  public int getClassId() {
    return classId;
  }

  public String getId() {
    return new String(id, StandardCharsets.UTF_8);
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
    int order = Integer.compare(classId, other.classId);
    return order != 0 ? order : Arrays.compareUnsigned(id, other.id);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ContextKey key
        && placementHash == key.placementHash
        && classId == key.classId
        && Arrays.equals(id, key.id);
  }

  @Override
  public int hashCode() {
    return placementHash;
  }

  @Override
  public String toString() {
    return Integer.toHexString(classId) + "/" + getId();
  }
}

package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.Collection;

/**
 * An immutable set of contexts, stored as their sorted hashes. A collision makes it contain a
 * further context, which can only delay a writer or repeat a read.
 */
public final class ContextHashes {
  private final int[] hashes;

  private ContextHashes(int[] hashes) {
    this.hashes = hashes;
  }

  public static ContextHashes of(Collection<ContextKey> contexts) {
    return new ContextHashes(contexts.stream().mapToInt(ContextKey::hashCode).sorted().toArray());
  }

  public static ContextHashes readFrom(ByteReader reader) {
    int[] hashes = new int[reader.readCount()];
    int hash = 0;
    for (int index = 0; index < hashes.length; index++) {
      hash += reader.readVarInt();
      hashes[index] = hash;
    }
    return new ContextHashes(hashes);
  }

  /** Writes the differences between consecutive hashes, none of which is negative. */
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(hashes.length);
    int previousHash = 0;
    for (int hash : hashes) {
      writer.writeVarInt(hash - previousHash);
      previousHash = hash;
    }
  }

  /** Takes time in proportion to the size of {@code other}. */
  public boolean containsAny(ContextHashes other) {
    return Arrays.stream(other.hashes).anyMatch(this::containsHash);
  }

  boolean contains(ContextKey context) {
    return containsHash(context.hashCode());
  }

  private boolean containsHash(int hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }
}

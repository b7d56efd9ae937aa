package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.ReadSnapshot;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.Collection;

/**
 * An immutable set of contexts, stored as their sorted hashes. A collision makes it contain a
 * further context, which can only delay a writer or repeat a read.
 */
public final class ContextHashes {
  /** Contains every context that snapshots cover. */
  public static final ContextHashes ALL = new ContextHashes(new int[0], /* isAll= */ true);

  private final int[] hashes;
  private final boolean isAll;

  private ContextHashes(int[] hashes, boolean isAll) {
    this.hashes = hashes;
    this.isAll = isAll;
  }

  public static ContextHashes of(Collection<ContextKey> contexts) {
    return new ContextHashes(
        contexts.stream().mapToInt(ContextKey::hashCode).sorted().toArray(), false);
  }

  public static ContextHashes readFrom(ByteReader reader) {
    int[] hashes = new int[reader.readCount()];
    int hash = 0;
    for (int index = 0; index < hashes.length; index++) {
      hash += reader.readVarInt();
      hashes[index] = hash;
    }
    return new ContextHashes(hashes, reader.readBoolean());
  }

  /** Writes the differences between consecutive hashes, none of which is negative. */
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(hashes.length);
    int previousHash = 0;
    for (int hash : hashes) {
      writer.writeVarInt(hash - previousHash);
      previousHash = hash;
    }
    writer.writeBoolean(isAll);
  }

  /** Returns {@link Integer#MAX_VALUE} for {@link #ALL}. */
  public int getCount() {
    return isAll ? Integer.MAX_VALUE : hashes.length;
  }

  public long countBytes() {
    return (long) Integer.BYTES * hashes.length;
  }

  /** Takes time in proportion to the size of {@code other}. Neither set may be {@link #ALL}. */
  public boolean containsAny(ContextHashes other) {
    return Arrays.stream(other.hashes).anyMatch(this::containsHash);
  }

  boolean contains(ContextKey context) {
    return isAll ? ReadSnapshot.coversContext(context) : containsHash(context.hashCode());
  }

  private boolean containsHash(int hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }
}

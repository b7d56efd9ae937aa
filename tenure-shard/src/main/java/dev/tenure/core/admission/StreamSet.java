package dev.tenure.core.admission;

import dev.tenure.core.unit.OutboxKeys.StreamId;

/**
 * A set of streams in 11 to 21 bytes each, stored as 63-bit hashes. A collision makes it contain a
 * further stream.
 */
final class StreamSet {
  private long[] hashes = new long[8];
  private int size;

  void add(StreamId id) {
    if (4 * (size + 1) > 3 * hashes.length) {
      long[] oldHashes = hashes;
      hashes = new long[2 * oldHashes.length];
      for (long hash : oldHashes) {
        if (hash != 0) {
          hashes[findSlot(hash)] = hash;
        }
      }
    }
    long hash = computeHash(id);
    int slot = findSlot(hash);
    size += hashes[slot] == 0 ? 1 : 0;
    hashes[slot] = hash;
  }

  boolean contains(StreamId id) {
    return hashes[findSlot(computeHash(id))] != 0;
  }

  /** Returns the slot of {@code hash}, or the free one that it would take. */
  private int findSlot(long hash) {
    int mask = hashes.length - 1;
    int slot = (int) (hash >>> Integer.SIZE) & mask;
    while (hashes[slot] != 0 && hashes[slot] != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** The nonce is random already. */
  private static long computeHash(StreamId id) {
    return (id.nonce() ^ (id.sentMs() << 1)) | 1;
  }
}

package dev.tenure.core.access;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An intrusive hash table, which allocates nothing for an entry. The caller walks a chain and
 * compares the keys itself, so that a look-up needs no key object and no virtual call.
 */
public final class HashChains<E extends HashChains.Entry<E>> {
  private static final int INITIAL_BUCKET_COUNT = 64;

  /** An element of at most one table. */
  public abstract static class Entry<E extends Entry<E>> {
    int hash;
    @Nullable E nextInChain;

    /** Returns the next entry that was added with the same hash, or null. */
    public final @Nullable E findNextMatch() {
      return findMatch(nextInChain, hash);
    }
  }

  private @Nullable E[] buckets = createBuckets(INITIAL_BUCKET_COUNT);
  private int size;

  // The additions since the last review of the capacity, and the largest size since then.
  private int additionCount;
  private int maxSize;

  public int getSize() {
    return size;
  }

  int getBucketCount() {
    return buckets.length;
  }

  /** Returns an entry that was added with {@code hash}, or null. */
  public @Nullable E findFirstMatch(int hash) {
    return findMatch(buckets[getBucketIndex(hash)], hash);
  }

  public void addEntry(E entry, int hash) {
    maxSize = Math.max(maxSize, ++size);
    if (size > buckets.length / 2) {
      resizeBuckets(2 * buckets.length);
    } else if (++additionCount > buckets.length) {
      // After one large event, each look-up in the sparse array would miss the processor's cache.
      resizeBuckets(
          Math.clamp(8L * Integer.highestOneBit(maxSize), INITIAL_BUCKET_COUNT, buckets.length));
    }
    entry.hash = hash;
    linkEntry(entry);
  }

  /** Has no effect if {@code entry} is absent. */
  @SuppressWarnings("ReferenceEquality")
  public void removeEntry(E entry) {
    int index = getBucketIndex(entry.hash);
    E previous = null;
    for (E current = buckets[index]; current != null; current = current.nextInChain) {
      if (current == entry) {
        if (previous == null) {
          buckets[index] = entry.nextInChain;
        } else {
          previous.nextInChain = entry.nextInChain;
        }
        entry.nextInChain = null;
        size--;
        return;
      }
      previous = current;
    }
  }

  /** Returns a copy of the entries, in an order that depends only on their hashes and history. */
  public List<E> listEntries() {
    List<E> entries = new ArrayList<>(size);
    for (E first : buckets) {
      for (E entry = first; entry != null; entry = entry.nextInChain) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static <E extends Entry<E>> @Nullable E findMatch(@Nullable E first, int hash) {
    E entry = first;
    while (entry != null && entry.hash != hash) {
      entry = entry.nextInChain;
    }
    return entry;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static <E extends Entry<E>> @Nullable E[] createBuckets(int bucketCount) {
    return (E[]) new Entry[bucketCount];
  }

  private void resizeBuckets(int bucketCount) {
    additionCount = 0;
    maxSize = size;
    if (bucketCount != buckets.length) {
      List<E> entries = listEntries();
      buckets = createBuckets(bucketCount);
      entries.forEach(this::linkEntry);
    }
  }

  private void linkEntry(E entry) {
    int index = getBucketIndex(entry.hash);
    entry.nextInChain = buckets[index];
    buckets[index] = entry;
  }

  private int getBucketIndex(int hash) {
    return hash & (buckets.length - 1);
  }
}

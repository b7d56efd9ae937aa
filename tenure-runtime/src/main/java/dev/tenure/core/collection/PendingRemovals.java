package dev.tenure.core.collection;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The elements that a list has removed in ascending order, and that are still stored. */
final class PendingRemovals {
  /** How many removed elements precede the element at each index, and those after it. */
  private final NavigableMap<Integer, Integer> countsByIndex = new TreeMap<>();

  private final BitSet storedIndexes = new BitSet();
  private int count;

  /** Removes the element at {@code index}, which is at least that of the previous call. */
  void addIndex(int index) {
    storedIndexes.set(index + count);
    countsByIndex.put(index, ++count);
  }

  int getCount() {
    return count;
  }

  long toStoredIndex(int index) {
    Map.Entry<Integer, Integer> preceding = countsByIndex.floorEntry(index);
    return preceding == null ? index : (long) index + preceding.getValue();
  }

  BitSet toStoredIndexes() {
    return storedIndexes;
  }
}

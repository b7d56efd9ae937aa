package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Ranges of one context's keys that had no committed unit at some time after a snapshot began. The
 * log has every unit that appears in them, so the snapshot skips them. It would otherwise follow
 * the tail of a queue, and never end if the queue moves faster than it copies.
 */
final class KeyGaps {
  private final UnitStore store;

  private final NavigableMap<byte[], byte[]> endsByStart = new TreeMap<>(UnitKeys.ORDER);

  KeyGaps(UnitStore store) {
    this.store = store;
  }

  /**
   * Adds the gap after the last key with each prefix of {@code key}. Keys that grow with time, such
   * as a queue's indexes or one tenant's timestamps, end at such a gap.
   */
  void addGapsAfter(ContextKey context, byte[] key, UndoIndex undoIndex) {
    byte[] prefixEnd = UnitKeys.STORE_END;
    while (true) {
      List<Unit> lastUnits = store.scanUnits(context, key, prefixEnd, /* isDescending= */ true, 1);
      if (lastUnits.isEmpty()) {
        return;
      }
      byte[] lastKey = lastUnits.getFirst().key();
      addGap(context, UnitKeys.getSuccessor(lastKey), undoIndex);
      int commonLength = Arrays.mismatch(key, lastKey);
      if (commonLength < 0 || commonLength == key.length) {
        return;
      }
      // Prefixes up to commonLength have the same last key, whose next byte exceeds that of key.
      prefixEnd = Arrays.copyOf(key, commonLength + 1);
      prefixEnd[commonLength]++;
    }
  }

  /** Returns the least key from {@code key} on that is in no gap. */
  byte[] skipGaps(byte[] key) {
    byte[] nextKey = key;
    while (!endsByStart.isEmpty() && UnitKeys.compare(endsByStart.firstKey(), nextKey) <= 0) {
      byte[] end = endsByStart.pollFirstEntry().getValue();
      nextKey = UnitKeys.compare(end, nextKey) > 0 ? end : nextKey;
    }
    return nextKey;
  }

  /**
   * Returns the start of the first gap that has not been skipped, or {@link UnitKeys#STORE_END}.
   */
  byte[] getNextStart() {
    return endsByStart.isEmpty() ? UnitKeys.STORE_END : endsByStart.firstKey();
  }

  void clearGaps() {
    endsByStart.clear();
  }

  private void addGap(ContextKey context, byte[] start, UndoIndex undoIndex) {
    List<Unit> nextUnits = store.scanUnits(context, start, UnitKeys.STORE_END, false, 1);
    byte[] end = nextUnits.isEmpty() ? UnitKeys.STORE_END : nextUnits.getFirst().key();
    // The removal of a unit may not have committed yet.
    byte[] changedKey = undoIndex.findChangedKey(context, start);
    if (changedKey != null && UnitKeys.compare(changedKey, end) < 0) {
      end = changedKey;
    }
    Map.Entry<byte[], byte[]> previous = endsByStart.floorEntry(start);
    if (previous == null || UnitKeys.compare(previous.getValue(), end) < 0) {
      endsByStart.put(start, end);
    }
  }
}

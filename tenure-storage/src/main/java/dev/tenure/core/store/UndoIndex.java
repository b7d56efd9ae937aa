package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the committed values of the units that a leader has changed, until its next change. A
 * snapshot asks in the order of hashes, so only the undos of one range of hashes are sorted.
 */
final class UndoIndex {
  /** The hashes of a range have these bits in common. */
  private static final int RANGE_MASK = -1 << (Integer.SIZE - 6);

  private final UndoLog undos;

  /** Covers the later undo logs, if there are any. */
  private final @Nullable UndoIndex laterIndex;

  /** The least hash of the range, or a number that is none. */
  private int rangeStart = ~RANGE_MASK;

  /** Sorted, so the undos of a context are in log order among those with its hash. */
  private long[] hashesAndLocations = {};

  private @Nullable ContextKey selectedContext;

  /** By key, the location of the first undo of each changed unit of the selected context. */
  private final NavigableMap<byte[], Integer> selectedLocations = new TreeMap<>(UnitKeys.ORDER);

  /** Indexes {@code logs}, which are in log order and at least one. */
  UndoIndex(List<UndoLog> logs) {
    this.undos = logs.getFirst();
    this.laterIndex = logs.size() == 1 ? null : new UndoIndex(logs.subList(1, logs.size()));
  }

  /** Returns whether a row with {@code hash} has changed. */
  boolean hasUndos(int hash) {
    return hasHash(findFirstIndex(hash), hash) || (laterIndex != null && laterIndex.hasUndos(hash));
  }

  /** Returns the least changed key of {@code context} from {@code from} on, or null. */
  byte @Nullable [] findChangedKey(ContextKey context, byte[] from) {
    selectContext(context);
    byte[] key = selectedLocations.ceilingKey(from);
    byte[] laterKey = laterIndex == null ? null : laterIndex.findChangedKey(context, from);
    return key == null || (laterKey != null && UnitKeys.compare(laterKey, key) < 0)
        ? laterKey
        : key;
  }

  /** Returns the committed value of a changed unit, or null if it was absent. */
  byte @Nullable [] readCommittedValue(ContextKey context, byte[] key) {
    selectContext(context);
    Integer location = selectedLocations.get(key);
    return location != null
        ? undos.readUndo(location).copyValue()
        : Objects.requireNonNull(laterIndex).readCommittedValue(context, key);
  }

  private void selectContext(ContextKey context) {
    if (context.equals(selectedContext)) {
      return;
    }
    selectedContext = context;
    selectedLocations.clear();
    int hash = RowTable.computeHash(context);
    for (int index = findFirstIndex(hash); hasHash(index, hash); index++) {
      int location = (int) hashesAndLocations[index];
      WriteReader undo = undos.readUndo(location);
      if (context.isEncodedAt(undo.data, undo.contextOffset)) {
        selectedLocations.putIfAbsent(undo.copyKey(), location);
      }
    }
  }

  private int findFirstIndex(int hash) {
    if (rangeStart != (hash & RANGE_MASK)) {
      rangeStart = hash & RANGE_MASK;
      hashesAndLocations = undos.listUndos(rangeStart, RANGE_MASK);
      Arrays.sort(hashesAndLocations);
    }
    int index = Arrays.binarySearch(hashesAndLocations, (long) hash << Integer.SIZE);
    return index < 0 ? ~index : index;
  }

  private boolean hasHash(int index, int hash) {
    return index < hashesAndLocations.length && hashesAndLocations[index] >> Integer.SIZE == hash;
  }
}

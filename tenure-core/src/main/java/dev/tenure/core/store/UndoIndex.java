package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each unit that a leader has changed, the write that restores its committed value. */
final class UndoIndex {
  private final Map<ContextKey, NavigableMap<byte[], Write>> undosByContext = new HashMap<>();

  /** Must be called in log order, since a unit's first undo has its committed value. */
  void addUndo(Write undo) {
    undosByContext
        .computeIfAbsent(undo.context(), _ -> new TreeMap<>(UnitKeys.ORDER))
        .putIfAbsent(undo.key(), undo);
  }

  /** Returns the undos of the keys in {@code [from, to)}, in ascending order. */
  Collection<Write> findUndos(ContextKey context, byte[] from, byte[] to) {
    NavigableMap<byte[], Write> undos = undosByContext.get(context);
    return undos == null ? List.of() : undos.subMap(from, to).values();
  }
}

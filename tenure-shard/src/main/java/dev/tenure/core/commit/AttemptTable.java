package dev.tenure.core.commit;

import dev.tenure.core.access.HashChains;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries by attempt, in the order in which they were added. It allocates nothing for an entry. */
final class AttemptTable<E extends AttemptTable.Entry<E>> {
  /** An element of at most one table. */
  abstract static class Entry<E extends Entry<E>> extends HashChains.Entry<E> {
    final AttemptId attemptId;
    @Nullable E older;
    @Nullable E newer;

    Entry(AttemptId attemptId) {
      this.attemptId = attemptId;
    }
  }

  private final HashChains<E> chains = new HashChains<>();
  private @Nullable E oldest;
  private @Nullable E newest;

  int getSize() {
    return chains.getSize();
  }

  boolean isEmpty() {
    return oldest == null;
  }

  @Nullable E getOldest() {
    return oldest;
  }

  @Nullable E findEntry(AttemptId attemptId) {
    E entry = chains.findFirstMatch(attemptId.hashCode());
    while (entry != null && !entry.attemptId.equals(attemptId)) {
      entry = entry.findNextMatch();
    }
    return entry;
  }

  /** The table must have no entry for the same attempt. */
  void addEntry(E entry) {
    chains.addEntry(entry, entry.attemptId.hashCode());
    entry.older = newest;
    if (newest == null) {
      oldest = entry;
    } else {
      newest.newer = entry;
    }
    newest = entry;
  }

  /** The table must have {@code entry}. */
  void removeEntry(E entry) {
    chains.removeEntry(entry);
    if (entry.older == null) {
      oldest = entry.newer;
    } else {
      entry.older.newer = entry.newer;
    }
    if (entry.newer == null) {
      newest = entry.older;
    } else {
      entry.newer.older = entry.older;
    }
    // A dead entry in the old generation would otherwise keep every later one alive.
    entry.older = null;
    entry.newer = null;
  }

  /** Returns a copy of the entries, oldest first. */
  List<E> listEntries() {
    List<E> entries = new ArrayList<>(getSize());
    for (E entry = oldest; entry != null; entry = entry.newer) {
      entries.add(entry);
    }
    return entries;
  }
}

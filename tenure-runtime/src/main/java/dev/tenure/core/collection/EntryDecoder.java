package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import org.jspecify.annotations.Nullable;

/** Converts an entry to the element that a view presents for it. */
@FunctionalInterface
interface EntryDecoder<T> {
  @Nullable T decodeEntry(EntryStore store, Unit entry);
}

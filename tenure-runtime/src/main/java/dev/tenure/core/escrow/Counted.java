package dev.tenure.core.escrow;

import org.jspecify.annotations.Nullable;

/**
 * A tracked collection, or a view of one, whose size is a counter. Rewritten calls of {@code
 * size()} and {@code isEmpty()} use the counter; the collection's own methods, which library code
 * calls, use {@link Counter#readExact}.
 */
public interface Counted {
  /** Returns the counter, or null for a view of only a part of the collection. */
  @Nullable Counter getSizeCounter();
}

package dev.tenure.core.collection;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;

/** What a collection field needs from the context and the run that it belongs to. */
public interface CollectionHost extends ContextResolver {
  /**
   * Returns the context's units. Every operation calls this, and it throws if the context can no
   * longer be used.
   */
  ContextUnits getUnits();

  /** Returns whether the context will not exist after the run. */
  boolean isDiscarded();

  /** Records one more reference to {@code member}, or throws if the context cannot own it. */
  void addMember(ContextKey member);

  /** Records one reference fewer to {@code member}. */
  void removeMember(ContextKey member);

  /** Charges {@code stepCount} steps to the run. */
  void countSteps(int stepCount);
}

package dev.tenure.core.collection;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import java.util.List;

/** What a collection field needs from the context and the run that it belongs to. */
public interface CollectionHost extends ContextResolver {
  /**
   * Returns the context's units. Every operation calls this, and it throws if the context can no
   * longer be used.
   */
  ContextUnits getUnits();

  /** Returns whether the context will not exist after the run. */
  boolean isDiscarded();

  /**
   * Records one more reference to each of {@code members}, which the caller then writes to a field.
   * If the context cannot own one of them, it throws and records none.
   */
  void addMembers(List<ContextKey> members);

  /** Records one reference fewer to {@code member}. */
  void removeMember(ContextKey member);

  /** Charges {@code stepCount} steps to the run. */
  void countSteps(int stepCount);
}

package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/** A decoded hash table that holds equal keys, or a view of one. See {@link TiedKeys}. */
public interface TiedContainer {
  /** Returns the shape of the table, or null if this is a view. */
  default @Nullable ContainerShape findShape() {
    return null;
  }
}

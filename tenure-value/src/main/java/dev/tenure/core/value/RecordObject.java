package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/**
 * Implemented by every record once it is rewritten, so that its codec needs no reflection. Neither
 * method runs application code, and their names cannot collide with an application's.
 */
public interface RecordObject {
  /** Returns a new array of the components, in order of declaration. */
  @Nullable Object[] tenure$getComponents();

  /** Returns a new record of this class with exactly {@code components}. */
  Object tenure$createRecord(@Nullable Object[] components);
}

package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/** A live view of a collection field. Storing one inside another field would alias the two. */
public interface FieldView {
  /** Returns the name of the field, qualified by its class. */
  String getFieldName();

  /** Returns the shape of the field's collection, or null if this is only a part or projection. */
  @Nullable ContainerShape findShape();

  /**
   * Returns whether the field has been assigned since or its context is deleted, which leaves this
   * an ordinary collection.
   */
  boolean isDetached();

  /** Returns whether this stands for a field that was never assigned, and is empty. */
  boolean isUnassigned();

  /** Returns whether any code of the application tests the field for null. */
  boolean isTestedForNull();
}

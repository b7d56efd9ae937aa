package dev.tenure.core.value;

/** A live view of a collection field. Storing one inside another field would alias the two. */
public interface FieldView {
  /** Returns the name of the field, qualified by its class. */
  String getFieldName();
}

package dev.tenure.core.collection;

import dev.tenure.core.schema.FieldModel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of one context in one run, of which a collection field can hold a view. */
public interface SiblingFields {
  List<FieldModel> listFields();

  @Nullable Object readField(FieldModel field);

  /** Returns the object that the run has read from {@code field} or assigned to it, if any. */
  @Nullable Object peekField(FieldModel field);
}

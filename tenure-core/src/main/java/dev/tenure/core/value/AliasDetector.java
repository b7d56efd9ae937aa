package dev.tenure.core.value;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a mutable object that one run leaves in two locations. Each location would be decoded into
 * its own copy by the next event, which would silently change the program's meaning.
 */
public final class AliasDetector {
  private @Nullable IdentityHashMap<Object, String> fieldNames;

  /**
   * Records that the field {@code fieldName} holds the mutable {@code object}.
   *
   * @throws InvalidValueException if another location holds it too
   */
  public void registerObject(Object object, String fieldName) {
    if (fieldNames == null) {
      fieldNames = new IdentityHashMap<>(4);
    }
    String otherField =
        object instanceof FieldView view ? view.getFieldName() : fieldNames.put(object, fieldName);
    if (otherField != null) {
      String typeName =
          object instanceof FieldView ? "collection" : object.getClass().getSimpleName();
      String locations =
          otherField.equals(fieldName)
              ? "twice in " + fieldName + ", or refers to itself"
              : "both in " + otherField + " and in " + fieldName;
      throw new InvalidValueException(
          "one mutable "
              + typeName
              + " is stored "
              + locations
              + "; store a copy in each location, or make it a @Context to share it");
    }
  }

  /** Like {@link #registerObject} for a collection or map, unless it is unmodifiable. */
  public void registerContainer(Object container, String fieldName) {
    if (!isUnmodifiable(container.getClass().getName())) {
      registerObject(container, fieldName);
    }
  }

  /** The JDK has no type for its unmodifiable collections, so they are recognized by name. */
  private static boolean isUnmodifiable(String className) {
    return className.startsWith("java.util.ImmutableCollections$")
        || className.startsWith("java.util.Collections$Unmodifiable")
        || className.startsWith("java.util.Collections$Empty")
        || className.startsWith("java.util.Collections$Singleton");
  }
}

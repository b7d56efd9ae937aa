package dev.tenure.core.value;

import java.util.Collection;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a mutable object that one run leaves in two locations. Each location would be decoded into
 * its own copy by the next event, which would silently change the program's meaning.
 */
public final class AliasDetector {
  /**
   * The field that holds an object.
   *
   * @param isShared whether the location cannot change the object, so that others like it may hold
   *     it
   * @param indexes the part of a list that the location presents, or null for all of the object
   */
  private record Holder(String fieldName, boolean isShared, @Nullable IndexRange indexes) {
    boolean conflictsWith(Holder other) {
      return !(isShared && other.isShared)
          && (indexes == null || other.indexes == null || indexes.overlaps(other.indexes));
    }
  }

  private record IndexRange(int start, int end) {
    boolean overlaps(IndexRange other) {
      return start < other.end && other.start < end;
    }
  }

  /** A holder and the earlier ones of the same object, with which it does not conflict. */
  private record Holders(Holder last, @Nullable Holders earlier) {}

  /** A container that is not yet registered, and the earlier ones. */
  private record Deferred(Object container, String fieldName, @Nullable Deferred earlier) {}

  private final boolean isFinalState;
  private @Nullable Deferred deferred;
  private @Nullable IdentityHashMap<Object, Holders> holdersByObject;

  public AliasDetector() {
    this(true);
  }

  /**
   * Creates a detector that finds nothing unless {@code isFinalState}, since the code can still
   * move an object.
   */
  public AliasDetector(boolean isFinalState) {
    this.isFinalState = isFinalState;
  }

  boolean isFinalState() {
    return isFinalState;
  }

  /**
   * Records that the field {@code fieldName} holds the mutable {@code object}.
   *
   * @throws InvalidValueException if another location holds it too
   */
  public void registerObject(Object object, String fieldName) {
    registerHolder(object, new Holder(fieldName, false, null));
  }

  /** Like {@link #registerObject} for whatever holds the elements of a collection or map. */
  public void registerContainer(Object container, String fieldName) {
    registerContainer(container, fieldName, false);
  }

  /**
   * Like {@link #registerContainer}, for the container that the run decoded from {@code fieldName}.
   * No two of those are the same, so they are registered only if anything else is.
   */
  public void registerDecodedContainer(Object container, String fieldName) {
    if (holdersByObject == null) {
      deferred = new Deferred(container, fieldName, deferred);
    } else {
      registerContainer(container, fieldName);
    }
  }

  /** Registers a container that is part of a key if {@code isKey}, and then cannot change. */
  void registerContainer(Object container, String fieldName, boolean isKey) {
    ContainerOrigin origin = ContainerOrigin.traceContainer(container);
    Object state = ShapeClassifier.findMutableState(origin.root());
    if (state != null) {
      IndexRange indexes =
          origin.isSubList()
              ? new IndexRange(
                  origin.firstIndex(), origin.firstIndex() + ((Collection<?>) container).size())
              : null;
      registerHolder(state, new Holder(fieldName, isKey || origin.isReadOnly(), indexes));
    }
  }

  private void registerHolder(Object object, Holder holder) {
    if (!isFinalState) {
      return;
    }
    if (object instanceof FieldView view && !view.isDetached()) {
      throw createAliasException(object, view.getFieldName(), holder.fieldName());
    }
    if (holdersByObject == null) {
      holdersByObject = new IdentityHashMap<>(4);
      for (Deferred link = deferred; link != null; link = link.earlier()) {
        registerContainer(link.container(), link.fieldName());
      }
    }
    Holders holders = holdersByObject.get(object);
    for (Holders link = holders; link != null; link = link.earlier()) {
      if (link.last().conflictsWith(holder)) {
        throw createAliasException(object, link.last().fieldName(), holder.fieldName());
      } else if (link.last().indexes() == null && holder.indexes() == null) {
        // Both are shared, and every conflict with this holder is one with the earlier too.
        return;
      }
    }
    holdersByObject.put(object, new Holders(holder, holders));
  }

  private static InvalidValueException createAliasException(
      Object object, String firstField, String secondField) {
    boolean isRuntimeClass =
        object instanceof FieldView
            || object instanceof TiedContainer
            || object instanceof UnorderedMap
            || object instanceof UnorderedSet;
    String locations =
        firstField.equals(secondField)
            ? "twice in " + firstField + ", or refers to itself"
            : "both in " + firstField + " and in " + secondField;
    return new InvalidValueException(
        "one mutable "
            + (isRuntimeClass ? "collection" : object.getClass().getSimpleName())
            + " is stored "
            + locations
            + "; store a copy in each location, or make it a @Context to share it");
  }
}

package dev.tenure.core.collection;

import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.value.ContainerOrigin;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.ContainerShape.Implementation;
import dev.tenure.core.value.Projection;
import dev.tenure.core.value.ShapeClassifier;
import dev.tenure.core.value.Wrapper;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link FieldLayout} for an object that is assigned to a collection field. */
final class LayoutSelector {
  private LayoutSelector() {}

  static FieldLayout selectLayout(
      FieldModel field, @Nullable Object source, SiblingFields siblings) {
    if (source == null) {
      return FieldLayout.Simple.NULL;
    }
    FieldLayout view = findViewLayout(field, source, siblings);
    return view != null ? view : selectByShape(field, ShapeClassifier.classifyStored(source));
  }

  private static FieldLayout selectByShape(FieldModel field, ContainerShape shape) {
    CollectionModel model = field.getCollection();
    boolean hasTrackedEquivalent =
        switch (shape.implementation()) {
          case ARRAY_LIST, LINKED_LIST, ARRAY_DEQUE, HASH -> true;
          case TREE -> shape.comparator() == null && model.findSortedModel() != null;
          default -> false;
        };
    if (!hasTrackedEquivalent || shape.isKeySet()) {
      return FieldLayout.Simple.WHOLE;
    }
    boolean isPlain =
        shape.implementation() == getPlainImplementation(model) && shape.wrapper() == Wrapper.NONE;
    return isPlain ? FieldLayout.Simple.PLAIN : new FieldLayout.Shaped(shape);
  }

  static Implementation getPlainImplementation(CollectionModel model) {
    return switch (model.kind()) {
      case MAP, SET -> Implementation.HASH;
      case SORTED_MAP, SORTED_SET -> Implementation.TREE;
      case LIST -> Implementation.ARRAY_LIST;
      case DEQUE -> Implementation.ARRAY_DEQUE;
    };
  }

  /** Returns null unless {@code source} is a repeatable view of a sibling field's collection. */
  private static @Nullable FieldLayout findViewLayout(
      FieldModel field, Object source, SiblingFields siblings) {
    ContainerOrigin origin = ContainerOrigin.traceContainer(source);
    if ((!origin.isReadOnly() && origin.projections().isEmpty())
        || !origin.projections().stream().allMatch(Projection::isRepeatable)) {
      return null;
    }
    for (FieldModel sibling : siblings.listFields()) {
      if (sibling.getIndex() != field.getIndex() && holdsRoot(sibling, origin, siblings)) {
        return new FieldLayout.View(
            sibling.getId(),
            origin.projections(),
            origin.isReadOnly() ? Wrapper.findByInterface(source) : Wrapper.NONE,
            origin.isReadOnly());
      }
    }
    return null;
  }

  private static boolean holdsRoot(
      FieldModel sibling, ContainerOrigin origin, SiblingFields siblings) {
    Object value = siblings.peekField(sibling);
    if (!(value instanceof Collection || value instanceof Map)) {
      return false;
    }
    ContainerOrigin siblingOrigin = ContainerOrigin.traceContainer(value);
    return siblingOrigin.sharesRoot(origin)
        && siblingOrigin.projections().isEmpty()
        && !siblingOrigin.isReadOnly();
  }
}

package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counted;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.FieldView;
import org.jspecify.annotations.Nullable;

/** A collection or map that presents all or some entries of an {@link EntryStore}. */
interface StoreView extends FieldView, Counted {
  EntryStore getStore();

  /** Returns whether this is the field's collection itself, and no part or projection of it. */
  boolean isWholeField();

  @Override
  default String getFieldName() {
    return getStore().getField().toString();
  }

  @Override
  default @Nullable ContainerShape findShape() {
    return isWholeField() ? getStore().getShape() : null;
  }

  @Override
  default boolean isTestedForNull() {
    return getStore().getField().getField().isAnnotationPresent(TestedForNull.class);
  }

  @Override
  default boolean isDetached() {
    return getStore().isDetached();
  }

  @Override
  default boolean isUnassigned() {
    return getStore().isUnassigned() && isWholeField() && !getStore().getSizeCounter().isPositive();
  }
}

package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counted;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.value.FieldView;
import org.jspecify.annotations.Nullable;

/** A map, set or collection that presents an {@link EntryRange}. */
interface RangeView extends FieldView, Counted {
  EntryRange getRange();

  @Override
  default String getFieldName() {
    return getRange().getStore().getField().toString();
  }

  @Override
  default @Nullable Counter getSizeCounter() {
    return getRange().findSizeCounter();
  }
}

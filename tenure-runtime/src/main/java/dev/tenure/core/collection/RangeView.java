package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import org.jspecify.annotations.Nullable;

/** A map, set or collection that presents an {@link EntryRange}. */
interface RangeView extends StoreView {
  EntryRange getRange();

  @Override
  default EntryStore getStore() {
    return getRange().getStore();
  }

  @Override
  default @Nullable Counter getSizeCounter() {
    return getRange().findSizeCounter();
  }
}

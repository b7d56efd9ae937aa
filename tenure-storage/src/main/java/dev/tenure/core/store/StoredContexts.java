package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import org.jspecify.annotations.Nullable;

/**
 * A live view of the contexts of a store. An iteration follows their hashes and holds no address,
 * so it returns once each context that is present from its start to its end.
 */
final class StoredContexts extends AbstractSet<ContextKey> {
  private final UnitStore store;

  StoredContexts(UnitStore store) {
    this.store = store;
  }

  @Override
  public Iterator<ContextKey> iterator() {
    return new Iterator<>() {
      private final ArrayDeque<ContextKey> batch = new ArrayDeque<>();
      private long nextHash;

      @Override
      public boolean hasNext() {
        while (batch.isEmpty() && nextHash < RowIndex.HASH_END) {
          RowTable table = store.getTable();
          nextHash =
              table.visitSlots(
                  nextHash, slot -> batch.add(table.readContext(RowIndex.getRow(slot))));
        }
        return !batch.isEmpty();
      }

      @Override
      public ContextKey next() {
        if (!hasNext()) {
          throw new NoSuchElementException("no more contexts");
        }
        return batch.remove();
      }
    };
  }

  /** Reports no size, because a stream may be consumed while the store changes. */
  @Override
  public Spliterator<ContextKey> spliterator() {
    return Spliterators.spliteratorUnknownSize(iterator(), Spliterator.DISTINCT);
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return element instanceof ContextKey context
        && store.getTable().findRow(context) != SlabHeap.NULL;
  }

  @Override
  public int size() {
    return store.getTable().getRowCount();
  }
}

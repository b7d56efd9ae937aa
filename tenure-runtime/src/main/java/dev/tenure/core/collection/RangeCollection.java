package dev.tenure.core.collection;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A collection with one element per entry of a range: the values of a map, or the base of a set.
 */
class RangeCollection<E extends @Nullable Object> extends AbstractCollection<E>
    implements RangeView {
  final EntryRange range;
  final EntryStore store;
  private final EntryDecoder<E> decoder;

  RangeCollection(EntryRange range, EntryDecoder<E> decoder) {
    this.range = range;
    this.store = range.getStore();
    this.decoder = decoder;
  }

  @Override
  public EntryRange getRange() {
    return range;
  }

  @Override
  public boolean isWholeField() {
    return false;
  }

  @Override
  public int size() {
    return range.countEntries();
  }

  @Override
  public boolean isEmpty() {
    return range.isEmpty();
  }

  @Override
  public Iterator<E> iterator() {
    return range.iterateEntries(decoder);
  }

  /**
   * Omits the size, so that a stream that ends early claims only what it has read. Like the JDK's,
   * it binds to the content at its first use.
   */
  @Override
  public Spliterator<E> spliterator() {
    return new Spliterators.AbstractSpliterator<E>(Long.MAX_VALUE, Spliterator.ORDERED) {
      private @Nullable Iterator<E> elements;

      @Override
      public boolean tryAdvance(Consumer<? super E> action) {
        if (elements == null) {
          elements = iterator();
        }
        if (!elements.hasNext()) {
          return false;
        }
        action.accept(elements.next());
        return true;
      }
    };
  }

  /** Omits the size, which takes a second scan if the range is bounded. */
  @Override
  public @Nullable Object[] toArray() {
    List<@Nullable Object> elements = new ArrayList<>();
    for (E element : this) {
      elements.add(element);
    }
    return elements.toArray();
  }

  @Override
  public void clear() {
    range.removeEntries();
  }
}

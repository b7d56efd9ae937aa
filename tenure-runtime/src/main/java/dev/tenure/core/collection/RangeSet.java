package dev.tenure.core.collection;

import dev.tenure.core.value.Wrapper;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** A {@link RangeCollection} whose elements are distinct. */
abstract class RangeSet<E extends @Nullable Object> extends RangeCollection<E> implements Set<E> {
  RangeSet(EntryRange range, EntryDecoder<E> decoder) {
    super(range, decoder);
  }

  /**
   * Takes time in proportion to {@code elements}, however large this set is, unless the two can
   * disagree on which keys are equal or valid. Then the larger one decides, as in {@link
   * java.util.AbstractSet}.
   */
  @Override
  public boolean removeAll(Collection<?> elements) {
    @Nullable Object[] removedElements = elements.toArray();
    boolean mayDisagree =
        (store.getModel().keyCodec().isSorted() && Arrays.asList(removedElements).contains(null))
            || store.getModel().keyCodec().getStoredKeys().ignoresScale()
            || (Wrapper.unwrapContainer(elements) instanceof SortedSet<?> sorted
                && (sorted.comparator() != null || !store.getModel().keyCodec().hasOrderedForm()));
    if (mayDisagree && size() <= elements.size()) {
      return removeIf(elements::contains);
    }
    boolean isChanged = false;
    for (Object element : removedElements) {
      isChanged |= remove(element);
    }
    return isChanged;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Set<?> set && set.size() == size() && containsAll(set);
  }

  @Override
  public int hashCode() {
    return stream().mapToInt(Objects::hashCode).sum();
  }
}

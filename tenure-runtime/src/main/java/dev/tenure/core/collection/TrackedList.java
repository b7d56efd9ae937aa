package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The view of a list field. An operation at one end reads neither the other end nor the exact size.
 */
final class TrackedList extends AbstractList<@Nullable Object> implements RandomAccess, StoreView {
  private final ElementSequence sequence;
  private final EntryStore store;

  /** The matches that {@link #removeEachMatch} has yet to remove from the store. */
  private @Nullable PendingRemovals pendingRemovals;

  TrackedList(ElementSequence sequence) {
    this.sequence = sequence;
    this.store = sequence.getStore();
  }

  Iterator<@Nullable Object> createDequeIterator(boolean isDescending) {
    if (store.getField().getField().isAnnotationPresent(AssignedLinkedList.class)) {
      // Format 1 stored a LinkedList without its shape.
      return isDescending ? reversed().iterator() : iterator();
    }
    return new DequeIterator(this, sequence, isDescending);
  }

  @Override
  public EntryStore getStore() {
    return store;
  }

  @Override
  public boolean isWholeField() {
    return true;
  }

  @Override
  public @Nullable Counter getSizeCounter() {
    return pendingRemovals == null ? store.getSizeCounter() : null;
  }

  @Override
  public int size() {
    return store.readSize() - (pendingRemovals == null ? 0 : pendingRemovals.getCount());
  }

  @Override
  public boolean isEmpty() {
    return pendingRemovals == null ? !store.getSizeCounter().isPositive() : size() == 0;
  }

  @Override
  public @Nullable Object get(int index) {
    return sequence.getElement(readPosition(index));
  }

  @Override
  public @Nullable Object getLast() {
    if (isEmpty()) {
      throw new NoSuchElementException(getFieldName() + " is empty");
    }
    return sequence.getElement(sequence.readTail() - 1);
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    return new TrackedListIterator(this, 0);
  }

  @Override
  public ListIterator<@Nullable Object> listIterator(int index) {
    return new TrackedListIterator(this, Objects.checkIndex(index, size() + 1));
  }

  @Override
  public void forEach(Consumer<? super @Nullable Object> action) {
    iterator().forEachRemaining(action);
  }

  int getModCount() {
    return modCount;
  }

  void checkModCount(int expectedModCount) {
    if (modCount != expectedModCount) {
      throw new ConcurrentModificationException(
          getFieldName() + " was modified during an iteration");
    }
  }

  /** Returns whether this stands for an {@code ArrayList}, and not a linked list or a deque. */
  boolean isArrayList() {
    return store.getShape().implementation() == Implementation.ARRAY_LIST;
  }

  @Override
  public @Nullable Object set(int index, @Nullable Object element) {
    Object oldElement = get(index);
    sequence.setElement(readPosition(index), element);
    return oldElement;
  }

  @Override
  public boolean add(@Nullable Object element) {
    return addAll(Collections.singletonList(element));
  }

  @Override
  public void add(int index, @Nullable Object element) {
    addAll(index, Collections.singletonList(element));
  }

  @Override
  public boolean addAll(Collection<?> elements) {
    return appendValues(store.prepareValues(elements));
  }

  @Override
  public boolean addAll(int index, Collection<?> elements) {
    applyPendingRemovals();
    boolean isNearHead = index == 0 || Objects.checkIndex(index, size() + 1) < size() / 2;
    List<EntryStore.OwnedValue> values = store.prepareValues(elements);
    if (values.isEmpty()) {
      countArrayListModification();
      return false;
    }
    modCount++;
    if (isNearHead) {
      sequence.insertShiftingHead(sequence.readHead() + index, values);
    } else {
      sequence.insertShiftingTail(sequence.readHead() + index, values);
    }
    return true;
  }

  private boolean appendValues(List<EntryStore.OwnedValue> values) {
    if (values.isEmpty()) {
      countArrayListModification();
      return false;
    }
    modCount++;
    sequence.insertShiftingTail(sequence.readTail(), values);
    return true;
  }

  @Override
  public @Nullable Object remove(int index) {
    Object element = get(index);
    removeRange(index, index + 1);
    return element;
  }

  @Override
  public @Nullable Object removeLast() {
    applyPendingRemovals();
    Object element = getLast();
    modCount++;
    sequence.removeShiftingTail(sequence.readTail() - 1, 1);
    return element;
  }

  @Override
  protected void removeRange(int fromIndex, int toIndex) {
    applyPendingRemovals();
    if (fromIndex >= toIndex) {
      countArrayListModification();
      return;
    }
    modCount++;
    if (fromIndex == 0 || fromIndex < size() - toIndex) {
      sequence.removeShiftingHead(sequence.readHead() + fromIndex, toIndex - fromIndex);
    } else {
      sequence.removeShiftingTail(sequence.readHead() + fromIndex, toIndex - fromIndex);
    }
  }

  @Override
  public void sort(@Nullable Comparator<? super @Nullable Object> comparator) {
    super.sort(comparator);
    countArrayListModification();
  }

  @Override
  public void replaceAll(UnaryOperator<@Nullable Object> operator) {
    super.replaceAll(operator);
    countArrayListModification();
  }

  /**
   * An {@code ArrayList} also invalidates its sublists and iterators in calls that keep its size.
   */
  private void countArrayListModification() {
    if (isArrayList()) {
      modCount++;
    }
  }

  @Override
  public boolean removeIf(Predicate<? super @Nullable Object> filter) {
    return removeMatches(filter, /* isAtomic= */ true);
  }

  @Override
  public boolean removeAll(Collection<?> elements) {
    return removeMatches(elements::contains, /* isAtomic= */ false);
  }

  @Override
  public boolean retainAll(Collection<?> elements) {
    Objects.requireNonNull(elements);
    return removeMatches(element -> !elements.contains(element), /* isAtomic= */ false);
  }

  /**
   * Compacts the list in one pass, where removal through an iterator would shift once per element.
   *
   * @param isAtomic whether nothing is removed if {@code filter} throws, rather than the earlier
   *     matches. The JDK's classes and methods differ in this
   */
  private boolean removeMatches(Predicate<? super @Nullable Object> filter, boolean isAtomic) {
    BitSet matches = new BitSet();
    int expectedModCount = modCount;
    try {
      for (ListIterator<@Nullable Object> elements = listIterator(); elements.hasNext(); ) {
        matches.set(elements.nextIndex(), filter.test(elements.next()));
      }
    } catch (ConcurrentModificationException e) {
      throw e;
    } catch (RuntimeException e) {
      if (!isAtomic) {
        removeIndexes(matches);
      }
      throw e;
    }
    checkModCount(expectedModCount);
    return removeIndexes(matches);
  }

  /**
   * Hides each match before the next test, since {@code LinkedList} removes it at once. The list is
   * still compacted in one pass.
   */
  boolean removeEachMatch(Predicate<? super @Nullable Object> filter) {
    applyPendingRemovals();
    int size = size();
    boolean hasMatch = false;
    try {
      for (int index = 0; index < size; ) {
        int expectedModCount = modCount;
        boolean isMatch = filter.test(get(index));
        if (modCount != expectedModCount) {
          if (isMatch || index + 1 < size()) {
            throw new ConcurrentModificationException();
          }
          break;
        }
        if (isMatch) {
          pendingRemovals = Objects.requireNonNullElseGet(pendingRemovals, PendingRemovals::new);
          pendingRemovals.addIndex(index);
          hasMatch = true;
          modCount++;
          size--;
        } else {
          index++;
        }
      }
      applyPendingRemovals();
      return hasMatch;
    } catch (RuntimeException | AssertionError e) {
      applyPendingRemovals();
      throw e;
    } finally {
      pendingRemovals = null;
    }
  }

  private long readPosition(int index) {
    return sequence.readHead()
        + (pendingRemovals == null ? index : pendingRemovals.toStoredIndex(index));
  }

  private void applyPendingRemovals() {
    PendingRemovals removals = pendingRemovals;
    if (removals != null) {
      pendingRemovals = null;
      sequence.removeIndexes(removals.toStoredIndexes());
    }
  }

  private boolean removeIndexes(BitSet indexes) {
    if (indexes.isEmpty()) {
      return false;
    }
    modCount++;
    sequence.removeIndexes(indexes);
    return true;
  }
}

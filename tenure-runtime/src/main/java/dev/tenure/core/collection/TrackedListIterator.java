package dev.tenure.core.collection;

import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fail-fast iterator of a {@link TrackedList}. That of {@link java.util.AbstractList} lets
 * {@code forEachRemaining} end early, without an exception, if the action removes an element.
 */
final class TrackedListIterator implements ListIterator<@Nullable Object> {
  private static final int NO_INDEX = -1;

  private final TrackedList list;
  private int nextIndex;
  private int currentIndex = NO_INDEX;
  private int expectedModCount;

  TrackedListIterator(TrackedList list, int nextIndex) {
    this.list = list;
    this.nextIndex = nextIndex;
    this.expectedModCount = list.getModCount();
  }

  /** The JDK's two lists differ after the removal of the last element. */
  @Override
  public boolean hasNext() {
    return list.isArrayList() ? nextIndex != list.size() : nextIndex < list.size();
  }

  @Override
  public boolean hasPrevious() {
    return nextIndex > 0;
  }

  @Override
  public @Nullable Object next() {
    Object element = readElement(nextIndex);
    nextIndex++;
    return element;
  }

  @Override
  public @Nullable Object previous() {
    Object element = readElement(nextIndex - 1);
    nextIndex--;
    return element;
  }

  /**
   * A sublist's iterator calls this in {@code hasNext}, which gives it the final check of an {@code
   * ArrayList}'s.
   */
  @Override
  public int nextIndex() {
    if (list.isArrayList()) {
      list.checkModCount(expectedModCount);
    }
    return nextIndex;
  }

  @Override
  public int previousIndex() {
    return nextIndex - 1;
  }

  @Override
  public void forEachRemaining(Consumer<? super @Nullable Object> action) {
    ListIterator.super.forEachRemaining(action);
    list.checkModCount(expectedModCount);
  }

  @Override
  public void remove() {
    list.remove(requireCurrentIndex());
    nextIndex = currentIndex;
    acceptModification();
  }

  @Override
  public void set(@Nullable Object element) {
    list.set(requireCurrentIndex(), element);
  }

  @Override
  public void add(@Nullable Object element) {
    list.checkModCount(expectedModCount);
    list.add(nextIndex, element);
    nextIndex++;
    acceptModification();
  }

  private @Nullable Object readElement(int index) {
    list.checkModCount(expectedModCount);
    try {
      Object element = list.get(index);
      currentIndex = index;
      return element;
    } catch (IndexOutOfBoundsException e) {
      throw new NoSuchElementException(e);
    }
  }

  private int requireCurrentIndex() {
    if (currentIndex == NO_INDEX) {
      throw new IllegalStateException("remove() and set() must follow next() or previous()");
    }
    list.checkModCount(expectedModCount);
    return currentIndex;
  }

  private void acceptModification() {
    currentIndex = NO_INDEX;
    expectedModCount = list.getModCount();
  }
}

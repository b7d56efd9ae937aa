package dev.tenure.core.collection;

import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Visits the positions that a deque field had when the iteration began, as the iterator of {@link
 * java.util.ArrayDeque} does. The code may remove the elements that it has passed.
 */
final class DequeIterator implements Iterator<@Nullable Object> {
  private final TrackedList list;
  private final ElementSequence sequence;
  private final int direction;
  private long nextPosition;
  private int remainingCount;
  private boolean canRemove;

  DequeIterator(TrackedList list, ElementSequence sequence, boolean isDescending) {
    this.list = list;
    this.sequence = sequence;
    this.direction = isDescending ? -1 : 1;
    this.remainingCount = list.size();
    this.nextPosition = sequence.readHead() + (isDescending ? remainingCount - 1 : 0);
  }

  @Override
  public boolean hasNext() {
    return remainingCount > 0;
  }

  @Override
  public @Nullable Object next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Object element = list.get(getIndex(nextPosition));
    nextPosition += direction;
    remainingCount--;
    canRemove = true;
    return element;
  }

  @Override
  public void remove() {
    if (!canRemove) {
      throw new IllegalStateException("remove() must follow next()");
    }
    int index = getIndex(nextPosition - direction);
    list.remove(index);
    // The removal shifts the shorter side.
    nextPosition = sequence.readHead() + (direction > 0 ? index : index - 1);
    canRemove = false;
  }

  private int getIndex(long position) {
    long index = position - sequence.readHead();
    if (index < 0 || index >= list.size()) {
      throw new ConcurrentModificationException(
          list.getFieldName() + " was modified during an iteration");
    }
    return (int) index;
  }
}

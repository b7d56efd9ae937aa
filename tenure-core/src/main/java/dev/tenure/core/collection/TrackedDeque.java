package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counted;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.value.FieldView;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The view of a queue or deque field. Like {@link java.util.ArrayDeque}, it refuses null elements.
 */
final class TrackedDeque extends AbstractCollection<@Nullable Object>
    implements Deque<@Nullable Object>, FieldView, Counted {
  private final TrackedList elements;

  TrackedDeque(TrackedList elements) {
    this.elements = elements;
  }

  TrackedList getElements() {
    return elements;
  }

  @Override
  public String getFieldName() {
    return elements.getFieldName();
  }

  @Override
  public Counter getSizeCounter() {
    return elements.getSizeCounter();
  }

  @Override
  public int size() {
    return elements.size();
  }

  @Override
  public boolean isEmpty() {
    return elements.isEmpty();
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    return elements.iterator();
  }

  @Override
  public Iterator<@Nullable Object> descendingIterator() {
    return elements.reversed().iterator();
  }

  @Override
  public Spliterator<@Nullable Object> spliterator() {
    return elements.spliterator();
  }

  @Override
  public boolean add(@Nullable Object element) {
    return elements.add(Objects.requireNonNull(element, "element"));
  }

  @Override
  public void addFirst(@Nullable Object element) {
    elements.addFirst(Objects.requireNonNull(element, "element"));
  }

  @Override
  public void addLast(@Nullable Object element) {
    add(element);
  }

  @Override
  public void push(@Nullable Object element) {
    addFirst(element);
  }

  @Override
  public boolean offer(@Nullable Object element) {
    return add(element);
  }

  @Override
  public boolean offerFirst(@Nullable Object element) {
    addFirst(element);
    return true;
  }

  @Override
  public boolean offerLast(@Nullable Object element) {
    return add(element);
  }

  @Override
  public @Nullable Object getFirst() {
    return elements.getFirst();
  }

  @Override
  public @Nullable Object getLast() {
    return elements.getLast();
  }

  @Override
  public @Nullable Object element() {
    return getFirst();
  }

  @Override
  public @Nullable Object peek() {
    return peekFirst();
  }

  @Override
  public @Nullable Object peekFirst() {
    return isEmpty() ? null : getFirst();
  }

  @Override
  public @Nullable Object peekLast() {
    return isEmpty() ? null : getLast();
  }

  @Override
  public @Nullable Object remove() {
    return removeFirst();
  }

  @Override
  public @Nullable Object removeFirst() {
    return elements.removeFirst();
  }

  @Override
  public @Nullable Object removeLast() {
    return elements.removeLast();
  }

  @Override
  public @Nullable Object pop() {
    return removeFirst();
  }

  @Override
  public @Nullable Object poll() {
    return pollFirst();
  }

  @Override
  public @Nullable Object pollFirst() {
    return isEmpty() ? null : removeFirst();
  }

  @Override
  public @Nullable Object pollLast() {
    return isEmpty() ? null : removeLast();
  }

  @Override
  public boolean removeFirstOccurrence(@Nullable Object element) {
    return elements.remove(element);
  }

  @Override
  public boolean removeLastOccurrence(@Nullable Object element) {
    return elements.reversed().remove(element);
  }

  @Override
  public boolean removeIf(Predicate<? super @Nullable Object> filter) {
    return elements.removeIf(filter);
  }

  @Override
  public boolean removeAll(Collection<?> others) {
    return elements.removeAll(others);
  }

  @Override
  public boolean retainAll(Collection<?> others) {
    return elements.retainAll(others);
  }

  @Override
  public void clear() {
    elements.clear();
  }
}

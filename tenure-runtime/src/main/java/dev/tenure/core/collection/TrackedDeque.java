package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.hook.NullTestHooks;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Spliterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The view of a queue or deque field. Like {@link java.util.ArrayDeque}, it refuses null elements.
 */
class TrackedDeque extends AbstractCollection<@Nullable Object>
    implements Deque<@Nullable Object>, StoreView {
  final TrackedList list;

  /** {@link #list} or its reverse. */
  final List<@Nullable Object> elements;

  TrackedDeque(TrackedList list, List<@Nullable Object> elements) {
    this.list = list;
    this.elements = elements;
  }

  /** Returns {@code element}, or throws if it cannot be added. */
  @Nullable Object checkElement(@Nullable Object element) {
    return Objects.requireNonNull(NullTestHooks.hideUnassigned(element));
  }

  @Override
  public EntryStore getStore() {
    return list.getStore();
  }

  @Override
  public boolean isWholeField() {
    return elements instanceof TrackedList;
  }

  @Override
  public @Nullable Counter getSizeCounter() {
    return list.getSizeCounter();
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
    return list.createDequeIterator(false);
  }

  @Override
  public Iterator<@Nullable Object> descendingIterator() {
    return list.createDequeIterator(true);
  }

  @Override
  public Spliterator<@Nullable Object> spliterator() {
    return elements.spliterator();
  }

  @Override
  public boolean add(@Nullable Object element) {
    return elements.add(checkElement(element));
  }

  @Override
  public void addFirst(@Nullable Object element) {
    elements.addFirst(checkElement(element));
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
    return removeIf(others::contains);
  }

  @Override
  public boolean retainAll(Collection<?> others) {
    Objects.requireNonNull(others);
    return removeIf(element -> !others.contains(element));
  }

  @Override
  public void clear() {
    elements.clear();
  }
}

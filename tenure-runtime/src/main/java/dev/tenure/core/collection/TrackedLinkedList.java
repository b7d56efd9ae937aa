package dev.tenure.core.collection;

import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The view of a field that was assigned a {@link java.util.LinkedList}: a list and a deque. */
final class TrackedLinkedList extends TrackedDeque implements List<@Nullable Object> {
  TrackedLinkedList(TrackedList list, List<@Nullable Object> elements) {
    super(list, elements);
  }

  @Override
  @Nullable Object checkElement(@Nullable Object element) {
    return element;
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
  public TrackedLinkedList reversed() {
    return new TrackedLinkedList(list, elements.reversed());
  }

  @Override
  public @Nullable Object get(int index) {
    return elements.get(index);
  }

  @Override
  public @Nullable Object set(int index, @Nullable Object element) {
    return elements.set(index, element);
  }

  @Override
  public void add(int index, @Nullable Object element) {
    elements.add(index, element);
  }

  @Override
  public boolean addAll(Collection<?> others) {
    return elements.addAll(others);
  }

  @Override
  public boolean addAll(int index, Collection<?> others) {
    return elements.addAll(index, others);
  }

  @Override
  public @Nullable Object remove(int index) {
    return elements.remove(index);
  }

  @Override
  public boolean removeIf(Predicate<? super @Nullable Object> filter) {
    return list.removeEachMatch(filter);
  }

  @Override
  public void replaceAll(UnaryOperator<@Nullable Object> operator) {
    elements.replaceAll(operator);
  }

  @Override
  public void sort(@Nullable Comparator<? super @Nullable Object> comparator) {
    elements.sort(comparator);
  }

  @Override
  public int indexOf(@Nullable Object element) {
    return elements.indexOf(element);
  }

  @Override
  public int lastIndexOf(@Nullable Object element) {
    return elements.lastIndexOf(element);
  }

  @Override
  public ListIterator<@Nullable Object> listIterator() {
    return elements.listIterator();
  }

  @Override
  public ListIterator<@Nullable Object> listIterator(int index) {
    return elements.listIterator(index);
  }

  @Override
  public List<@Nullable Object> subList(int fromIndex, int toIndex) {
    return elements.subList(fromIndex, toIndex);
  }

  @Override
  @SuppressWarnings("UndefinedEquals") // Both are lists.
  public boolean equals(@Nullable Object other) {
    return elements.equals(other);
  }

  @Override
  public int hashCode() {
    return elements.hashCode();
  }
}

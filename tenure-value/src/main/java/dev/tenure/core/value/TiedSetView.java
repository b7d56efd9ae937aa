package dev.tenure.core.value;

import java.util.AbstractSet;
import java.util.Iterator;
import java.util.SequencedSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Presents a view of a hash table's keys or entries without their {@link HashKey} wrappers. */
final class TiedSetView<E extends @Nullable Object> extends AbstractSet<E>
    implements SequencedSet<E>, TiedContainer {
  private final SequencedSet<E> source;
  private final UnaryOperator<@Nullable Object> wrapper;
  private final UnaryOperator<E> unwrapper;

  TiedSetView(
      SequencedSet<E> source, UnaryOperator<@Nullable Object> wrapper, UnaryOperator<E> unwrapper) {
    this.source = source;
    this.wrapper = wrapper;
    this.unwrapper = unwrapper;
  }

  static <E extends @Nullable Object> Iterator<E> unwrapElements(
      Iterator<E> elements, UnaryOperator<E> unwrapper) {
    return new Iterator<E>() {
      @Override
      public boolean hasNext() {
        return elements.hasNext();
      }

      @Override
      public E next() {
        return unwrapper.apply(elements.next());
      }

      @Override
      public void remove() {
        elements.remove();
      }
    };
  }

  @Override
  public int size() {
    return source.size();
  }

  @Override
  public Iterator<E> iterator() {
    return unwrapElements(source.iterator(), unwrapper);
  }

  @Override
  public Spliterator<E> spliterator() {
    return Spliterators.spliterator(this, Spliterator.DISTINCT | Spliterator.ORDERED);
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return source.contains(wrapElement(element));
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return source.remove(wrapElement(element));
  }

  @Override
  public void clear() {
    source.clear();
  }

  @Override
  public boolean add(E element) {
    return source.add(wrapElement(element));
  }

  @Override
  public void addFirst(E element) {
    source.addFirst(wrapElement(element));
  }

  @Override
  public void addLast(E element) {
    source.addLast(wrapElement(element));
  }

  @Override
  public SequencedSet<E> reversed() {
    return new TiedSetView<E>(source.reversed(), wrapper, unwrapper);
  }

  @SuppressWarnings("unchecked") // Wrapping an element keeps its type.
  private E wrapElement(@Nullable Object element) {
    return (E) wrapper.apply(element);
  }
}

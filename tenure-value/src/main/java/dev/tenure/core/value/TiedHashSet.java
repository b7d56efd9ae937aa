package dev.tenure.core.value;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A hash set with equal elements. Its table holds each element in a {@link HashKey}. */
final class TiedHashSet extends LinkedHashSet<@Nullable Object> implements TiedContainer {
  private static final long serialVersionUID = 1L;

  private final transient ContainerShape shape;
  private final transient HashKey.Factory keyFactory;

  TiedHashSet(ContainerShape shape, HashKey.Factory keyFactory) {
    this.shape = shape;
    this.keyFactory = keyFactory;
  }

  @Override
  public ContainerShape findShape() {
    return shape;
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return super.contains(wrapKey(element));
  }

  @Override
  public boolean add(@Nullable Object element) {
    return super.add(wrapKey(element));
  }

  @Override
  public void addFirst(@Nullable Object element) {
    super.addFirst(wrapKey(element));
  }

  @Override
  public void addLast(@Nullable Object element) {
    super.addLast(wrapKey(element));
  }

  @Override
  public boolean remove(@Nullable Object element) {
    return super.remove(wrapKey(element));
  }

  @Override
  public @Nullable Object getFirst() {
    return HashKey.unwrapKey(super.getFirst());
  }

  @Override
  public @Nullable Object getLast() {
    return HashKey.unwrapKey(super.getLast());
  }

  @Override
  public @Nullable Object removeFirst() {
    return HashKey.unwrapKey(super.removeFirst());
  }

  @Override
  public @Nullable Object removeLast() {
    return HashKey.unwrapKey(super.removeLast());
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    return TiedSetView.<@Nullable Object>unwrapElements(super.iterator(), HashKey::unwrapKey);
  }

  @Override
  public SequencedSet<@Nullable Object> reversed() {
    return new TiedSetView<@Nullable Object>(super.reversed(), this::wrapKey, HashKey::unwrapKey);
  }

  @Override
  public @Nullable Object[] toArray() {
    return listElements().toArray();
  }

  @Override
  public <T extends @Nullable Object> T[] toArray(T[] array) {
    return listElements().toArray(array);
  }

  /** Merges equal elements, as the JDK's method does. */
  @Override
  public Object clone() {
    Collection<@Nullable Object> copy = shape.createCollection(true);
    copy.addAll(this);
    return copy;
  }

  private List<@Nullable Object> listElements() {
    List<@Nullable Object> elements = new ArrayList<>();
    forEach(elements::add);
    return elements;
  }

  private HashKey wrapKey(@Nullable Object element) {
    Iterable<@Nullable Object> wrappers = super::iterator;
    return keyFactory.wrapKey(element, super::contains, wrappers);
  }
}

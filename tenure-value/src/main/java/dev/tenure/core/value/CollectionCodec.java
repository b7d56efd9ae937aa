package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Stores a list, queue or set as one value. */
final class CollectionCodec extends ContainerCodec {
  /** The declared types that this codec supports. */
  static final Set<Class<?>> CLASSES =
      Set.of(
          Iterable.class,
          Collection.class,
          SequencedCollection.class,
          List.class,
          ArrayList.class,
          LinkedList.class,
          Queue.class,
          Deque.class,
          ArrayDeque.class,
          PriorityQueue.class,
          Set.class,
          HashSet.class,
          SequencedSet.class,
          LinkedHashSet.class,
          SortedSet.class,
          NavigableSet.class,
          TreeSet.class,
          EnumSet.class);

  CollectionCodec(ValueType type, ValueCodec elementCodec, ValueCodecs codecs) {
    super(type, elementCodec, codecs);
  }

  @Override
  ContainerShape computeImpliedShape(int tag) {
    boolean isSet = tag == Tag.UNORDERED_SET || tag == Tag.LINKED_SET || tag == Tag.SORTED_SET;
    if (tag == Tag.LIST && !isDeclaredAs(Set.class)) {
      return getImpliedSequence().getShape();
    } else if (!isSet || isDeclaredAs(List.class) || isDeclaredAs(Queue.class)) {
      throw createTagException(tag);
    } else if (isDeclaredAs(EnumSet.class)) {
      return ContainerShape.ofEnum(keyCodec.getType().rawClass());
    } else if (isDeclaredAs(SortedSet.class)
        || (tag == Tag.SORTED_SET && !isDeclaredAs(HashSet.class))) {
      return Implementation.TREE.getShape();
    }
    // A key has no order of its own, whatever its declared type.
    boolean isOrdered = tag != Tag.UNORDERED_SET || isDeclaredAs(SequencedCollection.class);
    return (isOrdered ? Implementation.INSERTION_ORDER : Implementation.HASH).getShape();
  }

  private Implementation getImpliedSequence() {
    if (!isDeclaredAs(Queue.class)) {
      return Implementation.ARRAY_LIST;
    } else if (isDeclaredAs(PriorityQueue.class)) {
      return Implementation.PRIORITY_QUEUE;
    }
    return isDeclaredAs(ArrayDeque.class) ? Implementation.ARRAY_DEQUE : Implementation.LINKED_LIST;
  }

  @Override
  void writeContent(Object container, boolean isCanonical, ValueWriter writer) {
    Collection<?> collection = (Collection<?>) container;
    if (writer.purpose == ValueWriter.Purpose.RESULT) {
      collection = SortedResults.orderElements(this, collection);
    }
    writer.output.writeVarInt(collection.size());
    if (isCanonical) {
      writer.writeCanonically(collection, element -> writer.writeValue(keyCodec, element));
    } else if (collection instanceof List) {
      for (Object element : collection) {
        writer.writeNullableValue(keyCodec, element);
      }
    } else {
      for (Object element : collection) {
        writer.writeValue(keyCodec, element);
      }
    }
  }

  @Override
  Object readContent(int tag, ContainerShape shape, ValueReader reader) {
    Collection<@Nullable Object> collection = shape.createCollection(tag != Tag.LIST);
    int count = reader.input.readCount();
    List<@Nullable Object> setElements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Object element = reader.readValue(keyCodec);
      addElement(collection, element);
      if (tag != Tag.LIST) {
        setElements.add(element);
      }
    }
    if (hasMergedKeys(collection.size(), count, reader) && keepsTiedKeys()) {
      Set<?> set = new TiedKeys(shape, keyCodec, reader.resolver).createSet(setElements);
      checkCount(set.size(), count, reader);
      return finishContainer(() -> shape.wrapper().wrapContainer(set, shape.isReadOnly()));
    }
    checkCount(collection.size(), count, reader);
    return finishContainer(() -> shape.finishCollection(collection));
  }

  @Override
  Object copyContainer(Object container, int tag) {
    Collection<@Nullable Object> copy = getImpliedShape(tag).createCollection(tag != Tag.LIST);
    ((Collection<?>) container).forEach(element -> addElement(copy, element));
    return copy;
  }

  private void addElement(Collection<@Nullable Object> collection, @Nullable Object element) {
    try {
      collection.add(element);
    } catch (NullPointerException | ClassCastException e) {
      throw new MalformedDataException(
          "an element of a " + getType() + " is null or not comparable");
    }
  }

  @Override
  @Nullable ValueCodec findDifferingElement(
      int tag, ContainerShape shape, FirstDifference difference) {
    // Decoding can reorder a set or a heap.
    return tag == Tag.LIST && shape.implementation() != Implementation.PRIORITY_QUEUE
        ? difference.skipEqualElements(keyCodec)
        : null;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.markMutable();
    survey.addCodec(keyCodec);
  }
}

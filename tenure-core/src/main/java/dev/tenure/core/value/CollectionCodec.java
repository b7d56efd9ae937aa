package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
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

/** Stores a list, queue or set as one value. The decoded collection is modifiable. */
final class CollectionCodec extends ValueCodec {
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
          Set.class,
          HashSet.class,
          SequencedSet.class,
          LinkedHashSet.class,
          SortedSet.class,
          NavigableSet.class,
          TreeSet.class,
          EnumSet.class);

  private final ValueCodec elementCodec;

  CollectionCodec(ValueType type, ValueCodec elementCodec) {
    super(type);
    this.elementCodec = elementCodec;
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    if (!(value instanceof Collection<?> collection) || value instanceof PriorityQueue) {
      throw new InvalidValueException(
          value.getClass().getName() + " is not a value; use a List, a Deque or a NavigableSet");
    }
    writer.registerContainer(value);
    int tag =
        value instanceof Set
            ? Ordering.selectOrdering(value, getType(), writer.purpose).setTag
            : Tag.LIST;
    writer.output.writeByte(tag).writeVarInt(collection.size());
    if (tag == Tag.UNORDERED_SET && writer.purpose != ValueWriter.Purpose.RESULT) {
      writer.writeCanonically(collection, element -> writer.writeValue(elementCodec, element));
    } else {
      for (Object element : collection) {
        writer.writeValue(elementCodec, element);
      }
    }
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    Collection<@Nullable Object> collection = createCollection(tag);
    if (!isInstance(collection)) {
      throw createTagException(tag);
    }
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      Object element = reader.readValue(elementCodec);
      try {
        collection.add(element);
      } catch (NullPointerException | ClassCastException e) {
        throw new MalformedDataException(
            "an element of a " + getType() + " is null or not comparable");
      }
    }
    return collection;
  }

  @SuppressWarnings({"unchecked", "rawtypes", "JdkObsolete"}) // The application chose the class.
  private Collection<@Nullable Object> createCollection(int tag) {
    Class<?> declaredClass = getType().rawClass();
    Class<?> elementClass = elementCodec.getType().rawClass();
    return switch (tag) {
      case Tag.LIST -> {
        if (declaredClass == ArrayDeque.class) {
          yield new ArrayDeque<>();
        }
        yield Queue.class.isAssignableFrom(declaredClass) ? new LinkedList<>() : new ArrayList<>();
      }
      case Tag.UNORDERED_SET, Tag.LINKED_SET, Tag.SORTED_SET -> {
        if (declaredClass == EnumSet.class) {
          yield EnumSet.noneOf((Class) elementClass);
        } else if (tag == Tag.SORTED_SET || SortedSet.class.isAssignableFrom(declaredClass)) {
          yield new TreeSet<>();
        }
        yield tag == Tag.LINKED_SET ? new LinkedHashSet<>() : new UnorderedSet<>();
      }
      default -> throw createTagException(tag);
    };
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.markMutable();
    survey.addCodec(elementCodec);
  }
}

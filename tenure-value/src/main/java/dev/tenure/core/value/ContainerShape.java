package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Everything but the elements that decides how a collection or map behaves. {@link ShapeClassifier}
 * finds it, and it builds an equivalent container.
 *
 * @param comparator of a {@code TREE} or {@code PRIORITY_QUEUE}; null for the natural order
 * @param enumClass of an {@code ENUM}
 * @param isKeySet whether a set is the key set of a map, which refuses additions
 * @param isReadOnly whether {@code wrapper} is unmodifiable rather than synchronized
 */
public record ContainerShape(
    Implementation implementation,
    @Nullable Comparator<?> comparator,
    @Nullable Class<?> enumClass,
    boolean isKeySet,
    Wrapper wrapper,
    boolean isReadOnly) {
  /** The class that holds the elements. Stored data depends on the order. */
  public enum Implementation {
    ARRAY_LIST,
    LINKED_LIST,
    ARRAY_DEQUE,
    PRIORITY_QUEUE,
    VECTOR,
    STACK,
    /** The result of {@link Arrays#asList}. */
    ARRAY_VIEW,
    /** The result of {@link Map#values}. */
    MAP_VALUES,
    /** The result of {@link Collections#emptyList}, or of its sibling for a set or map. */
    EMPTY,
    /** The result of {@link Collections#singletonList}, or of its sibling for a set or map. */
    SINGLETON,
    HASH,
    INSERTION_ORDER,
    ACCESS_ORDER,
    TREE,
    ENUM;

    @SuppressWarnings("ImmutableEnumChecker") // This shape has no comparator.
    private final ContainerShape shape =
        new ContainerShape(this, null, null, false, Wrapper.NONE, false);

    /** Returns the shape of an unwrapped container without a comparator. */
    public ContainerShape getShape() {
      return shape;
    }
  }

  private static final int KEY_SET_FLAG = 1;
  private static final int READ_ONLY_FLAG = 2;

  /** Only in arguments. Decoding ignores it; see {@link ContainerCodec#hasDeclaredOrder}. */
  private static final int DECLARED_ORDER_FLAG = 4;

  /** Only in results; see {@link ComparatorlessCopy}. Clients of format 8 ignore it. */
  private static final int LOST_COMPARATOR_FLAG = 8;

  /** The flags follow the implementation and the wrapper. */
  private static final int FLAGS_INDEX = 2;

  static ContainerShape ofComparator(
      Implementation implementation, @Nullable Comparator<?> comparator) {
    return new ContainerShape(implementation, comparator, null, false, Wrapper.NONE, false);
  }

  static ContainerShape ofEnum(Class<?> enumClass) {
    return new ContainerShape(Implementation.ENUM, null, enumClass, false, Wrapper.NONE, false);
  }

  public ContainerShape withWrapper(Wrapper newWrapper, boolean isNewReadOnly) {
    return new ContainerShape(
        implementation, comparator, enumClass, isKeySet, newWrapper, isNewReadOnly);
  }

  ContainerShape toKeySet() {
    return new ContainerShape(implementation, comparator, enumClass, true, wrapper, isReadOnly);
  }

  /** Returns whether a container of this shape refuses every change. */
  public boolean isUnmodifiable() {
    return isReadOnly
        || implementation == Implementation.EMPTY
        || implementation == Implementation.SINGLETON;
  }

  public void writeTo(ByteWriter output) {
    writeWithFlags(output, 0);
  }

  private void writeWithFlags(ByteWriter output, int flags) {
    output.writeEnum(implementation).writeEnum(wrapper);
    output.writeByte(flags | (isKeySet ? KEY_SET_FLAG : 0) | (isReadOnly ? READ_ONLY_FLAG : 0));
    if (enumClass != null) {
      output.writeInt(StoredNames.getClassId(enumClass));
    } else if (comparator != null) {
      JdkComparators.writeComparator(comparator, output);
    }
  }

  /** Writes the {@link Tag#SHAPE} that precedes a container. */
  void writePrefix(ValueWriter writer) {
    writePrefixWithFlags(writer, 0);
  }

  /** Like {@link #writePrefix}, for an argument whose declared type has an order. */
  void writeDeclaredOrderPrefix(ValueWriter writer) {
    writePrefixWithFlags(writer, DECLARED_ORDER_FLAG);
  }

  /** Returns whether {@link #writeDeclaredOrderPrefix} wrote the shape {@code encoding}. */
  static boolean hasDeclaredOrder(byte[] encoding) {
    return encoding.length > FLAGS_INDEX && (encoding[FLAGS_INDEX] & DECLARED_ORDER_FLAG) != 0;
  }

  /** Like {@link #writePrefix}, for the copy of a result whose comparator cannot be sent. */
  void writeLostComparatorPrefix(ValueWriter writer) {
    writePrefixWithFlags(writer, LOST_COMPARATOR_FLAG);
  }

  /** Returns whether {@link #writeLostComparatorPrefix} wrote the shape {@code encoding}. */
  static boolean hasLostComparator(byte[] encoding) {
    return (encoding[FLAGS_INDEX] & LOST_COMPARATOR_FLAG) != 0;
  }

  private void writePrefixWithFlags(ValueWriter writer, int flags) {
    ByteWriter encoding = new ByteWriter(8);
    writeWithFlags(encoding, flags);
    if (enumClass != null && writer.purpose == ValueWriter.Purpose.RESULT) {
      encoding.writeString(StoredNames.getStoredName(enumClass));
    }
    writer.output.writeByte(Tag.SHAPE).writeBytes(encoding.toByteArray());
  }

  /** Reads the rest of {@code input}, for a container whose keys have {@code keyClass}. */
  public static ContainerShape readFrom(ByteReader input, Class<?> keyClass, ValueCodecs codecs) {
    Implementation implementation = input.readEnum(Implementation.values());
    Wrapper wrapper = input.readEnum(Wrapper.values());
    int flags = input.readByte();
    Class<?> enumClass = null;
    if (implementation == Implementation.ENUM) {
      int classId = input.readInt();
      enumClass = keyClass.isEnum() ? keyClass : codecs.findClass(classId);
      String className = input.hasRemaining() ? input.readString() : null;
      if (enumClass == null && className != null) {
        enumClass = codecs.getCatalog().findClass(className, keyClass);
      }
      if (enumClass == null || !enumClass.isEnum()) {
        throw new MalformedDataException(
            "the application has no enum with id " + Integer.toHexString(classId));
      }
    }
    return new ContainerShape(
        implementation,
        input.hasRemaining() ? JdkComparators.readComparator(input, 0) : null,
        enumClass,
        (flags & KEY_SET_FLAG) != 0,
        wrapper,
        (flags & READ_ONLY_FLAG) != 0);
  }

  /** Returns an empty collection to fill and pass to {@link #finishCollection}. */
  @SuppressWarnings({"unchecked", "rawtypes", "JdkObsolete"}) // The application chose the class.
  Collection<@Nullable Object> createCollection(boolean isSet) {
    return switch (implementation) {
      case ARRAY_LIST, ARRAY_VIEW, MAP_VALUES -> new ArrayList<>();
      case LINKED_LIST -> new LinkedList<>();
      case ARRAY_DEQUE -> new ArrayDeque<>();
      // Adding the elements in their order of iteration rebuilds the same heap.
      case PRIORITY_QUEUE -> new PriorityQueue<>((Comparator) comparator);
      case VECTOR -> new Vector<>();
      case STACK -> new Stack<>();
      case EMPTY, SINGLETON -> isSet ? new UnorderedSet<>() : new ArrayList<>();
      case HASH -> new UnorderedSet<>();
      case INSERTION_ORDER, ACCESS_ORDER -> new LinkedHashSet<>();
      case TREE -> new TreeSet<>((Comparator) comparator);
      case ENUM -> EnumSet.noneOf((Class) Objects.requireNonNull(enumClass));
    };
  }

  Object finishCollection(Collection<@Nullable Object> elements) {
    if (implementation == Implementation.ARRAY_LIST && wrapper == Wrapper.LIST && isReadOnly) {
      return elements.stream().toList();
    }
    return wrapper.wrapContainer(convertCollection(elements), isReadOnly);
  }

  private Object convertCollection(Collection<@Nullable Object> elements) {
    if (isKeySet) {
      Map<@Nullable Object, @Nullable Object> map = createMap();
      elements.forEach(element -> map.put(element, true));
      return Projection.KEYS.createView(map);
    }
    boolean isSet = elements instanceof Set;
    return switch (implementation) {
      case ARRAY_VIEW -> Arrays.asList(elements.toArray());
      case MAP_VALUES -> {
        Map<Integer, @Nullable Object> map = new LinkedHashMap<>();
        elements.forEach(element -> map.put(map.size(), element));
        yield Projection.VALUES.createView(map);
      }
      case EMPTY -> isSet ? Collections.emptySet() : Collections.emptyList();
      case SINGLETON -> {
        Object element = elements.iterator().next();
        yield isSet ? Collections.singleton(element) : Collections.singletonList(element);
      }
      default -> elements;
    };
  }

  /** Returns an empty map to fill and pass to {@link #finishMap}. */
  @SuppressWarnings({"unchecked", "rawtypes"}) // The application chose the class.
  Map<@Nullable Object, @Nullable Object> createMap() {
    return switch (implementation) {
      case HASH, EMPTY, SINGLETON -> new UnorderedMap<>();
      case INSERTION_ORDER -> new LinkedHashMap<>();
      case ACCESS_ORDER -> new LinkedHashMap<>(16, 0.75f, true);
      case TREE -> new TreeMap<>((Comparator) comparator);
      case ENUM -> new EnumMap(Objects.requireNonNull(enumClass));
      default -> throw new MalformedDataException("a map cannot be a " + implementation);
    };
  }

  Object finishMap(Map<@Nullable Object, @Nullable Object> entries) {
    Object map = entries;
    if (implementation == Implementation.EMPTY) {
      map = Collections.emptyMap();
    } else if (implementation == Implementation.SINGLETON) {
      var entry = entries.entrySet().iterator().next();
      map = Collections.singletonMap(entry.getKey(), entry.getValue());
    }
    return wrapper.wrapContainer(map, isReadOnly);
  }
}

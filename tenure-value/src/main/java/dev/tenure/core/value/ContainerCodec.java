package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a collection or map as one value.
 *
 * <p>The tag and the declared type imply a {@link ContainerShape}. Any other shape precedes the
 * tag. A stored value keeps its whole shape, an argument or result is a modifiable copy in the same
 * order and with any comparator of the JDK, and a key keeps only what {@code equals} compares.
 */
abstract class ContainerCodec extends ValueCodec {
  private record ImpliedShape(int tag, ContainerShape shape) {}

  /** The codec of the keys of a map or the elements of a collection. */
  final ValueCodec keyCodec;

  private final ValueCodecs codecs;

  /** Nearly all values of one declared type have one tag. Races are benign. */
  private @Nullable ImpliedShape lastImpliedShape;

  ContainerCodec(ValueType type, ValueCodec keyCodec, ValueCodecs codecs) {
    super(type);
    this.keyCodec = keyCodec;
    this.codecs = codecs;
  }

  /** Returns the shape that {@code tag} implies, or throws if the declared type has none. */
  final ContainerShape getImpliedShape(int tag) {
    ImpliedShape last = lastImpliedShape;
    if (last == null || last.tag() != tag) {
      last = new ImpliedShape(tag, computeImpliedShape(tag));
      lastImpliedShape = last;
    }
    return last.shape();
  }

  abstract ContainerShape computeImpliedShape(int tag);

  @Override
  public final boolean isEmptyContainer(@Nullable Object value) {
    return value instanceof Map<?, ?> map
        ? map.isEmpty()
        : value instanceof Collection<?> collection && collection.isEmpty();
  }

  /** Writes the count and the elements, in the order of their encodings if {@code isCanonical}. */
  abstract void writeContent(Object container, boolean isCanonical, ValueWriter writer);

  /** Reads the count and the elements. The result may lack the declared type. */
  abstract Object readContent(int tag, ContainerShape shape, ValueReader reader);

  /** Returns a container of the shape that {@code tag} implies, with the same elements. */
  abstract Object copyContainer(Object container, int tag);

  /** Like {@link #findDifferingPart}, from the first element or entry. */
  abstract @Nullable ValueCodec findDifferingElement(
      int tag, ContainerShape shape, FirstDifference difference);

  @Override
  final void writeValue(Object value, ValueWriter writer) {
    if (!(value instanceof Collection || value instanceof Map)) {
      throw new InvalidValueException(
          value.getClass().getName() + " is not a value; use a List, a Deque or a NavigableSet");
    }
    writer.registerContainer(value);
    ContainerShape shape = selectShape(value, writer);
    int tag = selectTag(shape, value);
    if (writer.isArgument && tag != Tag.LIST && hasDeclaredOrder()) {
      shape.writeDeclaredOrderPrefix(writer);
    } else if (writer.purpose == ValueWriter.Purpose.VALUE
        ? !shape.equals(getImpliedShape(tag))
        : shape.comparator() != null) {
      shape.writePrefix(writer);
    }
    writer.output.writeByte(tag);
    boolean isUnordered = tag == Tag.UNORDERED_SET || tag == Tag.UNORDERED_MAP;
    // Equal keys and equal arguments of a client need equal bytes.
    boolean keepsOrder =
        writer.purpose == ValueWriter.Purpose.RESULT
            || (writer.purpose == ValueWriter.Purpose.VALUE && isStoredState(writer.resolver));
    writeContent(value, isUnordered && (writer.sortsHashTables || !keepsOrder), writer);
    if (tag != Tag.LIST && writer.isFinalEncoding() && !(keyCodec instanceof ScalarCodec)) {
      checkKeys(value, shape, writer.resolver);
    }
  }

  private ContainerShape selectShape(Object value, ValueWriter writer) {
    ContainerShape shape =
        writer.keepsShapes()
            ? ShapeClassifier.classifyStored(value)
            : isDeclaredAs(Queue.class)
                ? ShapeClassifier.classifyQueueCopy(value)
                : ShapeClassifier.classifyCopy(value);
    Class<?> enumClass = shape.enumClass();
    if (enumClass != null
        && enumClass != keyCodec.getType().rawClass()
        && !codecs.isSelectable(enumClass)) {
      throw new InvalidValueException(
          "a collection of " + enumClass.getName() + " cannot be stored as " + getType());
    }
    return switch (writer.purpose) {
      case VALUE -> {
        ShapeClassifier.checkComparator(shape);
        yield shape;
      }
      case KEY -> selectKeyShape(value, shape, writer);
      case RESULT -> selectResultShape(value, shape, writer);
    };
  }

  private ContainerShape selectKeyShape(Object value, ContainerShape shape, ValueWriter writer) {
    boolean isUnordered = value instanceof Set || value instanceof Map;
    boolean isComparedByContent =
        shape.comparator() == null && (isUnordered || value instanceof List);
    if (!isComparedByContent && !writer.allowsAnyEquality) {
      throw KeyCodec.createEqualityException(ValueType.of(value.getClass()));
    }
    return (isUnordered ? Implementation.HASH : Implementation.ARRAY_LIST).getShape();
  }

  /**
   * A result has no explicit shape, except for a comparator and as {@link ResultShapes} decides.
   */
  private ContainerShape selectResultShape(Object value, ContainerShape shape, ValueWriter writer) {
    if (shape.implementation() == Implementation.PRIORITY_QUEUE
        && !shape.equals(getImpliedShape(Tag.LIST))) {
      throw new InvalidValueException(
          "a PriorityQueue cannot be returned as " + getType() + "; return a sorted List");
    } else if (shape.comparator() == null
        || ResultShapes.canSendComparator(value, shape, keyCodec)) {
      return shape;
    } else if (isDeclaredAs(SortedSet.class)
        || isDeclaredAs(SortedMap.class)
        || (writer.hasSortedTypeArgument && keyCodec.getType().rawClass() == Object.class)) {
      throw new InvalidValueException(
          "a "
              + getType()
              + " with a comparator cannot be returned if the comparator is not the JDK's or the keys can hold contexts; return a List");
    }
    ContainerShape copyShape = Implementation.INSERTION_ORDER.getShape();
    if (!JdkComparators.isStorable(shape.comparator())) {
      copyShape.writeLostComparatorPrefix(writer);
    }
    return copyShape;
  }

  private static int selectTag(ContainerShape shape, Object value) {
    boolean isMap = value instanceof Map;
    return switch (shape.implementation()) {
      case HASH -> isMap ? Tag.UNORDERED_MAP : Tag.UNORDERED_SET;
      case INSERTION_ORDER, ACCESS_ORDER -> isMap ? Tag.LINKED_MAP : Tag.LINKED_SET;
      case TREE, ENUM -> isMap ? Tag.SORTED_MAP : Tag.SORTED_SET;
      case EMPTY, SINGLETON ->
          Wrapper.unwrapContainer(value) instanceof List
              ? Tag.LIST
              : selectTag(Implementation.HASH.getShape(), value);
      default -> Tag.LIST;
    };
  }

  /** Refuses keys that were changed in place such that decoding would merge or reorder them. */
  private void checkKeys(Object value, ContainerShape shape, ContextResolver resolver) {
    Collection<?> keys = value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value;
    if (keys.size() < 2 || keyCodec instanceof EnumCodec) {
      return;
    }
    Object[] storedKeys = keys.toArray();
    Collection<@Nullable Object> distinctKeys = shape.createCollection(true);
    Collections.addAll(distinctKeys, storedKeys);
    Collection<?> decodedKeys = distinctKeys;
    boolean hasNewDuplicates = false;
    if (distinctKeys.size() < storedKeys.length && keepsTiedKeys()) {
      TiedKeys tiedKeys = new TiedKeys(shape, keyCodec, resolver);
      decodedKeys = tiedKeys.createSet(Arrays.asList(storedKeys));
      hasNewDuplicates =
          tiedKeys.hasDuplicates() && !(Wrapper.unwrapContainer(value) instanceof TiedContainer);
    }
    if (hasNewDuplicates || !Arrays.equals(decodedKeys.toArray(), storedKeys)) {
      throw new InvalidValueException(
          "a key or element of a "
              + getType()
              + " was changed in place, so that it equals or sorts past another; remove it, change"
              + " it and add it again");
    }
  }

  @Override
  final Object readValue(int tag, ValueReader reader) {
    if (tag != Tag.SHAPE) {
      return readContent(tag, getImpliedShape(tag), reader);
    }
    byte[] encodedShape = reader.input.readBytes();
    ContainerShape shape = decodeShape(encodedShape);
    int contentTag = reader.input.readByte();
    getImpliedShape(contentTag);
    Object container = readContent(contentTag, shape, reader);
    if (ContainerShape.hasLostComparator(encodedShape) && !reader.resolver.hasContextState()) {
      container = ComparatorlessCopy.wrapContainer(container);
    }
    if (isInstance(container)) {
      return container;
    }
    // A deployment has narrowed the declared type. A copy would lose a comparator and tied keys.
    Object wrapped = Wrapper.unwrapContainer(container);
    return isInstance(wrapped)
        ? Wrapper.findByInterface(wrapped).wrapContainer(wrapped, shape.isReadOnly())
        : copyContainer(container, contentTag);
  }

  private ContainerShape decodeShape(byte[] encoding) {
    return ContainerShape.readFrom(new ByteReader(encoding), keyCodec.getType().rawClass(), codecs);
  }

  @Override
  final @Nullable ValueCodec findDifferingPart(int tag, FirstDifference difference) {
    ContainerShape shape =
        tag == Tag.SHAPE ? decodeShape(difference.input.readBytes()) : getImpliedShape(tag);
    int contentTag = tag == Tag.SHAPE ? difference.input.readByte() : tag;
    return difference.isPassed() || difference.compareCounts()
        ? null
        : findDifferingElement(contentTag, shape, difference);
  }

  /** Returns what {@code finisher} builds, which fails if the input's shape contradicts itself. */
  final Object finishContainer(Supplier<Object> finisher) {
    try {
      return finisher.get();
    } catch (ClassCastException | NoSuchElementException e) {
      throw new MalformedDataException("the shape of a " + getType() + " does not fit its content");
    }
  }

  /** Returns whether a stored set or map is decoded by {@link TiedKeys}, if needed. */
  final boolean keepsTiedKeys() {
    return !TypeSurvey.of(keyCodec).getMemberClasses().isEmpty();
  }

  /** Returns whether decoding has merged stored keys. */
  static boolean hasMergedKeys(int decodedCount, int encodedCount, ValueReader reader) {
    return decodedCount != encodedCount && isStoredState(reader.resolver);
  }

  /**
   * Refuses to drop stored keys that a changed class has made equal, and keys of a result that are
   * equal without the state of their contexts.
   */
  final void checkCount(int decodedCount, int encodedCount, ValueReader reader) {
    if (decodedCount != encodedCount && !reader.resolver.hasContextState()) {
      throw new MalformedDataException(
          "only %d of the %d keys or elements of a %s are distinct in a client, whose contexts have no state"
              .formatted(decodedCount, encodedCount, getType()));
    } else if (hasMergedKeys(decodedCount, encodedCount, reader)) {
      throw new MalformedDataException(
          "only "
              + decodedCount
              + " of the "
              + encodedCount
              + " stored keys or elements of a "
              + getType()
              + " are distinct");
    }
  }

  /** Returns whether {@code resolver} is that of a context's state or of a follow-up event. */
  private static boolean isStoredState(ContextResolver resolver) {
    return resolver instanceof ObjectIdentities.Provider;
  }

  /**
   * Returns whether the declared type keeps its elements in the order that a caller chose. That
   * order then distinguishes the calls with one idempotency key.
   */
  final boolean hasDeclaredOrder() {
    return (isDeclaredAs(SequencedCollection.class) && !isDeclaredAs(SortedSet.class))
        || (isDeclaredAs(SequencedMap.class) && !isDeclaredAs(SortedMap.class));
  }

  final boolean isDeclaredAs(Class<?> supertype) {
    return supertype.isAssignableFrom(getType().rawClass());
  }
}

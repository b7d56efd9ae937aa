package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.value.ContainerShape.Implementation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stores a map as one value. */
final class MapCodec extends ContainerCodec {
  /** The declared types that this codec supports. */
  static final Set<Class<?>> CLASSES =
      Set.of(
          Map.class,
          HashMap.class,
          SequencedMap.class,
          LinkedHashMap.class,
          SortedMap.class,
          NavigableMap.class,
          TreeMap.class,
          EnumMap.class);

  private final ValueCodec valueCodec;

  MapCodec(ValueType type, ValueCodec keyCodec, ValueCodec valueCodec, ValueCodecs codecs) {
    super(type, keyCodec, codecs);
    this.valueCodec = valueCodec;
  }

  @Override
  ContainerShape computeImpliedShape(int tag) {
    if (tag != Tag.UNORDERED_MAP && tag != Tag.LINKED_MAP && tag != Tag.SORTED_MAP) {
      throw createTagException(tag);
    } else if (isDeclaredAs(EnumMap.class)) {
      return ContainerShape.ofEnum(keyCodec.getType().rawClass());
    } else if (isDeclaredAs(SortedMap.class)
        || (tag == Tag.SORTED_MAP && !isDeclaredAs(HashMap.class))) {
      return Implementation.TREE.getShape();
    }
    boolean isOrdered = tag == Tag.LINKED_MAP || isDeclaredAs(SequencedMap.class);
    return (isOrdered ? Implementation.INSERTION_ORDER : Implementation.HASH).getShape();
  }

  @Override
  void writeContent(Object container, boolean isCanonical, ValueWriter writer) {
    Map<?, ?> map = (Map<?, ?>) container;
    writer.output.writeVarInt(map.size());
    if (isCanonical) {
      writer.writeCanonically(map.entrySet(), entry -> writeEntry(entry, writer));
    } else {
      map.entrySet().forEach(entry -> writeEntry(entry, writer));
    }
  }

  private void writeEntry(Map.Entry<?, ?> entry, ValueWriter writer) {
    writer.writeValue(keyCodec, entry.getKey()).writeNullableValue(valueCodec, entry.getValue());
  }

  @Override
  Object readContent(int tag, ContainerShape shape, ValueReader reader) {
    Map<@Nullable Object, @Nullable Object> map = shape.createMap();
    int count = reader.input.readCount();
    List<@Nullable Object> keys = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Object key = reader.readValue(keyCodec);
      Object value = reader.readValue(valueCodec);
      putEntry(map, key, value);
      keys.add(key);
      values.add(value);
    }
    if (hasMergedKeys(map.size(), count, reader) && keepsTiedKeys()) {
      Map<@Nullable Object, @Nullable Object> tiedMap =
          new TiedKeys(shape, keyCodec, reader.resolver).createMap(keys, values);
      checkCount(tiedMap.size(), count, reader);
      return finishContainer(() -> shape.finishMap(tiedMap));
    }
    checkCount(map.size(), count, reader);
    if (reader.isClientInput && map.size() != count) {
      throw new InvalidValueException("two keys of the " + getType() + " in the input are equal");
    }
    return finishContainer(() -> shape.finishMap(map));
  }

  @Override
  Object copyContainer(Object container, int tag) {
    Map<@Nullable Object, @Nullable Object> copy = getImpliedShape(tag).createMap();
    ((Map<?, ?>) container).forEach((key, value) -> putEntry(copy, key, value));
    return copy;
  }

  private void putEntry(
      Map<@Nullable Object, @Nullable Object> map, @Nullable Object key, @Nullable Object value) {
    try {
      map.put(key, value);
    } catch (NullPointerException | ClassCastException e) {
      throw new MalformedDataException("a key of a " + getType() + " is null or not comparable");
    }
  }

  @Override
  @Nullable ValueCodec findDifferingElement(
      int tag, ContainerShape shape, FirstDifference difference) {
    // Any other key may decode to one with another encoding.
    if (keyCodec instanceof ScalarCodec || keyCodec instanceof EnumCodec) {
      while (difference.skipEqualValue()) {
        if (!difference.skipEqualValue()) {
          return valueCodec;
        }
      }
    }
    return null;
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.markMutable();
    survey.addCodec(keyCodec);
    survey.addCodec(valueCodec);
  }
}

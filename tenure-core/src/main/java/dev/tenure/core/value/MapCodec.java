package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stores a map as one value. The decoded map is modifiable. */
final class MapCodec extends ValueCodec {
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

  private final ValueCodec keyCodec;
  private final ValueCodec valueCodec;

  MapCodec(ValueType type, ValueCodec keyCodec, ValueCodec valueCodec) {
    super(type);
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    Map<?, ?> map = (Map<?, ?>) value;
    writer.registerContainer(map);
    int tag = Ordering.selectOrdering(map, getType(), writer.purpose).mapTag;
    writer.output.writeByte(tag).writeVarInt(map.size());
    if (tag == Tag.UNORDERED_MAP && writer.purpose != ValueWriter.Purpose.RESULT) {
      writer.writeCanonically(map.entrySet(), entry -> writeEntry(entry, writer));
    } else {
      map.entrySet().forEach(entry -> writeEntry(entry, writer));
    }
  }

  private void writeEntry(Map.Entry<?, ?> entry, ValueWriter writer) {
    writer.writeValue(keyCodec, entry.getKey()).writeValue(valueCodec, entry.getValue());
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    Map<@Nullable Object, @Nullable Object> map = createMap(tag);
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      Object key = reader.readValue(keyCodec);
      Object value = reader.readValue(valueCodec);
      try {
        map.put(key, value);
      } catch (NullPointerException | ClassCastException e) {
        throw new MalformedDataException("a key of a " + getType() + " is null or not comparable");
      }
    }
    return map;
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // ValueCodecs checked that the key class is an enum.
  private Map<@Nullable Object, @Nullable Object> createMap(int tag) {
    Class<?> declaredClass = getType().rawClass();
    if (tag != Tag.UNORDERED_MAP && tag != Tag.LINKED_MAP && tag != Tag.SORTED_MAP) {
      throw createTagException(tag);
    } else if (declaredClass == EnumMap.class) {
      return new EnumMap(keyCodec.getType().rawClass());
    } else if (SortedMap.class.isAssignableFrom(declaredClass)
        || (tag == Tag.SORTED_MAP && declaredClass.isInterface())) {
      return new TreeMap<>();
    }
    return tag == Tag.LINKED_MAP ? new LinkedHashMap<>() : new UnorderedMap<>();
  }

  @Override
  void describeContent(TypeSurvey survey) {
    survey.markMutable();
    survey.addCodec(keyCodec);
    survey.addCodec(valueCodec);
  }
}

package dev.tenure.core.schema;

import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.KeyCodec;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a collection field.
 *
 * @param entryPrefix the prefix of the unit keys of the entries
 * @param entryEnd the least key after those of the entries
 * @param keyCodec for the keys of a map, the elements of a set, or the positions of a list or deque
 * @param valueCodec for the values of a map or the elements of a list or deque; a set stores null
 * @param hasMutableValues whether a decoded value can be modified
 */
@SuppressWarnings("ArrayRecordComponent")
public record CollectionModel(
    Kind kind,
    byte[] entryPrefix,
    byte[] entryEnd,
    KeyCodec keyCodec,
    ValueCodec valueCodec,
    boolean hasMutableValues) {
  /** The interface that the field's view implements. */
  public enum Kind {
    MAP,
    SORTED_MAP,
    SET,
    SORTED_SET,
    LIST,
    DEQUE
  }

  private static final Map<Class<?>, Kind> KINDS =
      Map.of(
          Map.class,
          Kind.MAP,
          SortedMap.class,
          Kind.SORTED_MAP,
          NavigableMap.class,
          Kind.SORTED_MAP,
          Set.class,
          Kind.SET,
          SortedSet.class,
          Kind.SORTED_SET,
          NavigableSet.class,
          Kind.SORTED_SET,
          List.class,
          Kind.LIST,
          Queue.class,
          Kind.DEQUE,
          Deque.class,
          Kind.DEQUE);

  /** Returns the layout of a field of {@code type}, or null if the field is stored as one unit. */
  static @Nullable CollectionModel createModel(int fieldId, ValueType type, ValueCodecs codecs) {
    Kind kind = KINDS.get(type.rawClass());
    if (kind == null) {
      return null;
    }
    ValueType keyType =
        kind == Kind.LIST || kind == Kind.DEQUE ? ValueType.of(Long.class) : type.getArgument(0);
    ValueCodec valueCodec =
        codecs.getCodec(
            switch (kind) {
              case MAP, SORTED_MAP -> type.getArgument(1);
              case SET, SORTED_SET -> ValueType.of(Void.class);
              case LIST, DEQUE -> type.getArgument(0);
            });
    byte[] prefix = UnitKeys.createEntryPrefix(fieldId);
    KeyCodec keyCodec =
        new KeyCodec(prefix, keyType, kind == Kind.SORTED_MAP || kind == Kind.SORTED_SET, codecs);
    return new CollectionModel(
        kind,
        prefix,
        UnitKeys.getPrefixEnd(prefix),
        keyCodec,
        valueCodec,
        TypeSurvey.of(valueCodec).needsFlush());
  }

  /** Returns whether a field whose declared class has {@code className} is a collection field. */
  public static boolean isTrackedType(String className) {
    return KINDS.keySet().stream().anyMatch(type -> type.getName().equals(className));
  }

  public boolean isSequence() {
    return kind == Kind.LIST || kind == Kind.DEQUE;
  }

  /** Returns the model of a map or set in natural order, or null if its keys have no such form. */
  public @Nullable CollectionModel findSortedModel() {
    if (!keyCodec.hasOrderedForm() || isSequence()) {
      return null;
    }
    Kind sortedKind =
        kind == Kind.MAP || kind == Kind.SORTED_MAP ? Kind.SORTED_MAP : Kind.SORTED_SET;
    return new CollectionModel(
        sortedKind, entryPrefix, entryEnd, keyCodec.toSorted(), valueCodec, hasMutableValues);
  }

  /** Returns the model of entries whose values are mutable, and encoded by {@code codec}. */
  public CollectionModel withValueCodec(ValueCodec codec) {
    return new CollectionModel(kind, entryPrefix, entryEnd, keyCodec, codec, true);
  }
}

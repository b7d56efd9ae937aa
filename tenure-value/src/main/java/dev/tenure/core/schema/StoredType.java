package dev.tenure.core.schema;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueType;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Collectors;

/** A declared type by the stored names of its classes. */
public record StoredType(String name, List<StoredType> arguments) {
  private static final String ARRAY_NAME = "[]";

  /** Within each list, a type reads the encoding of every earlier one without loss. */
  private static final List<List<Class<?>>> WIDENINGS =
      List.of(
          List.of(byte.class, short.class, int.class, long.class),
          List.of(Byte.class, Short.class, Integer.class, Long.class),
          List.of(float.class, double.class),
          List.of(Float.class, Double.class),
          List.of(Queue.class, Deque.class, List.class),
          List.of(SortedSet.class, NavigableSet.class),
          List.of(SortedMap.class, NavigableMap.class));

  public static StoredType of(ValueType type) {
    // A byte[] has an encoding of its own, so it does not widen like other arrays.
    if (type.rawClass() == byte[].class) {
      return new StoredType("byte[]", List.of());
    }
    String name =
        type.rawClass().isArray() ? ARRAY_NAME : StoredNames.getStoredName(type.rawClass());
    return new StoredType(name, type.arguments().stream().map(StoredType::of).toList());
  }

  public static StoredType readFrom(ByteReader reader) {
    return new StoredType(reader.readString(), reader.readList(StoredType::readFrom));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeList(arguments, StoredType::writeTo);
  }

  /** Returns whether this is a JDK type that widens to {@code other}, type arguments aside. */
  public boolean widensTo(StoredType other) {
    return WIDENINGS.stream()
        .map(types -> types.stream().map(Class::getName).toList())
        .anyMatch(names -> names.contains(name) && names.indexOf(name) < names.indexOf(other.name));
  }

  /**
   * Returns whether a value declared {@code rawClass} may be a map or a set of its first type
   * argument.
   */
  public static boolean mayHaveKeys(Class<?> rawClass) {
    return Map.class.isAssignableFrom(rawClass)
        || Set.class.isAssignableFrom(rawClass)
        || (Iterable.class.isAssignableFrom(rawClass)
            && rawClass.isAssignableFrom(LinkedHashSet.class));
  }

  public boolean mentionsClass(String storedName) {
    return name.equals(storedName)
        || arguments.stream().anyMatch(argument -> argument.mentionsClass(storedName));
  }

  @Override
  public String toString() {
    if (name.equals(ARRAY_NAME)) {
      return arguments.getFirst() + ARRAY_NAME;
    }
    String shortName = name.replaceFirst("^java\\..*\\.", "");
    return arguments.isEmpty()
        ? shortName
        : arguments.stream()
            .map(StoredType::toString)
            .collect(Collectors.joining(", ", shortName + "<", ">"));
  }
}

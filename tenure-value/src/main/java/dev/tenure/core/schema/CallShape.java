package dev.tenure.core.schema;

import dev.tenure.Ref;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The types that a caller of one method encodes and decodes. A client derives it from its own
 * classes, so it covers only what declarations name: no subtype of an unsealed type.
 */
public record CallShape(Part arguments, Part result) {
  /**
   * The types of the arguments, or of the result.
   *
   * @param membersByClass the member types of each record or plain class, by stored names
   * @param keyClasses the classes that occur in a map key or set element
   */
  public record Part(
      List<StoredType> types,
      SortedMap<String, SortedMap<String, StoredType>> membersByClass,
      SortedSet<String> keyClasses) {
    static Part of(List<ValueType> types) {
      Part part =
          new Part(types.stream().map(StoredType::of).toList(), new TreeMap<>(), new TreeSet<>());
      Set<List<Object>> visited = new HashSet<>();
      types.forEach(type -> part.addType(type, false, visited));
      return part;
    }

    private void addType(ValueType type, boolean isKey, Set<List<Object>> visited) {
      Class<?> rawClass = type.rawClass();
      if (rawClass == Ref.class
          || StoredNames.isContextClass(rawClass)
          || !visited.add(List.of(type, isKey))) {
        return;
      }
      for (int index = 0; index < type.arguments().size(); index++) {
        addType(
            type.getArgument(index),
            isKey || (index == 0 && StoredType.mayHaveKeys(rawClass)),
            visited);
      }
      if (ClassCatalog.isJdkClass(rawClass) || rawClass.isEnum() || rawClass.isArray()) {
        return;
      }
      String name = StoredNames.getStoredName(rawClass);
      SortedMap<String, StoredType> members = new TreeMap<>();
      ValueType.of(rawClass)
          .listFields()
          .forEach((field, fieldType) ->
              members.put(StoredNames.getStoredName(field), StoredType.of(fieldType)));
      membersByClass.put(name, members);
      if (isKey) {
        keyClasses.add(name);
      }
      type.listFields().values().forEach(fieldType -> addType(fieldType, isKey, visited));
      if (rawClass.isSealed()) {
        for (Class<?> subtype : rawClass.getPermittedSubclasses()) {
          addType(ValueType.of(subtype), isKey, visited);
        }
      }
    }

    static Part readFrom(ByteReader reader) {
      return new Part(
          reader.readList(StoredType::readFrom),
          readMap(reader, input -> readMap(input, StoredType::readFrom)),
          new TreeSet<>(reader.readList(ByteReader::readString)));
    }

    void writeTo(ByteWriter writer) {
      writer.writeList(types, StoredType::writeTo);
      writeMap(
          membersByClass,
          writer,
          (members, output) -> writeMap(members, output, StoredType::writeTo));
      writer.writeList(keyClasses, (name, output) -> output.writeString(name));
    }

    private static <V> SortedMap<String, V> readMap(
        ByteReader reader, Function<ByteReader, V> decoder) {
      SortedMap<String, V> map = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        map.put(reader.readString(), decoder.apply(reader));
      }
      return map;
    }

    private static <V> void writeMap(
        Map<String, V> map, ByteWriter writer, BiConsumer<V, ByteWriter> encoder) {
      writer.writeList(
          map.entrySet(),
          (entry, output) -> encoder.accept(entry.getValue(), output.writeString(entry.getKey())));
    }
  }

  public static CallShape readFrom(ByteReader reader) {
    return new CallShape(Part.readFrom(reader), Part.readFrom(reader));
  }

  public void writeTo(ByteWriter writer) {
    arguments.writeTo(writer);
    result.writeTo(writer);
  }
}

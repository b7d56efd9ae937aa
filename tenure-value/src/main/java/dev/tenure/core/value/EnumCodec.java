package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores an enum constant as the id of its name, so that constants can be added and reordered. */
@SuppressWarnings("EnumOrdinal") // Ordinals only index a table in memory.
final class EnumCodec extends ValueCodec {
  private final int[] idsByOrdinal;
  private final IdTable<Object> constantsById;
  private final Map<String, Object> constantsByName = new LinkedHashMap<>();

  EnumCodec(ValueType type) {
    super(type);
    Object[] constants = type.rawClass().getEnumConstants();
    List<String> names = StoredNames.listConstantNames(type.rawClass());
    idsByOrdinal = names.stream().mapToInt(StoredNames::computeId).toArray();
    Map<Integer, Object> byId = new HashMap<>();
    for (int ordinal = 0; ordinal < constants.length; ordinal++) {
      constantsByName.put(((Enum<?>) constants[ordinal]).name(), constants[ordinal]);
      Object other = byId.put(idsByOrdinal[ordinal], constants[ordinal]);
      if (other != null) {
        throw new InvalidValueException(
            StoredNames.describeCollision(type + "." + other, type + "." + constants[ordinal]));
      }
    }
    constantsById = new IdTable<>(byId);
  }

  /** Returns the constants by their names in the source code, in order of declaration. */
  Map<String, Object> getConstantsByName() {
    return constantsByName;
  }

  @Nullable Enum<?> findConstant(int id) {
    return (Enum<?>) constantsById.findValue(id);
  }

  @Override
  void writeValue(Object value, ValueWriter writer) {
    writer.output.writeByte(Tag.ENUM).writeInt(idsByOrdinal[((Enum<?>) value).ordinal()]);
  }

  @Override
  Object readValue(int tag, ValueReader reader) {
    requireTag(tag, Tag.ENUM);
    int id = reader.input.readInt();
    Object constant = findConstant(id);
    if (constant == null) {
      throw new MalformedDataException(
          getType() + " has no constant with id " + Integer.toHexString(id));
    }
    return constant;
  }

  @Override
  void describeContent(TypeSurvey survey) {}
}

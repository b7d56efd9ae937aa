package dev.tenure.core.value;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a record, plain object or exception, stored by id.
 *
 * <p>Members with their type's default value are omitted, and unknown members are skipped. Adding
 * or reordering members therefore leaves the encoding of existing values unchanged, even in keys.
 */
final class StructMembers {
  /** {@code index} is the member's position in the arrays of values. */
  record Member(int id, int index, Field field, ValueCodec codec) {}

  /** In ascending order of id. */
  private final Member[] members;

  private final List<Member> membersInIdOrder;
  private final List<String> names;

  StructMembers(SequencedMap<Field, ValueCodec> fields) {
    TreeMap<Integer, Member> membersById = new TreeMap<>();
    fields.forEach((field, codec) -> {
      field.setAccessible(true);
      int id = StoredNames.computeId(StoredNames.getStoredName(field));
      Member other = membersById.put(id, new Member(id, membersById.size(), field, codec));
      if (other != null) {
        throw new InvalidValueException(
            StoredNames.describeCollision(
                StoredNames.describeField(other.field), StoredNames.describeField(field)));
      }
    });
    members = membersById.values().toArray(Member[]::new);
    membersInIdOrder = List.of(members);
    names = fields.keySet().stream().map(Field::getName).toList();
  }

  /** Returns the members in ascending order of id. */
  List<Member> listMembers() {
    return membersInIdOrder;
  }

  /** Returns the names of the fields, in the order of the arrays of values. */
  List<String> listNames() {
    return names;
  }

  void writeMembers(Object object, ValueWriter writer) {
    @Nullable Object[] values = getValues(object);
    int count = 0;
    for (Member member : members) {
      if (member.codec.isPrimitive()
          && Objects.equals(values[member.index], member.codec.getDefaultValue())) {
        values[member.index] = null;
      }
      count += values[member.index] == null ? 0 : 1;
    }
    writer.output.writeByte(Tag.STRUCT).writeVarInt(count);
    for (Member member : members) {
      if (values[member.index] != null) {
        writer.output.writeInt(member.id);
        writer.writeValue(member.codec, values[member.index]);
      }
    }
  }

  /**
   * Reads what follows the tag, and returns the values in the order of the constructor's {@code
   * fields}.
   */
  @Nullable Object[] readMembers(ValueReader reader) {
    return readMembers(reader, reader::readValue);
  }

  /** Like {@link #readMembers(ValueReader)}, with {@code readValue} to read each member. */
  @Nullable Object[] readMembers(
      ValueReader reader, Function<ValueCodec, @Nullable Object> readValue) {
    @Nullable Object[] values = new Object[members.length];
    for (Member member : members) {
      values[member.index] = member.codec.getDefaultValue();
    }
    int next = 0;
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      int id = reader.input.readInt();
      while (next < members.length && members[next].id < id) {
        next++;
      }
      if (next < members.length && members[next].id == id) {
        values[members[next].index] = readValue.apply(members[next].codec);
      } else {
        Members.skipValue(reader.input);
      }
    }
    return values;
  }

  private @Nullable Object[] getValues(Object object) {
    @Nullable Object[] values = new Object[members.length];
    try {
      for (Member member : members) {
        values[member.index] = member.field.get(object);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(
          "cannot read the fields of " + object.getClass().getName(), e);
    }
    return values;
  }

  /** Assigns {@code values} to the fields of {@code object}, which is not a record. */
  void setValues(Object object, @Nullable Object[] values) {
    try {
      for (Member member : members) {
        member.field.set(object, values[member.index]);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(
          "cannot assign the fields of " + object.getClass().getName(), e);
    }
  }

  void describeContent(TypeSurvey survey) {
    for (Member member : members) {
      survey.addCodec(member.codec);
    }
  }
}

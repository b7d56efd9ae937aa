package dev.tenure.core.value;

import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a record, plain object or exception, stored by id.
 *
 * <p>Members with their type's default value are omitted. Adding or reordering members therefore
 * leaves the encoding of existing values unchanged, even in keys. Members that the class lacks are
 * {@linkplain ObjectIdentities.Provider#retainUnknownMembers retained}. An object id (see {@link
 * ObjectIdentities}) is stored like a member with a reserved id.
 */
final class StructMembers {
  /** {@code index} is the member's position in the arrays of values. */
  record Member(int id, int index, Field field, ValueCodec codec) {}

  /** What an encoding says besides the values of the members. */
  static final class Metadata {
    final BitSet presentIndexes = new BitSet();
    long objectId = ObjectIdentities.NO_ID;
    boolean hasUnknownMembers;
    boolean hasPartWithUnknownMembers;

    /**
     * See {@link ConstructorProbe}. A client shares no object, so it is sent as a positive id. Each
     * further positive id names an omitted member, which the client's class has and so counts as
     * present.
     */
    long probeResult;
  }

  /** No name has this id: see {@link StoredNames#computeId}. */
  static final int OBJECT_ID_MEMBER = 0;

  private static final BitSet NO_INDEXES = new BitSet();

  /** In ascending order of id. */
  private final Member[] members;

  private final List<Member> membersInIdOrder;
  private final List<String> names;
  private final @Nullable Object[] defaultValues;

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
    defaultValues = fields.values().stream().map(ValueCodec::getDefaultValue).toArray();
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
    writeMembers(
        object, writer, Tag.STRUCT, ObjectIdentities.NO_ID, ConstructorProbe.NONE, NO_INDEXES);
  }

  /** Writes {@code object}. The members at {@code explicitIndexes} are written even if defaults. */
  void writeMembers(
      Object object,
      ValueWriter writer,
      int tag,
      long objectId,
      long probeResult,
      BitSet explicitIndexes) {
    @Nullable Object[] values = getValues(object);
    List<UnknownMember> unknown = writer.getUnknownMembers(object);
    int unknownCount = unknown.size();
    boolean hasExplicit = !explicitIndexes.isEmpty();
    boolean listsOmitted = probeResult != ConstructorProbe.NONE;
    int count =
        unknownCount
            + (objectId == ObjectIdentities.NO_ID ? 0 : 1)
            + (probeResult == ConstructorProbe.NONE ? 0 : 1);
    for (int index = 0; index < values.length; index++) {
      if (writer.keepsShapes() && values[index] instanceof FieldView view && view.isUnassigned()) {
        values[index] = null;
      }
      if (!(hasExplicit && explicitIndexes.get(index))
          && Objects.equals(defaultValues[index], values[index])) {
        values[index] = null;
        count += listsOmitted ? 1 : 0;
      } else {
        count++;
      }
    }
    writer.output.writeByte(tag).writeVarInt(count);
    writeObjectId(probeResult, writer);
    if (listsOmitted) {
      for (Member member : members) {
        if (values[member.index] == null && !explicitIndexes.get(member.index)) {
          writeObjectId(Integer.toUnsignedLong(member.id), writer);
        }
      }
    }
    writeObjectId(objectId, writer);

    int nextUnknown = 0;
    for (Member member : members) {
      while (nextUnknown < unknownCount && unknown.get(nextUnknown).id() < member.id) {
        unknown.get(nextUnknown++).writeTo(writer.output);
      }
      if (values[member.index] != null || (hasExplicit && explicitIndexes.get(member.index))) {
        writer.output.writeInt(member.id);
        writer.writeValue(member.codec, values[member.index]);
      }
    }
    while (nextUnknown < unknownCount) {
      unknown.get(nextUnknown++).writeTo(writer.output);
    }
  }

  private static void writeObjectId(long objectId, ValueWriter writer) {
    if (objectId != ObjectIdentities.NO_ID) {
      writer.output.writeInt(OBJECT_ID_MEMBER).writeByte(Tag.INTEGER).writeSignedVarLong(objectId);
    }
  }

  /**
   * Reads what follows the tag, and returns the values in the order of the constructor's {@code
   * fields}.
   */
  @Nullable Object[] readMembers(ValueReader reader) {
    return readMembers(reader, null, null);
  }

  /** Like {@link #readMembers(ValueReader)}, with {@code readValue} to read each member. */
  @Nullable Object[] readMembers(
      ValueReader reader, Function<ValueCodec, @Nullable Object> readValue) {
    return readMembers(reader, readValue, null);
  }

  /**
   * Like {@link #readMembers(ValueReader, Function)}, and fills {@code metadata}. Either may be
   * null.
   */
  @Nullable Object[] readMembers(
      ValueReader reader,
      @Nullable Function<ValueCodec, @Nullable Object> readValue,
      @Nullable Metadata metadata) {
    @Nullable Object[] values = defaultValues.clone();
    int next = 0;
    for (int remaining = reader.input.readCount(); remaining > 0; remaining--) {
      int id = reader.input.readInt();
      if (id == OBJECT_ID_MEMBER) {
        reader.input.skipBytes(1);
        long objectId = reader.input.readSignedVarLong();
        if (metadata != null && metadata.probeResult > 0 && objectId > 0) {
          Member omitted = findMember((int) objectId);
          if (omitted != null) {
            metadata.presentIndexes.set(omitted.index);
          }
        } else if (metadata != null) {
          metadata.objectId = objectId;
          metadata.probeResult = Math.max(metadata.probeResult, objectId);
        }
        continue;
      }
      while (next < members.length && members[next].id < id) {
        next++;
      }
      if (next < members.length && members[next].id == id) {
        ValueCodec codec = members[next].codec;
        int previousUnknownCount = reader.unknownMemberCount;
        values[members[next].index] =
            readValue == null ? reader.readValue(codec) : readValue.apply(codec);
        if (metadata != null) {
          metadata.presentIndexes.set(members[next].index);
          metadata.hasPartWithUnknownMembers |= reader.unknownMemberCount > previousUnknownCount;
        }
      } else {
        reader.readUnknownMember(id);
        if (metadata != null) {
          metadata.hasUnknownMembers = true;
        }
      }
    }
    return values;
  }

  /** See {@link ValueCodec#findDifferingPart}. */
  @Nullable ValueCodec findDifferingMember(FirstDifference difference) {
    difference.input.readCount();
    while (!difference.isPassed()) {
      int id = difference.input.readInt();
      // An object with an id decodes to a constant, or to its first decoded copy.
      if (id == OBJECT_ID_MEMBER || difference.isPassed()) {
        break;
      } else if (!difference.skipEqualValue()) {
        Member member = findMember(id);
        return member == null ? null : member.codec;
      }
    }
    return null;
  }

  private @Nullable Member findMember(int id) {
    for (Member member : members) {
      if (member.id == id) {
        return member;
      }
    }
    return null;
  }

  @Nullable Object[] getValues(Object object) {
    if (object instanceof RecordObject record) {
      return record.tenure$getComponents();
    }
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

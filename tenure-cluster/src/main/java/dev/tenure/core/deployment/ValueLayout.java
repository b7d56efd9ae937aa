package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.StoredType;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueType;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of one version of a record or plain class, or the constants of an enum. */
record ValueLayout(String storedName, String displayName, Kind kind, List<Member> members) {
  enum Kind {
    STRUCT,
    ENUM,
    /**
     * One field of a struct, which stands for the versions that an earlier release did not record.
     */
    ASSUMED_STRUCT
  }

  /** {@code displayName} is such as {@code Payment.amount}. */
  record Member(String storedName, String displayName, StoredType type) {}

  static ValueLayout of(Class<?> type) {
    Stream<Member> members =
        type.isEnum()
            ? StoredNames.listConstantNames(type).stream()
                .map(name ->
                    new Member(
                        name, type.getSimpleName() + "." + name, StoredType.of(ValueType.of(type))))
            : ValueType.of(type).listFields().entrySet().stream()
                .map(field ->
                    new Member(
                        StoredNames.getStoredName(field.getKey()),
                        StoredNames.describeField(field.getKey()),
                        StoredType.of(field.getValue())));
    return new ValueLayout(
        StoredNames.getStoredName(type),
        type.getSimpleName(),
        type.isEnum() ? Kind.ENUM : Kind.STRUCT,
        members.sorted(Comparator.comparing(Member::storedName)).toList());
  }

  static ValueLayout readFrom(ByteReader reader) {
    return new ValueLayout(
        reader.readString(),
        reader.readString(),
        reader.readEnum(Kind.values()),
        reader.readList(input ->
            new Member(input.readString(), input.readString(), StoredType.readFrom(input))));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeString(storedName)
        .writeString(displayName)
        .writeEnum(kind)
        .writeList(
            members,
            (member, output) ->
                member
                    .type()
                    .writeTo(
                        output.writeString(member.storedName()).writeString(member.displayName())));
  }

  boolean isEnum() {
    return kind == Kind.ENUM;
  }

  @Nullable Member findMember(String memberName) {
    return members.stream()
        .filter(member -> member.storedName().equals(memberName))
        .findFirst()
        .orElse(null);
  }

  List<Member> listMembersMissingFrom(ValueLayout other) {
    return members.stream()
        .filter(member -> other.findMember(member.storedName()) == null)
        .toList();
  }

  /**
   * Returns this layout, and some that stand for every earlier version: each field may have existed
   * alone.
   */
  Stream<ValueLayout> listPossiblePredecessors() {
    return isEnum() || members.isEmpty()
        ? Stream.of(this)
        : Stream.concat(
            Stream.of(this),
            members.stream()
                .map(member ->
                    new ValueLayout(
                        storedName, displayName, Kind.ASSUMED_STRUCT, List.of(member))));
  }
}

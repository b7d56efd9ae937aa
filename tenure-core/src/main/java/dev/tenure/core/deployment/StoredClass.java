package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A class in a {@link SchemaDescriptor}.
 *
 * @param rootName the stored name of the topmost context class; empty for other classes
 * @param declaredTypes the stored names of the declared types at which an instance can be stored
 * @param members for an enum, the current constants come first and are in declaration order
 * @param isRetired whether the class was removed or is no longer used in a field
 */
record StoredClass(
    String storedName,
    String displayName,
    Kind kind,
    String rootName,
    List<String> declaredTypes,
    KeyUse keyUse,
    List<StoredMember> members,
    boolean isRetired) {
  /** Stored descriptors depend on the order of the constants. */
  enum Kind {
    CONTEXT("a context class"),
    ABSTRACT_CONTEXT("an abstract context class"),
    STRUCT("a record or plain class"),
    ENUM("an enum");

    final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  /**
   * Whether instances occur in the keys of a collection field. Stored descriptors depend on the
   * order.
   */
  enum KeyUse {
    NONE,
    KEY,
    SORTED_KEY
  }

  static StoredClass readFrom(ByteReader reader) {
    return new StoredClass(
        reader.readString(),
        reader.readString(),
        reader.readEnum(Kind.values()),
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readEnum(KeyUse.values()),
        reader.readList(StoredMember::readFrom),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(storedName).writeString(displayName).writeEnum(kind).writeString(rootName);
    writer.writeList(declaredTypes, (name, output) -> output.writeString(name));
    writer.writeEnum(keyUse).writeList(members, StoredMember::writeTo).writeBoolean(isRetired);
  }

  boolean isContext() {
    return !rootName.isEmpty();
  }

  /** Returns the member with {@code memberName}, retired or not. */
  @Nullable StoredMember findMember(String memberName) {
    return members.stream()
        .filter(member -> member.storedName().equals(memberName))
        .findFirst()
        .orElse(null);
  }

  List<StoredMember> listCurrentMembers() {
    return members.stream().filter(member -> !member.isRetired()).toList();
  }

  /** Returns the current members that are not current in {@code other}. */
  List<StoredMember> listMembersMissingFrom(StoredClass other) {
    return listCurrentMembers().stream()
        .filter(member ->
            other.listCurrentMembers().stream()
                .noneMatch(otherMember -> otherMember.storedName().equals(member.storedName())))
        .toList();
  }

  /** Returns this class with the members that only {@code previous} has added as retired. */
  StoredClass mergeHistory(StoredClass previous) {
    Stream<StoredMember> retired =
        previous.members.stream()
            .filter(member -> findMember(member.storedName()) == null)
            .map(StoredMember::toRetired);
    return new StoredClass(
        storedName,
        displayName,
        kind,
        rootName,
        declaredTypes,
        Collections.max(List.of(keyUse, previous.keyUse)),
        Stream.concat(members.stream(), retired).toList(),
        false);
  }

  StoredClass toRetired() {
    return new StoredClass(
        storedName, displayName, kind, rootName, declaredTypes, keyUse, members, true);
  }
}

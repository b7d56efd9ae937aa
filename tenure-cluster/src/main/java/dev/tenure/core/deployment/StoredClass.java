package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.deployment.StoredMember.InitialValue;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.value.StoredNames;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A class in a {@link SchemaDescriptor}.
 *
 * @param rootName the stored name of the topmost context class; empty for other classes
 * @param declaredTypes the stored names of the declared types at which an instance can be stored
 * @param members for an enum, the current constants come first and are in declaration order
 * @param status {@code RETIRED} also for a class that no field or method uses any more
 */
record StoredClass(
    String storedName,
    String displayName,
    Kind kind,
    String rootName,
    List<String> declaredTypes,
    KeyUse keyUse,
    List<StoredMember> members,
    Status status,
    Use use) {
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
   * Whether instances occur in stored map keys or set elements, at any depth. Stored descriptors
   * depend on the order.
   */
  enum KeyUse {
    NONE,
    KEY,
    SORTED_KEY,
    /**
     * Only where keys are declared as a type variable or as {@code Object}, which admit any class.
     */
    POSSIBLE_KEY;

    KeyUse mergeWith(KeyUse other) {
      return Collections.max(
          List.of(this, other),
          Comparator.comparingInt(List.of(NONE, POSSIBLE_KEY, KEY, SORTED_KEY)::indexOf));
    }
  }

  /**
   * Where instances occur; each constant may imply the earlier ones. Stored descriptors depend on
   * the order.
   */
  enum Use {
    /** In results or exceptions. */
    RESULT,
    ARGUMENT,
    STATE
  }

  static StoredClass readFrom(ByteReader reader, int formatVersion) {
    return new StoredClass(
        reader.readString(),
        reader.readString(),
        reader.readEnum(Kind.values()),
        reader.readString(),
        reader.readList(ByteReader::readString),
        reader.readEnum(KeyUse.values()),
        reader.readList(input -> StoredMember.readFrom(input, formatVersion)),
        reader.readEnum(Status.values()),
        formatVersion == 1 ? Use.STATE : reader.readEnum(Use.values()));
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(storedName).writeString(displayName).writeEnum(kind).writeString(rootName);
    writer.writeList(declaredTypes, (name, output) -> output.writeString(name));
    writer
        .writeEnum(keyUse)
        .writeList(members, StoredMember::writeTo)
        .writeEnum(status)
        .writeEnum(use);
  }

  boolean isRetired() {
    return status != Status.CURRENT;
  }

  boolean isContext() {
    return !rootName.isEmpty();
  }

  /** Returns whether this is a record or plain class whose stored instances may hold contexts. */
  boolean isOwningValue() {
    return kind == Kind.STRUCT
        && use == Use.STATE
        && members.stream().anyMatch(StoredMember::isOwning);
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

  /** Returns this class with the members that only {@code previous} has added as removed. */
  StoredClass mergeHistory(StoredClass previous, DroppedNames droppedNames) {
    // No purge reaches a class that is only sent.
    Stream<StoredMember> removed =
        previous.members.stream()
            .filter(member -> findMember(member.storedName()) == null)
            // The index of a constant is the ordinal that sorted keys store, until another takes
            // it.
            .filter(member ->
                previous.keyUse != KeyUse.SORTED_KEY
                    || previous.members.indexOf(member) >= members.size())
            .map(member ->
                member.toRemoved(
                    kind != Kind.ENUM
                        && previous.use == Use.STATE
                        && member.status() != Status.DROPPED
                        && droppedNames.matchName(storedName, member.displayName())));
    Stream<StoredMember> kept =
        members.stream()
            .map(member -> {
              StoredMember stored = previous.findMember(member.storedName());
              if (stored == null) {
                return member.toAdded();
              }
              return previous.use == Use.STATE ? member.mergeHistory(stored) : member;
            });
    return new StoredClass(
        storedName,
        displayName,
        kind,
        rootName,
        declaredTypes,
        keyUse.mergeWith(previous.keyUse),
        Stream.concat(kept, removed).toList(),
        Status.CURRENT,
        Collections.max(List.of(use, previous.use)));
  }

  StoredClass withKeyUse(KeyUse otherUse) {
    return new StoredClass(
        storedName,
        displayName,
        kind,
        rootName,
        declaredTypes,
        keyUse.mergeWith(otherUse),
        members,
        status,
        use);
  }

  /** Returns this class as one that the running version lacks. */
  StoredClass toRemoved(boolean isDropped) {
    Status nextStatus = isDropped || status == Status.DROPPED ? Status.DROPPED : Status.RETIRED;
    return new StoredClass(
        storedName, displayName, kind, rootName, declaredTypes, keyUse, members, nextStatus, use);
  }

  /** Returns this class without its dropped members. */
  StoredClass removeDroppedMembers() {
    List<StoredMember> kept =
        members.stream().filter(member -> member.status() != Status.DROPPED).toList();
    return new StoredClass(
        storedName, displayName, kind, rootName, declaredTypes, keyUse, kept, status, use);
  }

  /** Returns the collection fields that start unassigned, and that some version has lacked. */
  Stream<Drop> listUnassignedCollections() {
    int classId = StoredNames.computeId(storedName);
    return members.stream()
        .mapMulti((member, output) -> {
          int fieldId = StoredNames.computeId(member.storedName());
          if (member.initialValue() == InitialValue.UNASSIGNED_WHEN_ADDED) {
            output.accept(new Drop(Drop.Kind.ADDED_COLLECTION, classId, fieldId));
          } else if (member.initialValue() == InitialValue.UNASSIGNED
              && member.status() == Status.RETIRED) {
            output.accept(new Drop(Drop.Kind.RETIRED_COLLECTION, classId, fieldId));
          }
        });
  }

  /** Returns what is dropped of this class. */
  Stream<Drop> listDrops() {
    int classId = StoredNames.computeId(storedName);
    if (status == Status.DROPPED) {
      return Stream.of(
          isContext()
              ? new Drop(Drop.Kind.CLASS, classId, StoredNames.computeId(rootName))
              : new Drop(Drop.Kind.SUBTYPE, classId, 0));
    }
    return members.stream()
        .filter(member -> member.status() == Status.DROPPED)
        .map(member ->
            new Drop(
                isContext() ? Drop.Kind.FIELD : Drop.Kind.MEMBER,
                classId,
                StoredNames.computeId(member.storedName())));
  }
}

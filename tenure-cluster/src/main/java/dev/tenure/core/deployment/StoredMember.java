package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.StoredType;
import java.util.List;
import java.util.stream.Stream;

/**
 * A field, record component or enum constant in a {@link SchemaDescriptor}.
 *
 * @param displayName the name in messages, such as {@code Course.sections}
 * @param typeVariables the indexes of the class's type parameters in the declared type, in order of
 *     occurrence; {@code type} has only their bounds
 * @param isOwning whether a value of any version can own contexts
 * @param isConstant whether nodes read the field from their caches without validation
 * @param viewSourceNames the stored names of the fields of which any version may have stored a view
 *     in this one
 */
record StoredMember(
    String storedName,
    String displayName,
    StoredType type,
    List<Integer> typeVariables,
    boolean isOwning,
    boolean isConstant,
    Status status,
    InitialValue initialValue,
    List<String> viewSourceNames) {
  /** What a new instance starts with. Stored descriptors depend on the order of the constants. */
  enum InitialValue {
    /** The value that an instance without the member reads. */
    DEFAULT,
    OTHER,
    /** No collection, in a tracked field that can be assigned later. */
    UNASSIGNED,
    /** Like {@link #UNASSIGNED} in the version that added the field to an existing class. */
    UNASSIGNED_WHEN_ADDED
  }

  static StoredMember readFrom(ByteReader reader, int formatVersion) {
    return new StoredMember(
        reader.readString(),
        reader.readString(),
        StoredType.readFrom(reader),
        reader.readList(ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readEnum(Status.values()),
        formatVersion > 1 ? reader.readEnum(InitialValue.values()) : InitialValue.DEFAULT,
        formatVersion > 1 ? reader.readList(ByteReader::readString) : List.of());
  }

  void writeTo(ByteWriter writer) {
    type.writeTo(writer.writeString(storedName).writeString(displayName));
    writer.writeList(typeVariables, (index, output) -> output.writeVarInt(index));
    writer
        .writeBoolean(isOwning)
        .writeBoolean(isConstant)
        .writeEnum(status)
        .writeEnum(initialValue)
        .writeList(viewSourceNames, (name, output) -> output.writeString(name));
  }

  boolean isRetired() {
    return status != Status.CURRENT;
  }

  /** Returns this member as one that the running version lacks. */
  StoredMember toRemoved(boolean isDropped) {
    Status nextStatus = isDropped || status == Status.DROPPED ? Status.DROPPED : Status.RETIRED;
    return new StoredMember(
        storedName,
        displayName,
        type,
        typeVariables,
        isOwning,
        isConstant,
        nextStatus,
        initialValue,
        viewSourceNames);
  }

  /** Returns this member as one that no existing instance has. */
  StoredMember toAdded() {
    return new StoredMember(
        storedName,
        displayName,
        type,
        typeVariables,
        isOwning,
        isConstant,
        status,
        initialValue == InitialValue.UNASSIGNED ? InitialValue.UNASSIGNED_WHEN_ADDED : initialValue,
        viewSourceNames);
  }

  /** Returns this member with what the values that {@code previous} has stored may contain. */
  StoredMember mergeHistory(StoredMember previous) {
    return new StoredMember(
        storedName,
        displayName,
        type,
        typeVariables,
        isOwning || previous.isOwning,
        isConstant,
        status,
        previous.initialValue == InitialValue.UNASSIGNED_WHEN_ADDED
            ? previous.initialValue
            : initialValue,
        Stream.concat(viewSourceNames.stream(), previous.viewSourceNames.stream())
            .distinct()
            .toList());
  }
}

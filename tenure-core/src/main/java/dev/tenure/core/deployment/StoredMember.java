package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/**
 * A field, record component or enum constant in a {@link SchemaDescriptor}.
 *
 * @param displayName the name in messages, such as {@code Course.sections}
 * @param typeVariables the indexes of the class's type parameters in the declared type, in order of
 *     occurrence; {@code type} has only their bounds
 * @param isOwning whether a value can own contexts
 * @param isConstant whether nodes read the field from their caches without validation
 * @param isRetired whether a deployment has removed the member, whose values may still be stored
 */
record StoredMember(
    String storedName,
    String displayName,
    StoredType type,
    List<Integer> typeVariables,
    boolean isOwning,
    boolean isConstant,
    boolean isRetired) {
  static StoredMember readFrom(ByteReader reader) {
    return new StoredMember(
        reader.readString(),
        reader.readString(),
        StoredType.readFrom(reader),
        reader.readList(ByteReader::readVarInt),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    type.writeTo(writer.writeString(storedName).writeString(displayName));
    writer.writeList(typeVariables, (index, output) -> output.writeVarInt(index));
    writer.writeBoolean(isOwning).writeBoolean(isConstant).writeBoolean(isRetired);
  }

  StoredMember toRetired() {
    return new StoredMember(
        storedName, displayName, type, typeVariables, isOwning, isConstant, true);
  }
}

package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.lang.invoke.MethodType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and rewrites the output of an {@link ArgumentsCodec}, and runs no application code. */
public final class EncodedArguments {
  private static final int NO_CLASS_ID = 0;

  /** One argument. Its value starts at {@code start}, after {@code classId} if it has one. */
  private record Argument(int classId, int start, int length) {}

  private EncodedArguments() {}

  /** Returns the first of the {@code arguments} that is a {@code String}, or null. */
  public static @Nullable String findFirstString(byte[] arguments, List<ValueType> types) {
    ByteReader reader = new ByteReader(arguments);
    for (ValueType type : types) {
      Argument argument = readArgument(reader, arguments, type);
      if (argument.classId() == StoredNames.getClassId(String.class)
          && arguments[argument.start()] == Tag.TEXT) {
        ByteReader text = new ByteReader(arguments, argument.start() + 1, argument.length() - 1);
        int length = text.readVarInt();
        return Text.decode(arguments, text.skipBytes(length), length);
      }
    }
    return null;
  }

  /**
   * Returns the {@code arguments} of parameters with {@code types}, as those with {@code newTypes}
   * encode them. Only the class id before each argument changes.
   */
  public static byte[] convertArguments(
      byte[] arguments, List<ValueType> types, List<ValueType> newTypes) {
    ByteReader reader = new ByteReader(arguments);
    ByteWriter writer = new ByteWriter(arguments.length);
    for (int index = 0; index < types.size(); index++) {
      Argument argument = readArgument(reader, arguments, types.get(index));
      if (argument.classId() != NO_CLASS_ID
          && argument.classId() != getClassId(newTypes.get(index))) {
        writer.writeByte(Tag.CLASS_ID).writeInt(argument.classId());
      }
      writer.writeRaw(arguments, argument.start(), argument.length());
    }
    return writer.toByteArray();
  }

  private static Argument readArgument(ByteReader reader, byte[] arguments, ValueType type) {
    int start = reader.getPosition();
    Members.skipValue(reader);
    int length = reader.getPosition() - start;
    return switch (arguments[start]) {
      case Tag.NULL, Tag.CONTEXT -> new Argument(NO_CLASS_ID, start, length);
      case Tag.CLASS_ID ->
          new Argument(
              new ByteReader(arguments, start + 1, Integer.BYTES).readInt(),
              start + 1 + Integer.BYTES,
              length - 1 - Integer.BYTES);
      default -> new Argument(getClassId(type), start, length);
    };
  }

  private static int getClassId(ValueType type) {
    return StoredNames.getClassId(MethodType.methodType(type.rawClass()).wrap().returnType());
  }
}

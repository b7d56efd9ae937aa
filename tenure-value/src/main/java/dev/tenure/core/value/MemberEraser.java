package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Removes the dropped members of records and plain objects from a stored value. It follows the
 * declared types through the bytes and builds no object, so it runs no application code. It copies
 * everything else, including the enum constants, subtypes and members that the running version
 * lacks.
 */
public final class MemberEraser {
  /** Selects the members to erase, among those that the running version lacks. */
  @FunctionalInterface
  public interface Filter {
    boolean isDropped(int classId, int memberId);
  }

  private final ValueCodecs codecs;
  private final Filter filter;
  private final ByteReader input;

  private MemberEraser(ValueCodecs codecs, Filter filter, byte[] bytes) {
    this.codecs = codecs;
    this.filter = filter;
    this.input = new ByteReader(bytes);
  }

  /**
   * Returns {@code bytes} without the members that {@code filter} selects in their first value,
   * which has the type of {@code codec}. A {@linkplain StoredKeys stored key} may follow it.
   */
  public static byte[] eraseMembers(
      ValueCodecs codecs, ValueCodec codec, byte[] bytes, Filter filter) {
    MemberEraser eraser = new MemberEraser(codecs, filter, bytes);
    ByteWriter output = new ByteWriter(bytes.length);
    eraser.copyValue(codec, output);
    return output.writeRaw(eraser.input.readRaw(eraser.input.getRemaining())).toByteArray();
  }

  /** {@code codec} is null if the running version has no type for the value. */
  private void copyValue(@Nullable ValueCodec codec, ByteWriter output) {
    if (codec == null) {
      copyUnchanged(output);
      return;
    }
    int tag = input.getBuffer()[input.getPosition()];
    boolean isStruct = tag == Tag.STRUCT || tag == Tag.COMPUTED_RECORD;
    boolean isContainer = codec instanceof ContainerCodec || codec instanceof ArrayCodec;
    boolean hasElements =
        codec instanceof CollectionCodec
            || codec instanceof ArrayCodec
            || codec instanceof OptionalCodec;
    switch (codec) {
      case PolymorphicCodec unused when tag == Tag.CLASS_ID -> {
        output.writeByte(input.readByte());
        int classId = input.readInt();
        output.writeInt(classId);
        Class<?> subtype = codecs.findClass(classId);
        copyValue(subtype == null ? null : findExactCodec(ValueType.of(subtype)), output);
      }
      case PolymorphicCodec unused2 when isStruct ->
          copyValue(findExactCodec(codec.getType()), output);
      case StructCodec struct when isStruct -> copyStruct(struct, output);
      case ValueCodec unused3 when isContainer && tag == Tag.SHAPE -> {
        output.writeByte(input.readByte()).writeBytes(input.readBytes());
        copyValue(codec, output);
      }
      case ValueCodec unused4 when hasElements && tag >= Tag.LIST && tag <= Tag.SORTED_SET ->
          copyElements(output, getArgumentCodec(codec, 0));
      case MapCodec unused5 when tag >= Tag.UNORDERED_MAP && tag <= Tag.SORTED_MAP ->
          copyElements(output, getArgumentCodec(codec, 0), getArgumentCodec(codec, 1));
      default -> copyUnchanged(output);
    }
  }

  private void copyUnchanged(ByteWriter output) {
    int start = input.getPosition();
    Members.skipValue(input);
    output.writeRaw(input.getBuffer(), start, input.getPosition() - start);
  }

  /** Copies a container whose elements or entries have one value for each of {@code parts}. */
  private void copyElements(ByteWriter output, ValueCodec... parts) {
    output.writeByte(input.readByte());
    int count = input.readCount();
    output.writeVarInt(count);
    for (int index = 0; index < count; index++) {
      for (ValueCodec part : parts) {
        copyValue(part, output);
      }
    }
  }

  private void copyStruct(StructCodec struct, ByteWriter output) {
    int classId = StoredNames.getClassId(struct.getType().rawClass());
    output.writeByte(input.readByte());
    ByteWriter keptMembers = new ByteWriter();
    int keptCount = 0;
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int memberId = input.readInt();
      ValueCodec memberCodec = findMemberCodec(struct, memberId);
      if (memberCodec == null && filter.isDropped(classId, memberId)) {
        Members.skipValue(input);
      } else {
        keptCount++;
        copyValue(memberCodec, keptMembers.writeInt(memberId));
      }
    }
    output.writeVarInt(keptCount).writeRaw(keptMembers.getBuffer(), 0, keptMembers.getSize());
  }

  private static @Nullable ValueCodec findMemberCodec(StructCodec struct, int memberId) {
    return struct.getMembers().listMembers().stream()
        .filter(member -> member.id() == memberId)
        .map(StructMembers.Member::codec)
        .findFirst()
        .orElse(null);
  }

  private ValueCodec getArgumentCodec(ValueCodec container, int index) {
    return codecs.getCodec(container.getType().getArgument(index));
  }

  /** Returns null if a deployment has turned {@code type} into a class that is not a value. */
  private @Nullable ValueCodec findExactCodec(ValueType type) {
    try {
      ValueCodec codec = codecs.getExactCodec(type);
      if (codec instanceof StructCodec struct) {
        // This resolves the types of the members.
        struct.getMembers();
      }
      return codec;
    } catch (InvalidValueException unused) {
      return null;
    }
  }
}

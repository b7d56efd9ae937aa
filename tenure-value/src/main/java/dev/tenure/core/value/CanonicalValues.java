package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites encoded values so that equal ones have equal bytes, without the application's classes.
 * It drops the class of each container, the order of sets and maps, and a struct's identity and how
 * it is to be built.
 */
public final class CanonicalValues {
  private static final int DEQUE_ID = StoredNames.getClassId(Deque.class);
  private static final int LIST_ID = StoredNames.getClassId(List.class);
  private static final int SET_ID = StoredNames.getClassId(Set.class);

  /** The sets and maps that keep their order. */
  private enum KeptOrder {
    NONE,
    DECLARED,
    ALL
  }

  private final byte[] input;
  private final ByteReader reader;
  private final KeptOrder keptOrder;

  /** The declared type of the next value, or null if no list in it becomes a set. */
  private @Nullable ValueType declaredType;

  private Map<Integer, ValueType> typesByMemberId = Map.of();

  private CanonicalValues(byte[] input, KeptOrder keptOrder) {
    this.input = input;
    this.reader = new ByteReader(input);
    this.keptOrder = keptOrder;
  }

  /** Returns the canonical form of a sequence of encoded {@code values}, which is not decodable. */
  public static byte[] canonicalizeValues(byte[] values) {
    return new CanonicalValues(values, KeptOrder.NONE).copyValues();
  }

  /**
   * Like {@link #canonicalizeValues}, but keeps the order of each set or map whose {@linkplain
   * ContainerCodec#hasDeclaredOrder declared type has one}.
   */
  public static byte[] canonicalizeArguments(byte[] arguments) {
    return new CanonicalValues(arguments, KeptOrder.DECLARED).copyValues();
  }

  /** Returns whether {@code type} is a supertype of both, such as {@code Collection}. */
  public static boolean admitsSetsAndLists(ValueType type) {
    return type.rawClass().isAssignableFrom(Collection.class);
  }

  /** Like {@link #canonicalizeArguments}, as if each list were a set where its type admits that. */
  public static byte[] canonicalizeListsAsSets(
      byte[] arguments, List<ValueType> types, Map<Integer, ValueType> typesByMemberId) {
    CanonicalValues values = new CanonicalValues(arguments, KeptOrder.DECLARED);
    values.typesByMemberId = typesByMemberId;
    ByteWriter output = new ByteWriter(arguments.length);
    for (ValueType type : types) {
      values.declaredType = type;
      values.copyValue(output, 0);
    }
    values.declaredType = null;
    return output.writeRaw(values.copyValues()).toByteArray();
  }

  /** Like {@link #canonicalizeValues}, but keeps the order of each linked or sorted set or map. */
  static byte[] canonicalizeOrdered(byte[] values) {
    return new CanonicalValues(values, KeptOrder.ALL).copyValues();
  }

  private byte[] copyValues() {
    ByteWriter output = new ByteWriter(input.length);
    while (reader.hasRemaining()) {
      copyValue(output, 0);
    }
    return output.toByteArray();
  }

  private void copyValue(ByteWriter output, int depth) {
    copyValue(output, depth, /* keepsDeclaredOrder= */ false);
  }

  /** {@code keepsDeclaredOrder} applies to the value itself, if it is a set or a map. */
  private void copyValue(ByteWriter output, int depth, boolean keepsDeclaredOrder) {
    ValueReader.checkDepth(depth);
    int start = reader.getPosition();
    int tag = reader.readByte();
    if (declaredType != null && declaredType.rawClass() == Optional.class) {
      declaredType = declaredType.getArgument(0);
    }
    boolean convertsLists = declaredType != null && admitsSetsAndLists(declaredType);
    boolean isOrdered =
        keepsDeclaredOrder
            || (keptOrder == KeptOrder.ALL && tag != Tag.UNORDERED_SET && tag != Tag.UNORDERED_MAP);
    switch (tag) {
      case Tag.SHAPE -> {
        boolean hasDeclaredOrder = ContainerShape.hasDeclaredOrder(reader.readBytes());
        copyValue(output, depth + 1, keptOrder == KeptOrder.DECLARED && hasDeclaredOrder);
      }
      case Tag.CONSTANT -> {
        reader.skipBytes(Integer.BYTES);
        copyValue(output, depth + 1);
      }
      case Tag.CLASS_ID -> {
        int classId = reader.readInt();
        boolean isList = classId == DEQUE_ID || classId == LIST_ID;
        output.writeByte(tag).writeInt(isList ? (convertsLists ? SET_ID : LIST_ID) : classId);
        copyValue(output, depth + 1);
      }
      case Tag.STRUCT, Tag.INPUT_STRUCT, Tag.COMPUTED_RECORD ->
          copyMembers(output.writeByte(Tag.STRUCT), depth);
      case Tag.LIST -> {
        if (convertsLists) {
          copyEntries(
              output.writeByte(Tag.UNORDERED_SET),
              /* valuesPerEntry= */ 1,
              depth,
              /* isOrdered= */ false);
        } else {
          copyList(output, depth);
        }
      }
      case Tag.UNORDERED_SET, Tag.LINKED_SET, Tag.SORTED_SET ->
          copyEntries(
              output.writeByte(Tag.UNORDERED_SET), /* valuesPerEntry= */ 1, depth, isOrdered);
      case Tag.UNORDERED_MAP, Tag.LINKED_MAP, Tag.SORTED_MAP ->
          copyEntries(
              output.writeByte(Tag.UNORDERED_MAP), /* valuesPerEntry= */ 2, depth, isOrdered);
      default -> {
        ByteReader scalar = new ByteReader(input, start, input.length - start);
        Members.skipValue(scalar);
        int length = input.length - start - scalar.getRemaining();
        reader.skipBytes(length - 1);
        output.writeRaw(input, start, length);
      }
    }
  }

  private void copyList(ByteWriter output, int depth) {
    int count = reader.readCount();
    output.writeByte(Tag.LIST).writeVarInt(count);
    for (int index = 0; index < count; index++) {
      copyElement(output, depth, /* argumentIndex= */ 0);
    }
  }

  private void copyElement(ByteWriter output, int depth, int argumentIndex) {
    copyPart(output, depth, declaredType == null ? null : declaredType.getArgument(argumentIndex));
  }

  private void copyPart(ByteWriter output, int depth, @Nullable ValueType partType) {
    ValueType containerType = declaredType;
    declaredType = partType;
    copyValue(output, depth + 1);
    declaredType = containerType;
  }

  private void copyMembers(ByteWriter output, int depth) {
    int start = output.getSize();
    int copiedCount = 0;
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      int id = reader.readInt();
      if (id == StructMembers.OBJECT_ID_MEMBER) {
        Members.skipValue(reader);
      } else {
        copyPart(output.writeInt(id), depth, typesByMemberId.get(id));
        copiedCount++;
      }
    }
    byte[] members = Arrays.copyOfRange(output.getBuffer(), start, output.getSize());
    output.truncate(start);
    output.writeVarInt(copiedCount).writeRaw(members);
  }

  private void copyEntries(ByteWriter output, int valuesPerEntry, int depth, boolean isOrdered) {
    int count = reader.readCount();
    int start = output.writeVarInt(count).getSize();
    List<byte[]> entries = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      for (int part = 0; part < valuesPerEntry; part++) {
        copyElement(output, depth, part);
      }
      entries.add(Arrays.copyOfRange(output.getBuffer(), start, output.getSize()));
      output.truncate(start);
    }
    if (!isOrdered) {
      entries.sort(Arrays::compareUnsigned);
    }
    entries.forEach(output::writeRaw);
  }
}

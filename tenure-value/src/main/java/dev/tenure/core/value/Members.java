package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the contexts that encoded values own, without the application's classes. */
public final class Members {
  private Members() {}

  /**
   * Reports every owning reference in the key and value of a field's or a collection entry's unit.
   */
  public static void findMembers(Unit unit, Consumer<ContextKey> action) {
    if (UnitKeys.hasPrefix(unit.key(), UnitKeys.ENTRIES)) {
      findKeyMembers(unit.key(), action);
    }
    findMembers(unit.value(), action);
  }

  /** Reports every owning reference in {@code values}, a sequence of encoded values, in order. */
  public static void findMembers(byte[] values, Consumer<ContextKey> action) {
    scanValues(values, action, false);
  }

  /** Returns the first owning reference in {@code values}, or null. */
  public static @Nullable ContextKey findFirstMember(byte[] values) {
    if (values.length > 0 && values[0] == Tag.CONTEXT) {
      return ContextKey.readFrom(new ByteReader(values, 1, values.length - 1));
    }
    List<ContextKey> members = new ArrayList<>();
    findMembers(values, members::add);
    return members.isEmpty() ? null : members.getFirst();
  }

  /** Reports every reference in {@code values}, owning or not. */
  public static void findMembersAndRefs(byte[] values, Consumer<ContextKey> action) {
    scanValues(values, action, true);
  }

  /** Reports every owning reference in the unit key of a collection's entry. */
  public static void findKeyMembers(byte[] entryKey, Consumer<ContextKey> action) {
    int offset = UnitKeys.ENTRY_PREFIX_LENGTH;
    if (entryKey[offset] != Tag.ORDERED_KEY) {
      scanValue(new ByteReader(entryKey, offset, entryKey.length - offset), action, false, 0);
    }
  }

  /**
   * Returns {@code unit} with a {@code Ref} in place of each context inside an instance of a
   * subtype whose id {@code isDropped} accepts. Such a value owns nothing, and no version can
   * decode it.
   */
  public static Unit disownContexts(Unit unit, IntPredicate isDropped) {
    return disownContexts(unit, isDropped, Set.of());
  }

  /** Like {@link #disownMembers}, but also changes the key of a collection's entry. */
  public static Unit disownMembersInKeyAndValue(Unit unit, Set<ContextKey> members) {
    return disownContexts(unit, unused -> false, members);
  }

  private static Unit disownContexts(Unit unit, IntPredicate isDropped, Set<ContextKey> members) {
    int keyOffset = UnitKeys.ENTRY_PREFIX_LENGTH;
    boolean hasKey =
        UnitKeys.hasPrefix(unit.key(), UnitKeys.ENTRIES)
            && unit.key()[keyOffset] != Tag.ORDERED_KEY;
    return new Unit(
        hasKey ? disownContexts(unit.key(), keyOffset, isDropped, members) : unit.key(),
        disownContexts(unit.value(), 0, isDropped, members));
  }

  /** Returns {@code unit} with a {@code Ref} in place of each of {@code members} in its value. */
  public static Unit disownMembers(Unit unit, Set<ContextKey> members) {
    return new Unit(unit.key(), disownContexts(unit.value(), 0, unused -> false, members));
  }

  private static byte[] disownContexts(
      byte[] values, int offset, IntPredicate isDropped, Set<ContextKey> members) {
    byte[] copy = values.clone();
    ByteReader reader = new ByteReader(copy);
    reader.skipBytes(offset);
    while (reader.hasRemaining()) {
      disownValue(reader, copy, isDropped, members, /* isInDroppedValue= */ false);
    }
    return copy;
  }

  private static void disownValue(
      ByteReader reader,
      byte[] bytes,
      IntPredicate isDropped,
      Set<ContextKey> members,
      boolean isInDroppedValue) {
    int tag = reader.readByte();
    if (tag == Tag.CONTEXT) {
      int tagIndex = reader.getPosition() - 1;
      if (members.contains(ContextKey.readFrom(reader)) || isInDroppedValue) {
        bytes[tagIndex] = Tag.REF;
      }
      return;
    }
    for (long count = skipToChildren(tag, reader); count > 0; count--) {
      int id = hasChildIds(tag) ? reader.readInt() : 0;
      disownValue(
          reader,
          bytes,
          isDropped,
          members,
          isInDroppedValue || (tag == Tag.CLASS_ID && isDropped.test(id)));
    }
  }

  /** Consumes the next value of {@code reader}, and reports its owning references. */
  static void findValueMembers(ByteReader reader, Consumer<ContextKey> action) {
    scanValue(reader, action, false, 0);
  }

  static void skipValue(ByteReader reader) {
    scanValue(reader, unused -> {}, false, 0);
  }

  private static void scanValues(byte[] values, Consumer<ContextKey> action, boolean includesRefs) {
    ByteReader reader = new ByteReader(values);
    while (reader.hasRemaining()) {
      scanValue(reader, action, includesRefs, 0);
    }
  }

  private static void scanValue(
      ByteReader reader, Consumer<ContextKey> action, boolean includesRefs, int depth) {
    ValueReader.checkDepth(depth);
    int tag = reader.readByte();
    if (tag == Tag.CONTEXT || (tag == Tag.REF && includesRefs)) {
      action.accept(ContextKey.readFrom(reader));
      return;
    }
    for (long count = skipToChildren(tag, reader); count > 0; count--) {
      if (hasChildIds(tag)) {
        reader.skipBytes(Integer.BYTES);
      }
      scanValue(reader, action, includesRefs, depth + 1);
    }
  }

  /** Skips what follows {@code tag}, up to the nested values, and returns their number. */
  private static long skipToChildren(int tag, ByteReader reader) {
    long childCount = 0;
    switch (tag) {
      case Tag.NULL, Tag.FALSE, Tag.TRUE -> {}
      case Tag.INTEGER -> reader.readVarLong();
      case Tag.TEXT, Tag.BYTES, Tag.ENCODING_FAILURE, Tag.SPLIT_COUNTER ->
          reader.skipBytes(reader.readVarInt());
      case Tag.ENUM -> reader.readInt();
      case Tag.CONTEXT, Tag.REF -> ContextKey.readFrom(reader);
      case Tag.CLASS_ID, Tag.CONSTANT -> childCount = 1;
      case Tag.CLASS_NAME, Tag.CONTEXT_CLASS, Tag.SHAPE -> {
        reader.skipBytes(reader.readVarInt());
        childCount = 1;
      }
      case Tag.STRUCT,
          Tag.INPUT_STRUCT,
          Tag.COMPUTED_RECORD,
          Tag.LIST,
          Tag.UNORDERED_SET,
          Tag.LINKED_SET,
          Tag.SORTED_SET ->
          childCount = reader.readCount();
      case Tag.UNORDERED_MAP, Tag.LINKED_MAP, Tag.SORTED_MAP ->
          childCount = 2L * reader.readCount();
      default -> throw new MalformedDataException("unknown value tag " + tag);
    }
    return childCount;
  }

  private static boolean hasChildIds(int tag) {
    return tag == Tag.STRUCT
        || tag == Tag.INPUT_STRUCT
        || tag == Tag.COMPUTED_RECORD
        || tag == Tag.CONSTANT
        || tag == Tag.CLASS_ID;
  }
}

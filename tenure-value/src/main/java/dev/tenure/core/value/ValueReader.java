package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input and the state of one decoding. */
final class ValueReader {
  /**
   * Each level of a value can have a class id and a shape before it, and a leaf also the id of a
   * constant.
   */
  private static final int MAX_ENCODED_DEPTH = 3 * (ValueCodec.MAX_DEPTH + 1) + 1;

  final ByteReader input;
  final ContextResolver resolver;
  private final byte[] bytes;
  private int depth;

  /** Those of the innermost object that is being read, if it has any. */
  private @Nullable List<UnknownMember> unknownMembers;

  /** The number of unknown members that were read, at any depth. */
  int unknownMemberCount;

  /** Whether the bytes come from a client, so that a record's constructor must validate them. */
  boolean isClientInput;

  /** Whether the bytes are a key, whose decoded value must have the same encoding. */
  boolean isKey;

  ValueReader(byte[] bytes, int offset, ContextResolver resolver) {
    this(bytes, offset, bytes.length - offset, resolver);
  }

  ValueReader(byte[] bytes, int offset, int length, ContextResolver resolver) {
    this.input = new ByteReader(bytes, offset, length);
    this.resolver = resolver;
    this.bytes = bytes;
  }

  @Nullable Object readValue(ValueCodec codec) {
    int tag = input.readByte();
    Object scalar = codec.plainScalar == null ? null : codec.plainScalar.readContent(tag, input);
    return scalar != null ? scalar : readTaggedValue(codec, tag);
  }

  private @Nullable Object readTaggedValue(ValueCodec codec, int tag) {
    if (tag == Tag.NULL && !codec.isPrimitive()) {
      return null;
    }
    checkDepth(++depth);
    List<UnknownMember> outerMembers = unknownMembers;
    unknownMembers = null;
    Object value =
        codec instanceof ContainerCodec container
                && SortedResults.needsNodeOrder(container, tag, this)
            ? SortedResults.readContainer(container, tag, this)
            : readContent(codec, tag);
    if (unknownMembers != null && resolver instanceof ObjectIdentities.Provider stored) {
      stored.retainUnknownMembers(value, unknownMembers);
    }
    unknownMembers = outerMembers;
    depth--;
    return value;
  }

  private Object readContent(ValueCodec codec, int tag) {
    LibraryConstants constants = codec.findLibraryConstants();
    if (constants == null) {
      if (tag == Tag.CONSTANT && !isClientInput && codec instanceof ScalarCodec) {
        // The version that stored this string or box compared it by identity.
        input.readInt();
        return codec.readValue(input.readByte(), this);
      }
      return codec.readValue(tag, this);
    } else if (tag == Tag.CONSTANT && !isClientInput) {
      int id = input.readInt();
      return ((LibraryCodec) codec)
          .resolveId(id, codec.readValue(input.readByte(), this), resolver);
    }
    Object value = codec.readValue(tag, this);
    if (isKey) {
      return constants.resolveKey(value);
    }
    return resolver instanceof ObjectIdentities.Provider ? value : constants.resolveCopy(value);
  }

  /** Reads the value of the member {@code id}, which the class of the current object lacks. */
  void readUnknownMember(int id) {
    if (unknownMembers == null) {
      unknownMembers = new ArrayList<>();
    }
    unknownMemberCount++;
    unknownMembers.add(new UnknownMember(id, readEncodedValue()));
  }

  /**
   * Returns whether {@code constant} retains a member that the current object lacks or stores
   * differently.
   */
  boolean hasOtherRetainedMembers(Object constant) {
    List<UnknownMember> current = unknownMembers;
    return current != null
        && resolver instanceof ObjectIdentities.Provider stored
        && stored.getUnknownMembers(constant).stream()
            .anyMatch(retained ->
                current.stream()
                    .noneMatch(member ->
                        member.id() == retained.id()
                            && Arrays.equals(member.value(), retained.value())));
  }

  /** Returns the next value without decoding it. */
  byte[] readEncodedValue() {
    int start = input.getPosition();
    Members.skipValue(input);
    return Arrays.copyOfRange(bytes, start, input.getPosition());
  }

  /** Reads a value that extends to the end of the input. */
  @Nullable Object readLastValue(ValueCodec codec) {
    Object value = readValue(codec);
    requireEnd();
    return value;
  }

  String readText() {
    int length = input.readVarInt();
    return Text.decode(bytes, input.skipBytes(length), length);
  }

  void requireEnd() {
    if (input.hasRemaining()) {
      throw new MalformedDataException(input.getRemaining() + " bytes follow the last value");
    }
  }

  static void checkDepth(int depth) {
    if (depth > MAX_ENCODED_DEPTH) {
      throw new MalformedDataException(
          "a value is nested deeper than the limit of " + ValueCodec.MAX_DEPTH);
    }
  }
}

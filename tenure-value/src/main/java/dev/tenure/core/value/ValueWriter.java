package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The output and the state of one encoding. */
final class ValueWriter {
  /** What the bytes are for. */
  enum Purpose {
    /** A stored value or an argument. */
    VALUE,
    /** A key of a collection, whose bytes must be equal exactly if the values are. */
    KEY,
    /** A result, which a client decodes without a catalog. */
    RESULT
  }

  final ByteWriter output;
  final ContextResolver resolver;
  final Purpose purpose;

  /** Whether containers keep their whole shape, and are not written as modifiable copies. */
  boolean isStoredState;

  /** Whether the values are the arguments of an event. */
  boolean isArgument;

  /** Whether a key may have parts whose {@code equals} does not compare their content. */
  boolean allowsAnyEquality;

  /** Whether a result's current part is within a generic subtype with a sorted type argument. */
  boolean hasSortedTypeArgument;

  /** Whether the values are the fields of an exception. */
  boolean isException;

  /** Whether the current part is within an array that is selected as {@code Object[]}. */
  boolean isInUntypedArray;

  /** Whether hash maps and sets are written in canonical order, even in stored state. */
  boolean sortsHashTables;

  private @Nullable AliasDetector aliases;
  private String fieldName = "";
  private @Nullable List<Object> containers;
  private boolean isStoredKey;
  private int depth;

  ValueWriter(ContextResolver resolver, Purpose purpose) {
    this(resolver, purpose, 32);
  }

  ValueWriter(ContextResolver resolver, Purpose purpose, int expectedBytes) {
    this.output = new ByteWriter(expectedBytes);
    this.resolver = resolver;
    this.purpose = purpose;
    this.isStoredState =
        resolver instanceof ObjectIdentities.Provider provider && !provider.isFollowUp();
  }

  ValueWriter detectAliases(AliasDetector detector, String holdingField) {
    aliases = detector;
    fieldName = holdingField;
    return this;
  }

  /** Like {@link #detectAliases}, for the stored key of an entry. */
  ValueWriter detectKeyAliases(AliasDetector detector, String holdingField) {
    isStoredKey = true;
    return detectAliases(detector, holdingField);
  }

  /** Makes this writer add each collection and map that it writes to {@code destination}. */
  ValueWriter collectContainers(List<Object> destination) {
    containers = destination;
    return this;
  }

  /** Returns whether containers and arrays are written with their whole shape. */
  boolean keepsShapes() {
    return purpose == Purpose.VALUE && isStoredState;
  }

  /** Returns whether the output is the state that the run's code has left in a field. */
  boolean isFinalEncoding() {
    return aliases != null && aliases.isFinalState();
  }

  ValueWriter writeValue(ValueCodec codec, @Nullable Object value) {
    if (codec.plainScalar == null
        || depth > ValueCodec.MAX_DEPTH
        || !codec.plainScalar.tryWriteValue(value, output)) {
      return writeWithCodec(codec, value);
    }
    checkSize(output.getSize());
    return this;
  }

  private ValueWriter writeWithCodec(ValueCodec codec, @Nullable Object value) {
    if (value == null && !codec.isPrimitive()) {
      output.writeByte(Tag.NULL);
      return this;
    }
    if (value == null || !codec.isInstance(value)) {
      throw new InvalidValueException(
          "expected "
              + codec.getType()
              + ", got "
              + (value == null ? "null" : value.getClass().getName()));
    }
    if (depth++ > ValueCodec.MAX_DEPTH) {
      throw new InvalidValueException(
          "a value of "
              + codec.getType()
              + " is cyclic or nested deeper than the limit of "
              + ValueCodec.MAX_DEPTH
              + "; build deep structures from contexts");
    }
    LibraryConstants constants = codec.findLibraryConstants();
    if (constants != null
        && purpose == Purpose.VALUE
        && resolver instanceof ObjectIdentities.Provider) {
      constants.writeId(value, output);
    }
    codec.writeValue(value, this);
    depth--;
    checkSize(output.getSize());
    return this;
  }

  /**
   * Like {@link #writeValue}, for a location that admits null. A stored value has null there in
   * place of an unassigned collection field.
   */
  ValueWriter writeNullableValue(ValueCodec codec, @Nullable Object value) {
    boolean isUnassigned =
        keepsShapes() && !isStoredKey && value instanceof FieldView view && view.isUnassigned();
    return writeValue(codec, isUnassigned ? null : value);
  }

  static void checkSize(int byteCount) {
    if (byteCount > ValueCodec.MAX_BYTES) {
      throw new InvalidValueException(
          "a value exceeds the limit of "
              + ValueCodec.MAX_BYTES
              + " bytes; send it in several events, and store it in a field declared Map, Set or List");
    }
  }

  /** Writes {@code value} after the selector of its class, which is not a level of nesting. */
  void writeSelectedValue(ValueCodec codec, Object value) {
    depth--;
    writeValue(codec, value);
    depth++;
  }

  /** Returns the retained members of {@code struct} that belong in the output. */
  List<UnknownMember> getUnknownMembers(Object struct) {
    return purpose == Purpose.VALUE && resolver instanceof ObjectIdentities.Provider stored
        ? stored.getUnknownMembers(struct)
        : List.of();
  }

  /** Notes that the output contains {@code object}, which the application can modify. */
  void registerMutable(Object object) {
    if (aliases != null) {
      aliases.registerObject(object, fieldName);
    }
  }

  /** Returns the id with which the immutable {@code object} is stored, if it is shared. */
  long registerShareable(Object object) {
    if (!(resolver instanceof ObjectIdentities.Provider provider)) {
      return ObjectIdentities.NO_ID;
    }
    if (provider.isFollowUp()) {
      provider.getIdentities().noteArgument(object);
    } else if (aliases != null) {
      provider.getIdentities().noteLocation(object);
    }
    return provider.getIdentities().getId(object);
  }

  /** Notes that the output contains {@code container}, a collection or map. */
  void registerContainer(Object container) {
    BuiltInClasses.checkContainerClass(container);
    if (containers != null) {
      containers.add(container);
    }
    if (aliases != null) {
      aliases.registerContainer(container, fieldName, isStoredKey);
    }
  }

  /**
   * Writes {@code elements} in the order of their encodings, which is independent of their history.
   */
  <T> void writeCanonically(Collection<T> elements, Consumer<T> encoder) {
    int start = output.getSize();
    List<byte[]> encodings = new ArrayList<>();
    for (T element : elements) {
      int offset = output.getSize();
      encoder.accept(element);
      encodings.add(Arrays.copyOfRange(output.getBuffer(), offset, output.getSize()));
    }
    encodings.sort(ValueWriter::compareEncodings);
    output.truncate(start);
    encodings.forEach(output::writeRaw);
  }

  /** Ignores the id of a scalar, so that sharing an element does not move it. */
  private static int compareEncodings(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(
        first, findContent(first), first.length, second, findContent(second), second.length);
  }

  private static int findContent(byte[] encoding) {
    return encoding[0] == (byte) Tag.CONSTANT ? 1 + Integer.BYTES : 0;
  }

  byte[] toByteArray() {
    return output.finishBytes();
  }
}

package dev.tenure.core.value;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.CounterCodec;
import java.lang.reflect.Array;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one declared type to bytes and back. Thread-safe.
 *
 * <p>The encoding (see {@link Tag}) has three properties on which the runtime relies:
 *
 * <ul>
 *   <li>It is canonical, so that guards can compare values as bytes.
 *   <li>It is self-describing, so that {@link Members} finds ownership edges without classes.
 *   <li>The declared type directs decoding. Input selects a class only among that type's subtypes
 *       in the {@link ClassCatalog} and the built-in value classes.
 * </ul>
 *
 * <p>Encoding throws {@link InvalidValueException}. Decoding throws {@link MalformedDataException},
 * or what a record's constructor or the resolver throws.
 */
public abstract class ValueCodec {
  /** The size limit of a stored value, of an event's arguments together, and of a result. */
  public static final int MAX_BYTES = 4_000_000;

  /** The nesting limit of a value. */
  public static final int MAX_DEPTH = 100;

  private static final byte[] ENCODED_NULL = {Tag.NULL};
  private static final int MAX_EXPECTED_BYTES = 256;

  /**
   * The size of the longest short encoding so far, which sizes the next buffer. Races are benign.
   */
  private int expectedBytes;

  /** Set by the constructor of a scalar's codec, if its values have no identity. */
  @Nullable PlainScalar plainScalar;

  private final ValueType type;
  private final Class<?> boxedClass;
  private final @Nullable Object defaultValue;

  ValueCodec(ValueType type) {
    this.type = type;
    Class<?> rawClass = type.rawClass();
    this.defaultValue =
        rawClass.isPrimitive() ? Array.get(Array.newInstance(rawClass, 1), 0) : null;
    this.boxedClass = defaultValue == null ? rawClass : defaultValue.getClass();
  }

  public final ValueType getType() {
    return type;
  }

  public final byte[] encode(@Nullable Object value, ContextResolver resolver) {
    return encode(value, resolver, ValueWriter.Purpose.VALUE);
  }

  /**
   * Like {@link #encode}, and registers the mutable objects in {@code value} with {@code aliases}.
   */
  public final byte[] encodeUnaliased(
      @Nullable Object value, ContextResolver resolver, AliasDetector aliases, String fieldName) {
    return new ValueWriter(resolver, ValueWriter.Purpose.VALUE, expectedBytes)
        .detectAliases(aliases, fieldName)
        .writeNullableValue(this, value)
        .toByteArray();
  }

  /** Like {@link #encode}, with bytes that are independent of the order of hash maps and sets. */
  final byte[] encodeForComparison(@Nullable Object value, ContextResolver resolver) {
    ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.VALUE, expectedBytes);
    writer.sortsHashTables = true;
    return writer.writeNullableValue(this, value).toByteArray();
  }

  /** Encodes {@code value} for a client, which knows classes by name and not by id. */
  public final byte[] encodeResult(@Nullable Object value, ContextResolver resolver) {
    return encode(value, resolver, ValueWriter.Purpose.RESULT);
  }

  /** Decodes {@code bytes}. Null stands for an absent unit, which has the type's default value. */
  public final @Nullable Object decode(byte @Nullable [] bytes, ContextResolver resolver) {
    return bytes == null ? defaultValue : decode(bytes, 0, bytes.length, resolver);
  }

  /** Decodes the {@code length} bytes at {@code offset}. The result does not refer to them. */
  public final @Nullable Object decode(
      byte[] data, int offset, int length, ContextResolver resolver) {
    if (isIntOrLong() && length > 1 && data[offset] == (byte) Tag.INTEGER) {
      long number = CounterCodec.decode(data, offset);
      boolean isWhole = length == 1 + ByteWriter.measureSignedVarLong(number);
      if (isWhole && boxedClass == Long.class) {
        return number;
      } else if (isWhole && number == (int) number) {
        return (int) number;
      }
    }
    if (plainScalar == PlainScalar.BOOLEAN
        && length == 1
        && (data[offset] == Tag.TRUE || data[offset] == Tag.FALSE)) {
      return data[offset] == Tag.TRUE;
    }
    return new ValueReader(data, offset, length, resolver).readLastValue(this);
  }

  /**
   * Decodes the first value in {@code bytes}, which a {@linkplain StoredKeys stored key} may
   * follow.
   */
  public final @Nullable Object decodeFirstValue(byte[] bytes, ContextResolver resolver) {
    return isIntOrLong() && bytes[0] == (byte) Tag.INTEGER
        ? decode(
            bytes, 0, 1 + ByteWriter.measureSignedVarLong(CounterCodec.decode(bytes, 0)), resolver)
        : new ValueReader(bytes, 0, resolver).readValue(this);
  }

  /**
   * Returns {@code value}, interned if it is a string that {@code ==} may compare with a literal.
   */
  public Object internString(Object value) {
    return value;
  }

  /**
   * Returns whether {@code encoded} is the value that was decoded from {@code stored}. Their bytes
   * can differ if another version wrote {@code stored}.
   */
  public final boolean isUnchanged(
      byte @Nullable [] stored, byte[] encoded, ContextResolver resolver) {
    if (Arrays.equals(stored, encoded)) {
      return true;
    } else if (stored != null
        && new FirstDifference(stored, encoded).provesChange(this, resolver)) {
      return false;
    }
    return Arrays.equals(encode(decode(stored, resolver), resolver), encoded);
  }

  /**
   * Returns whether {@code value} is a collection or map without elements. One that was decoded
   * empty has no other state that could change.
   */
  public boolean isEmptyContainer(@Nullable Object value) {
    return false;
  }

  /** Writes the tag and the content of {@code value}, an instance of this codec's type. */
  abstract void writeValue(Object value, ValueWriter writer);

  /** Reads the content that follows {@code tag}. */
  abstract Object readValue(int tag, ValueReader reader);

  /**
   * Advances the input of {@code difference} from after {@code tag} to the part that contains the
   * difference, and returns that part's codec. Returns null if no part does, or if decoding could
   * move or replace the part.
   */
  @Nullable ValueCodec findDifferingPart(int tag, FirstDifference difference) {
    return null;
  }

  /** Reports to {@code survey} what a value can contain. */
  abstract void describeContent(TypeSurvey survey);

  @Nullable LibraryConstants findLibraryConstants() {
    return null;
  }

  boolean isInstance(Object value) {
    return boxedClass.isInstance(value);
  }

  final Class<?> getBoxedClass() {
    return boxedClass;
  }

  final boolean isPrimitive() {
    return defaultValue != null;
  }

  final @Nullable Object getDefaultValue() {
    return defaultValue;
  }

  final void requireTag(int tag, int expectedTag) {
    if (tag != expectedTag) {
      throw createTagException(tag);
    }
  }

  final MalformedDataException createTagException(int tag) {
    return new MalformedDataException("expected a value of " + type + ", got tag " + tag);
  }

  private byte[] encode(
      @Nullable Object value, ContextResolver resolver, ValueWriter.Purpose purpose) {
    if (value == null && !isPrimitive()) {
      return ENCODED_NULL;
    } else if (isIntOrLong()
        && value instanceof Number number
        && isInstance(number)
        && findLibraryConstants() == null) {
      return CounterCodec.encode(number.longValue());
    }
    byte[] encoded =
        new ValueWriter(resolver, purpose, expectedBytes)
            .writeNullableValue(this, value)
            .toByteArray();
    if (encoded.length > expectedBytes && expectedBytes < MAX_EXPECTED_BYTES) {
      expectedBytes = Math.min(encoded.length, MAX_EXPECTED_BYTES);
    }
    return encoded;
  }

  /** These are the commonest values, and need no reader or writer. */
  private boolean isIntOrLong() {
    return boxedClass == Integer.class || boxedClass == Long.class;
  }
}

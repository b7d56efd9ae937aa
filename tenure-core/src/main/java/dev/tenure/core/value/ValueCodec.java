package dev.tenure.core.value;

import dev.tenure.core.codec.MalformedDataException;
import java.lang.reflect.Array;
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
    return new ValueWriter(resolver, ValueWriter.Purpose.VALUE)
        .writeValue(this, value)
        .toByteArray();
  }

  /**
   * Like {@link #encode}, and registers the mutable objects in {@code value} with {@code aliases}.
   */
  public final byte[] encodeUnaliased(
      @Nullable Object value, ContextResolver resolver, AliasDetector aliases, String fieldName) {
    return new ValueWriter(resolver, ValueWriter.Purpose.VALUE)
        .detectAliases(aliases, fieldName)
        .writeValue(this, value)
        .toByteArray();
  }

  /** Encodes {@code value} for a client, which knows classes by name and not by id. */
  public final byte[] encodeResult(@Nullable Object value, ContextResolver resolver) {
    return new ValueWriter(resolver, ValueWriter.Purpose.RESULT)
        .writeValue(this, value)
        .toByteArray();
  }

  /** Decodes {@code bytes}. Null stands for an absent unit, which has the type's default value. */
  public final @Nullable Object decode(byte @Nullable [] bytes, ContextResolver resolver) {
    return bytes == null ? defaultValue : new ValueReader(bytes, 0, resolver).readLastValue(this);
  }

  /** Writes the tag and the content of {@code value}, an instance of this codec's type. */
  abstract void writeValue(Object value, ValueWriter writer);

  /** Reads the content that follows {@code tag}. */
  abstract Object readValue(int tag, ValueReader reader);

  /** Reports to {@code survey} what a value can contain. */
  abstract void describeContent(TypeSurvey survey);

  boolean isInstance(Object value) {
    return boxedClass.isInstance(value);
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
}

package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.UnitKeys;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the keys of one map or set field to unit keys and back. Thread-safe.
 *
 * <p>Two keys have the same bytes exactly if the collection treats them as one key. In a sorted
 * collection the byte order is also the natural order, so a range of keys is a range of units.
 * Other collections use the same form for the scalars that have one, and else the canonical value
 * encoding. {@link StoredKeys} keeps what a unit key omits, and {@link KeyEquality} has the
 * exceptions.
 */
@SuppressWarnings("EnumOrdinal") // Deployment refuses to renumber an enum that is a sorted key.
public final class KeyCodec {
  /** The size limit of an encoded key. */
  public static final int MAX_BYTES = 16_384;

  private enum Form {
    /** The value encoding. */
    CANONICAL,
    /** The ordered form of the declared class. */
    ORDERED,
    /** The class id and the ordered form of each key's own class, for a type variable. */
    ORDERED_WITH_CLASS
  }

  private final byte[] prefix;
  private final ValueCodecs codecs;
  private final ValueCodec codec;
  private final Scalar.@Nullable Ordered declaredScalar;
  private final boolean isSorted;
  private final Form form;
  private final StoredKeys storedKeys;
  private final @Nullable KeyEquality equality;

  /**
   * Creates a codec whose unit keys start with {@code prefix}.
   *
   * @throws InvalidValueException if {@code type} cannot be a key
   */
  public KeyCodec(byte[] prefix, ValueType type, boolean isSorted, ValueCodecs codecs) {
    this.prefix = prefix;
    this.codecs = codecs;
    this.codec = codecs.getCodec(type);
    this.declaredScalar = findOrderedScalar(type.rawClass());
    this.isSorted = isSorted;
    this.form = isSorted ? selectSortedForm(type) : selectUnsortedForm(codec);
    boolean isCanonical = form == Form.CANONICAL;
    boolean ignoresScale =
        form == Form.ORDERED_WITH_CLASS
            || (!isCanonical && declaredScalar == DecimalScalar.BIG_DECIMAL);
    TypeSurvey survey = TypeSurvey.of(codec);
    boolean hasLiveKeys = (isCanonical && survey.needsFlush()) || codecs.hasComparedScalars(survey);
    this.storedKeys = new StoredKeys(this, codecs, codec, hasLiveKeys, ignoresScale);
    this.equality = isCanonical ? new KeyEquality(codec, storedKeys, codecs.getCatalog()) : null;
  }

  private static Form selectSortedForm(ValueType type) {
    if (type.rawClass().isEnum() || findOrderedScalar(type.rawClass()) != null) {
      return Form.ORDERED;
    } else if (type.rawClass() == Object.class || type.rawClass() == Comparable.class) {
      return Form.ORDERED_WITH_CLASS;
    }
    throw createOrderException(type.rawClass());
  }

  private static Form selectUnsortedForm(ValueCodec codec) {
    ValueType customEqualityType = TypeSurvey.of(codec).getCustomEqualityType();
    if (customEqualityType != null) {
      throw createEqualityException(customEqualityType);
    }
    Class<?> keyClass = codec.getType().rawClass();
    // BigDecimal.equals compares the scale, which the ordered form omits.
    boolean hasOrderedForm =
        (findOrderedScalar(keyClass) != null && keyClass != BigDecimal.class)
            || keyClass == DayOfWeek.class
            || keyClass == Month.class;
    return hasOrderedForm ? Form.ORDERED : Form.CANONICAL;
  }

  private static Scalar.@Nullable Ordered findOrderedScalar(Class<?> type) {
    return Scalars.findScalar(type) instanceof Scalar.Ordered ordered ? ordered : null;
  }

  /** Returns whether the order of the unit keys is the natural order of the keys. */
  public boolean hasOrderedForm() {
    return form != Form.CANONICAL;
  }

  /** Returns the codec of the same unit keys that refuses null. Requires an ordered form. */
  public KeyCodec toSorted() {
    return isSorted ? this : new KeyCodec(prefix, codec.getType(), true, codecs);
  }

  public StoredKeys getStoredKeys() {
    return storedKeys;
  }

  /** Returns whether {@code key}, whose encoding is {@code unitKey}, can equal another's key. */
  public boolean mayEqualOtherEncoding(Object key, byte[] unitKey, ContextResolver resolver) {
    return equality != null && equality.mayEqualOtherEncoding(key, unitKey, resolver);
  }

  /** Returns the prefix of the keys with the class of {@code unitKey}, or null if all have it. */
  public byte @Nullable [] findClassPrefix(byte[] unitKey) {
    return form == Form.ORDERED_WITH_CLASS
        ? Arrays.copyOf(unitKey, prefix.length + 1 + Integer.BYTES)
        : null;
  }

  /** Returns the unit key of the null key, which a sorted collection cannot contain. */
  public byte[] createNullKey() {
    return UnitKeys.concatenate(prefix, new byte[] {Tag.NULL});
  }

  /** Reads the shape of a collection that has these keys. */
  public ContainerShape readShape(ByteReader input) {
    return ContainerShape.readFrom(input, codec.getType().rawClass(), codecs);
  }

  /** Returns false if {@code key} has a type that this collection cannot contain. */
  public boolean acceptsKey(@Nullable Object key) {
    return key == null || codec.isInstance(key);
  }

  public boolean isSorted() {
    return isSorted;
  }

  /** Returns the records and enums that a key can contain. */
  public List<Class<?>> listValueClasses() {
    return form == Form.ORDERED_WITH_CLASS ? List.of() : TypeSurvey.of(codec).listValueClasses();
  }

  public byte[] encode(@Nullable Object key, ContextResolver resolver) {
    if (isSorted) {
      Objects.requireNonNull(key, "a key of a sorted collection is null");
    }
    ByteWriter output;
    if (key == null || form == Form.CANONICAL || !codec.isInstance(key)) {
      ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.KEY);
      output = writer.output.writeRaw(prefix);
      writer.writeValue(codec, key);
    } else {
      int keyBytes = declaredScalar == null ? Integer.BYTES : declaredScalar.estimateKeyBytes(key);
      output = new ByteWriter(prefix.length + 1 + keyBytes);
      writeOrderedKey(key, output.writeRaw(prefix).writeByte(Tag.ORDERED_KEY));
    }
    checkLength(output.getSize());
    return output.finishBytes();
  }

  private void writeOrderedKey(Object key, ByteWriter output) {
    if (declaredScalar != null) {
      declaredScalar.writeKey(key, output);
      return;
    }
    Class<?> keyClass = BuiltInClasses.getStoredClass(key);
    Scalar.Ordered scalar = findOrderedScalar(keyClass);
    if (form == Form.ORDERED) {
      output.writeInt(((Enum<?>) key).ordinal());
    } else if (scalar != null) {
      scalar.writeKey(key, output.writeInt(StoredNames.getClassId(keyClass)));
    } else {
      throw createOrderException(keyClass);
    }
  }

  /** Decodes a unit key that {@link #encode} returned. */
  public @Nullable Object decode(byte[] unitKey, ContextResolver resolver) {
    if (unitKey[prefix.length] != Tag.ORDERED_KEY) {
      ValueReader reader = new ValueReader(unitKey, prefix.length, resolver);
      reader.isKey = true;
      return reader.readLastValue(codec);
    }
    ByteReader input =
        new ByteReader(unitKey, prefix.length + 1, unitKey.length - prefix.length - 1);
    if (declaredScalar != null) {
      return resolveConstant(codec, declaredScalar.readKey(input));
    } else if (form == Form.ORDERED) {
      Object[] constants = codec.getType().rawClass().getEnumConstants();
      int ordinal = input.readInt();
      if (ordinal >= constants.length) {
        throw new MalformedDataException(
            codec.getType() + " has no constant with ordinal " + ordinal);
      }
      return constants[ordinal];
    }
    Class<?> keyClass = Objects.requireNonNull(codecs.findClass(input.readInt()));
    return resolveConstant(
        codecs.getExactCodec(ValueType.of(keyClass)),
        Objects.requireNonNull(findOrderedScalar(keyClass)).readKey(input));
  }

  /**
   * Returns the value encoding of the key of {@code unitKey}. A sorted key holds only the ordinal
   * of an enum constant, which therefore stands for the id of a removed one.
   */
  public byte[] toValueEncoding(byte[] unitKey, ContextResolver resolver) {
    if (unitKey[prefix.length] != Tag.ORDERED_KEY) {
      return Arrays.copyOfRange(unitKey, prefix.length, unitKey.length);
    } else if (codec instanceof EnumCodec enumCodec) {
      int ordinal = new ByteReader(unitKey, prefix.length + 1, Integer.BYTES).readInt();
      if (ordinal >= enumCodec.getConstantsByName().size()) {
        return new ByteWriter().writeByte(Tag.ENUM).writeInt(ordinal).toByteArray();
      }
    }
    return codec.encode(decode(unitKey, resolver), resolver);
  }

  /** Writes the key of {@code unitKey} as a tree, without constructing an application's value. */
  void writeTree(byte[] unitKey, FieldTrees trees, TreeWriter output) {
    if (unitKey[prefix.length] == Tag.ORDERED_KEY) {
      Object key = decode(unitKey, Trees.NO_CONTEXTS);
      output.writeScalar(key instanceof Enum<?> constant ? constant.name() : key);
    } else {
      trees.writeEncodedValue(
          codec, Arrays.copyOfRange(unitKey, prefix.length, unitKey.length), output);
    }
  }

  private static Object resolveConstant(ValueCodec scalarCodec, Object key) {
    LibraryConstants constants = scalarCodec.findLibraryConstants();
    return constants == null ? key : constants.resolveKey(scalarCodec.internString(key));
  }

  static void checkLength(int byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new InvalidValueException(
          "a key of " + byteCount + " bytes exceeds the limit of " + MAX_BYTES);
    }
  }

  static InvalidValueException createEqualityException(ValueType type) {
    return new InvalidValueException(
        type
            + " cannot be part of a map key or set element, because keys are compared by their stored content; use a String, a List of the parts, or a Java record that does not override equals (every Kotlin data class does)");
  }

  private static InvalidValueException createOrderException(Class<?> keyClass) {
    return new InvalidValueException(
        keyClass.getName()
            + " cannot be the key of a sorted collection field; declare a String, number, enum, UUID, Instant, Duration or local date or time as the key, or declare the field TreeMap or TreeSet to store it as one value");
  }
}

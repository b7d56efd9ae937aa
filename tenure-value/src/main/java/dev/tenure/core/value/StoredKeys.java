package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.UnitKeys;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the unit keys of one map or set field omit. Thread-safe.
 *
 * <p>A unit key holds only what the collection compares. It omits the scale of a sorted decimal,
 * the shape and order of a nested collection, and object ids. The value of such an entry continues
 * with a <em>stored key</em>, which is the key's ordinary encoding. An absent one is empty.
 */
public final class StoredKeys {
  private static final byte[] ABSENT = {};

  private final KeyCodec keyCodec;
  private final ValueCodecs codecs;
  private final ValueCodec codec;
  private final boolean hasLiveKeys;
  private final boolean ignoresScale;

  StoredKeys(
      KeyCodec keyCodec,
      ValueCodecs codecs,
      ValueCodec codec,
      boolean hasLiveKeys,
      boolean ignoresScale) {
    this.codecs = codecs;
    this.keyCodec = keyCodec;
    this.codec = codec;
    this.hasLiveKeys = hasLiveKeys;
    this.ignoresScale = ignoresScale;
  }

  /** Returns whether a key can contain something that is mutable or has an identity. */
  public boolean hasLiveKeys() {
    return hasLiveKeys;
  }

  /** Returns whether {@code key} may contain something that is mutable or has an identity. */
  public boolean isLiveKey(Object key) {
    if (!hasLiveKeys || key instanceof Enum || StoredNames.isContextClass(key.getClass())) {
      return false;
    }
    return Scalars.findScalar(key.getClass()) == null
        || ((LibraryCodec) codecs.getExactCodec(ValueType.of(key.getClass()))).needsObjectId(key);
  }

  /** Returns whether keys that differ only in their scale have one unit key. */
  public boolean ignoresScale() {
    return ignoresScale;
  }

  /** Returns the stored key that the entry of {@code key} needs. */
  public byte[] createStoredKey(@Nullable Object key, byte[] unitKey, ContextResolver resolver) {
    boolean isNeeded =
        key != null
            && (isLiveKey(key)
                || (ignoresScale
                    && key instanceof BigDecimal
                    && !key.equals(keyCodec.decode(unitKey, resolver))));
    return isNeeded ? codec.encode(key, resolver) : ABSENT;
  }

  /** Returns the stored key, and registers its collections, which keys may share but no value. */
  public byte[] flushKey(
      Object key, ContextResolver resolver, AliasDetector aliases, String fieldName) {
    return new ValueWriter(resolver, ValueWriter.Purpose.VALUE)
        .detectKeyAliases(aliases, fieldName)
        .writeValue(codec, key)
        .toByteArray();
  }

  /**
   * Returns the content that the unit key of {@code key} holds. Format 1 stored keys, such as
   * deques, that an event can no longer add or look up, but has to be able to iterate over.
   */
  public byte[] encodeComparedContent(Object key, ContextResolver resolver) {
    ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.KEY);
    writer.allowsAnyEquality = true;
    return writer.writeValue(codec, key).toByteArray();
  }

  public byte[] encodeKey(Object key, ContextResolver resolver) {
    return codec.encode(key, resolver);
  }

  public @Nullable Object decodeKey(byte[] storedKey, ContextResolver resolver) {
    return codec.decode(storedKey, resolver);
  }

  /** Returns the entry value that consists of {@code value}, an encoding, and {@code storedKey}. */
  public static byte[] joinEntry(byte[] value, byte[] storedKey) {
    return storedKey.length == 0 ? value : UnitKeys.concatenate(value, storedKey);
  }

  public byte[] getStoredKey(byte[] entryValue) {
    // Such a stored key, of an earlier version, only has an identity that this one cannot observe.
    if (keyCodec.hasOrderedForm() && !ignoresScale && !hasLiveKeys) {
      return ABSENT;
    }
    int offset = findStoredKey(entryValue);
    return offset == entryValue.length
        ? ABSENT
        : Arrays.copyOfRange(entryValue, offset, entryValue.length);
  }

  /** Returns the encoding of the value in {@code entryValue}. */
  public byte[] getValue(byte[] entryValue) {
    int offset = findStoredKey(entryValue);
    return offset == entryValue.length ? entryValue : Arrays.copyOf(entryValue, offset);
  }

  private static int findStoredKey(byte[] entryValue) {
    ByteReader reader = new ByteReader(entryValue);
    Members.skipValue(reader);
    return entryValue.length - reader.getRemaining();
  }
}

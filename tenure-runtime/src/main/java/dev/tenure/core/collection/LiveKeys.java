package dev.tenure.core.collection;

import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.KeyCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one collection field that a run has added or decoded, and could change in place. Java
 * does not specify how a map or set behaves after a change that affects {@code equals}, so such a
 * change rejects the event.
 */
final class LiveKeys {
  /**
   * A key, and its encodings as a key and as a value when the run first held it.
   *
   * @param hasStoredShapes false if the key was decoded from its unit key alone, where every
   *     collection appears modifiable and may not have been
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record LiveKey(
      Object key, byte[] keyEncoding, byte[] encoding, boolean hasStoredShapes) {}

  private final FieldModel field;
  private final KeyCodec codec;
  private final ContextResolver resolver;
  private final TreeMap<byte[], LiveKey> keysByUnitKey = new TreeMap<>(UnitKeys::compare);

  LiveKeys(FieldModel field, KeyCodec codec, ContextResolver resolver) {
    this.field = field;
    this.codec = codec;
    this.resolver = resolver;
  }

  @Nullable Object findKey(byte[] unitKey) {
    LiveKey live = keysByUnitKey.get(unitKey);
    return live == null ? null : live.key();
  }

  void addKey(byte[] unitKey, Object key, boolean hasStoredShapes) {
    byte[] encoding = codec.getStoredKeys().encodeKey(key, resolver);
    keysByUnitKey.put(
        unitKey,
        new LiveKey(
            key,
            codec.getStoredKeys().encodeComparedContent(key, resolver),
            encoding,
            hasStoredShapes));
  }

  void removeKey(byte[] unitKey) {
    keysByUnitKey.remove(unitKey);
  }

  /** Passes the unit key and the new stored key of each key that has changed to {@code writer}. */
  void flushKeys(AliasDetector aliases, BiConsumer<byte[], byte[]> writer) {
    for (byte[] unitKey : List.copyOf(keysByUnitKey.keySet())) {
      LiveKey live = Objects.requireNonNull(keysByUnitKey.get(unitKey));
      if (!Arrays.equals(
          codec.getStoredKeys().encodeComparedContent(live.key(), resolver), live.keyEncoding())) {
        throw new InvalidValueException(
            "a key or element of "
                + field
                + " was changed in place; remove it, change it and add it again");
      }
      AliasDetector keyAliases = live.hasStoredShapes() ? aliases : new AliasDetector();
      byte[] encoding =
          codec.getStoredKeys().flushKey(live.key(), resolver, keyAliases, field.toString());
      if (!Arrays.equals(encoding, live.encoding())) {
        writer.accept(unitKey, encoding);
        addKey(unitKey, live.key(), live.hasStoredShapes());
      }
    }
  }
}

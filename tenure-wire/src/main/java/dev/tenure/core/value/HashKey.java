package dev.tenure.core.value;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a key of a {@link TiedContainer}. Two wrappers are equal if their keys are, unless both
 * have an encoding and those differ.
 */
final class HashKey {
  /** Wraps the keys of one table, which {@code codec} encodes. */
  record Factory(ValueCodec codec, ContextResolver resolver) {
    /** Returns a wrapper that differs from those of equal keys with other contexts. */
    HashKey wrapExactly(@Nullable Object key) {
      try {
        return new HashKey(key, codec.encode(key, resolver));
      } catch (InvalidValueException e) {
        // A look-up may pass an object that cannot be stored.
        return new HashKey(key, null);
      }
    }

    /** Returns the wrapper of the entry of {@code key} itself if present, else of any equal key. */
    HashKey wrapKey(@Nullable Object key, Predicate<HashKey> isPresent) {
      if (key instanceof HashKey wrapped) {
        // The JDK's views pass wrapped keys to the public methods of their table.
        return wrapped;
      }
      HashKey exactKey = wrapExactly(key);
      return isPresent.test(exactKey) ? exactKey : new HashKey(key, null);
    }
  }

  private final @Nullable Object key;
  private final byte @Nullable [] encoding;

  private HashKey(@Nullable Object key, byte @Nullable [] encoding) {
    this.key = key;
    this.encoding = encoding;
  }

  /** Returns the key in {@code object}, or {@code object} if it is no wrapper. */
  static @Nullable Object unwrapKey(@Nullable Object object) {
    return object instanceof HashKey wrapped ? wrapped.key : object;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HashKey wrapped
        && (encoding == null
            || wrapped.encoding == null
            || Arrays.equals(encoding, wrapped.encoding))
        && Objects.equals(key, wrapped.key);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key);
  }
}

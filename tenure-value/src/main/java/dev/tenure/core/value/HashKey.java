package dev.tenure.core.value;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a key of a {@link TiedContainer}. Two wrappers are equal if their keys are, unless both
 * have an encoding, and differ in that or in their duplicate index.
 *
 * <p>A <em>duplicate</em> is a stored key that equals an earlier one and has the same encoding,
 * because a deployment dropped the member in which they differed.
 */
final class HashKey {
  /** Wraps the keys of one table, which {@code codec} encodes. */
  static final class Factory {
    private final ValueCodec codec;
    private final ContextResolver resolver;
    private final Map<ByteBuffer, HashKey> storedKeysByEncoding = new HashMap<>();
    private final Set<@Nullable Object> duplicateKeys = new HashSet<>();
    private int duplicateCount;

    Factory(ValueCodec codec, ContextResolver resolver) {
      this.codec = codec;
      this.resolver = resolver;
    }

    /** Returns a wrapper that differs from those of the table's other stored keys. */
    HashKey wrapStoredKey(@Nullable Object key) {
      HashKey wrapped = wrapExactly(key);
      HashKey earlier =
          wrapped.encoding == null
              ? null
              : storedKeysByEncoding.putIfAbsent(ByteBuffer.wrap(wrapped.encoding), wrapped);
      if (!wrapped.equals(earlier)) {
        return wrapped;
      }
      duplicateKeys.add(key);
      return new HashKey(key, wrapped.encoding, ++duplicateCount);
    }

    boolean hasDuplicates() {
      return duplicateCount > 0;
    }

    /**
     * Returns the wrapper of the entry of {@code key} itself if present, else of any equal key.
     *
     * @param tableKeys the table's wrappers
     * @throws IllegalStateException if only identity could select the entry, and does not
     */
    HashKey wrapKey(@Nullable Object key, Predicate<HashKey> isPresent, Iterable<?> tableKeys) {
      if (key instanceof HashKey wrapped) {
        // The JDK's views pass wrapped keys to the public methods of their table.
        return wrapped;
      } else if (hasDuplicates() && duplicateKeys.contains(key)) {
        return selectDuplicate(key, tableKeys);
      }
      HashKey exactKey = wrapExactly(key);
      return isPresent.test(exactKey) ? exactKey : new HashKey(key, null, 0);
    }

    @SuppressWarnings("ReferenceEquality") // Duplicates differ only in their identity.
    private static HashKey selectDuplicate(@Nullable Object key, Iterable<?> tableKeys) {
      List<HashKey> candidates = new ArrayList<>();
      for (Object tableKey : tableKeys) {
        if (tableKey instanceof HashKey wrapped && Objects.equals(key, wrapped.key)) {
          candidates.add(wrapped);
        }
      }
      int equalCount = candidates.size();
      if (equalCount == 0) {
        return new HashKey(key, null, 0);
      } else if (equalCount > 1) {
        candidates.removeIf(candidate -> candidate.key != key);
      }
      if (candidates.size() != 1) {
        throw new IllegalStateException(
            "the key is ambiguous: a deployment made "
                + equalCount
                + " stored keys or elements equal to it; remove all but one with an iterator");
      }
      return candidates.getFirst();
    }

    /** Returns a wrapper that differs from those of equal keys with other contexts. */
    private HashKey wrapExactly(@Nullable Object key) {
      try {
        return new HashKey(key, codec.encodeForComparison(key, resolver), 0);
      } catch (InvalidValueException e) {
        // A look-up may pass an object that cannot be stored.
        return new HashKey(key, null, 0);
      }
    }
  }

  private final @Nullable Object key;
  private final byte @Nullable [] encoding;

  /** Positive and unique in the table for a duplicate, else 0. */
  private final int duplicateIndex;

  private HashKey(@Nullable Object key, byte @Nullable [] encoding, int duplicateIndex) {
    this.key = key;
    this.encoding = encoding;
    this.duplicateIndex = duplicateIndex;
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
            || (duplicateIndex == wrapped.duplicateIndex
                && Arrays.equals(encoding, wrapped.encoding)))
        && Objects.equals(key, wrapped.key);
  }

  @Override
  public int hashCode() {
    return Objects.hashCode(key);
  }
}

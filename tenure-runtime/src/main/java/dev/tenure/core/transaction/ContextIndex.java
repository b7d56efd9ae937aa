package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run's values by context, in the order of their addition. A small index has no hash table. */
public final class ContextIndex<T> {
  private static final int MAX_LINEAR_COUNT = 20;

  /** Alternating keys and values. */
  private Object[] entries = new Object[MAX_LINEAR_COUNT];

  private int count;

  /** Has a bit for the hash of each key, which spares most searches for an absent one. */
  private long hashBits;

  private @Nullable Map<ContextKey, T> valuesByKey;

  void clear() {
    if (valuesByKey == null) {
      Arrays.fill(entries, 0, 2 * count, null);
    } else {
      entries = new Object[MAX_LINEAR_COUNT];
      valuesByKey = null;
    }
    count = 0;
    hashBits = 0;
  }

  public int getCount() {
    return count;
  }

  @SuppressWarnings("unchecked") // The odd elements are values.
  public T getValue(int index) {
    return (T) entries[2 * Objects.checkIndex(index, count) + 1];
  }

  /** Returns the value that was last added for {@code key}, or null. */
  public @Nullable T findValue(ContextKey key) {
    if (valuesByKey != null) {
      return valuesByKey.get(key);
    }
    int hash = key.hashCode();
    if ((hashBits & 1L << hash) == 0) {
      return null;
    }
    for (int index = count - 1; index >= 0; index--) {
      ContextKey candidate = (ContextKey) entries[2 * index];
      if (candidate.hashCode() == hash && candidate.equals(key)) {
        return getValue(index);
      }
    }
    return null;
  }

  /** Like {@link #findValue}, for a key as {@link ContextKey#isEncodedAt} takes it. */
  public @Nullable T findEncoded(byte[] data, int offset) {
    if (valuesByKey != null) {
      return valuesByKey.get(
          ContextKey.readFrom(new ByteReader(data, offset, data.length - offset)));
    }
    for (int index = count - 1; index >= 0; index--) {
      if (((ContextKey) entries[2 * index]).isEncodedAt(data, offset)) {
        return getValue(index);
      }
    }
    return null;
  }

  public void addValue(ContextKey key, T value) {
    if (2 * count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[2 * count] = key;
    entries[2 * count + 1] = value;
    count++;
    hashBits |= 1L << key.hashCode();
    if (valuesByKey != null) {
      valuesByKey.put(key, value);
    } else if (count > MAX_LINEAR_COUNT) {
      Map<ContextKey, T> map = new HashMap<>();
      for (int index = 0; index < count; index++) {
        map.put((ContextKey) entries[2 * index], getValue(index));
      }
      valuesByKey = map;
    }
  }
}

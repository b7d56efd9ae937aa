package dev.tenure.core.value;

import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A hash map with equal keys. Its table holds each key in a {@link HashKey}. */
final class TiedHashMap extends LinkedHashMap<@Nullable Object, @Nullable Object>
    implements TiedContainer {
  private static final long serialVersionUID = 1L;

  private final transient ContainerShape shape;
  private final transient HashKey.Factory keyFactory;

  TiedHashMap(ContainerShape shape, HashKey.Factory keyFactory) {
    super(16, 0.75f, shape.implementation() == ContainerShape.Implementation.ACCESS_ORDER);
    this.shape = shape;
    this.keyFactory = keyFactory;
  }

  @Override
  public ContainerShape findShape() {
    return shape;
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return super.containsKey(wrapKey(key));
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    return super.get(wrapKey(key));
  }

  @Override
  public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object defaultValue) {
    return super.getOrDefault(wrapKey(key), defaultValue);
  }

  @Override
  public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
    return super.put(wrapKey(key), value);
  }

  @Override
  public @Nullable Object putFirst(@Nullable Object key, @Nullable Object value) {
    return super.putFirst(wrapKey(key), value);
  }

  @Override
  public @Nullable Object putLast(@Nullable Object key, @Nullable Object value) {
    return super.putLast(wrapKey(key), value);
  }

  @Override
  public @Nullable Object putIfAbsent(@Nullable Object key, @Nullable Object value) {
    return super.putIfAbsent(wrapKey(key), value);
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    entries.forEach(this::put);
  }

  @Override
  public @Nullable Object replace(@Nullable Object key, @Nullable Object value) {
    return super.replace(wrapKey(key), value);
  }

  @Override
  public boolean replace(
      @Nullable Object key, @Nullable Object oldValue, @Nullable Object newValue) {
    return super.replace(wrapKey(key), oldValue, newValue);
  }

  @Override
  public @Nullable Object remove(@Nullable Object key) {
    return super.remove(wrapKey(key));
  }

  @Override
  public boolean remove(@Nullable Object key, @Nullable Object value) {
    return super.remove(wrapKey(key), value);
  }

  @Override
  public @Nullable Object computeIfAbsent(
      @Nullable Object key, Function<? super @Nullable Object, ?> function) {
    return super.computeIfAbsent(wrapKey(key), unused -> function.apply(key));
  }

  @Override
  public @Nullable Object computeIfPresent(
      @Nullable Object key,
      BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> function) {
    return super.computeIfPresent(wrapKey(key), (unused, value) -> function.apply(key, value));
  }

  @Override
  public @Nullable Object compute(
      @Nullable Object key,
      BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> function) {
    return super.compute(wrapKey(key), (unused, value) -> function.apply(key, value));
  }

  @Override
  public @Nullable Object merge(
      @Nullable Object key,
      @Nullable Object value,
      BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> function) {
    return super.merge(wrapKey(key), value, function);
  }

  @Override
  public void forEach(BiConsumer<? super @Nullable Object, ? super @Nullable Object> action) {
    super.forEach((key, value) -> action.accept(HashKey.unwrapKey(key), value));
  }

  @Override
  public void replaceAll(
      BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> function) {
    super.replaceAll((key, value) -> function.apply(HashKey.unwrapKey(key), value));
  }

  @Override
  public Set<@Nullable Object> keySet() {
    return sequencedKeySet();
  }

  @Override
  public SequencedSet<@Nullable Object> sequencedKeySet() {
    return new TiedSetView<@Nullable Object>(
        super.sequencedKeySet(), this::wrapKey, HashKey::unwrapKey);
  }

  @Override
  public Set<Map.Entry<@Nullable Object, @Nullable Object>> entrySet() {
    return sequencedEntrySet();
  }

  @Override
  public SequencedSet<Map.Entry<@Nullable Object, @Nullable Object>> sequencedEntrySet() {
    return new TiedSetView<>(super.sequencedEntrySet(), this::wrapEntry, TiedHashMap::unwrapEntry);
  }

  @Override
  public SequencedMap<@Nullable Object, @Nullable Object> reversed() {
    return new ReversedView();
  }

  /** Merges equal keys, as the JDK's method does. */
  @Override
  public Object clone() {
    Map<@Nullable Object, @Nullable Object> copy = shape.createMap();
    copy.putAll(this);
    return copy;
  }

  private HashKey wrapKey(@Nullable Object key) {
    return keyFactory.wrapKey(key, super::containsKey, super.sequencedKeySet());
  }

  private @Nullable Object wrapEntry(@Nullable Object object) {
    return object instanceof Map.Entry<?, ?> entry
        ? new SimpleEntry<HashKey, @Nullable Object>(wrapKey(entry.getKey()), entry.getValue())
        : object;
  }

  private static Map.Entry<@Nullable Object, @Nullable Object> unwrapEntry(
      Map.Entry<@Nullable Object, @Nullable Object> entry) {
    return new SimpleEntry<@Nullable Object, @Nullable Object>(
        HashKey.unwrapKey(entry.getKey()), entry.getValue()) {
      @Override
      public @Nullable Object getValue() {
        return entry.getValue();
      }

      @Override
      public @Nullable Object setValue(@Nullable Object value) {
        super.setValue(value);
        return entry.setValue(value);
      }
    };
  }

  /** The JDK's view would pass wrapped keys to {@code forEach} and {@code replaceAll}. */
  private final class ReversedView extends AbstractMap<@Nullable Object, @Nullable Object>
      implements SequencedMap<@Nullable Object, @Nullable Object>, TiedContainer {
    @Override
    public Set<Map.Entry<@Nullable Object, @Nullable Object>> entrySet() {
      return TiedHashMap.this.sequencedEntrySet().reversed();
    }

    @Override
    public Set<@Nullable Object> keySet() {
      return TiedHashMap.this.sequencedKeySet().reversed();
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
      return TiedHashMap.this.get(key);
    }

    @Override
    public @Nullable Object remove(@Nullable Object key) {
      return TiedHashMap.this.remove(key);
    }

    @Override
    public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
      return TiedHashMap.this.put(key, value);
    }

    @Override
    public @Nullable Object putFirst(@Nullable Object key, @Nullable Object value) {
      return TiedHashMap.this.putLast(key, value);
    }

    @Override
    public @Nullable Object putLast(@Nullable Object key, @Nullable Object value) {
      return TiedHashMap.this.putFirst(key, value);
    }

    @Override
    public SequencedMap<@Nullable Object, @Nullable Object> reversed() {
      return TiedHashMap.this;
    }
  }
}

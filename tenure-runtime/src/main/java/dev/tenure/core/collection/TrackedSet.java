package dev.tenure.core.collection;

import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.unit.Unit;
import org.jspecify.annotations.Nullable;

/** The view of a set field, or of the keys of a map field. */
class TrackedSet extends RangeSet<@Nullable Object> {
  private static final byte[] NO_MEMBERS = {};

  private final boolean isKeySet;

  TrackedSet(EntryRange range) {
    super(range, EntryStore::decodeKey);
    CollectionModel.Kind kind = store.getModel().kind();
    isKeySet = kind == CollectionModel.Kind.MAP || kind == CollectionModel.Kind.SORTED_MAP;
  }

  @Override
  public boolean isWholeField() {
    return !isKeySet && range.isWholeField();
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return range.hasEntry(element);
  }

  /**
   * Assumes that an uncached element is absent, which saves a fetch. The prepare corrects a wrong
   * guess.
   */
  @Override
  public boolean add(@Nullable Object element) {
    if (isKeySet) {
      throw new UnsupportedOperationException("cannot add to the key set of " + getFieldName());
    }
    byte[] key = range.requireUnitKey(element);
    boolean isAbsent = !store.getUnits().isUnitPresentOrAssume(key, false);
    if (isAbsent) {
      store.addEntry(key, element, null);
    }
    return isAbsent;
  }

  @Override
  public boolean remove(@Nullable Object element) {
    byte[] key = range.findUnitKey(element);
    byte[] value = key == null ? null : readForRemoval(key);
    if (key == null || value == null) {
      return false;
    }
    store.removeEntry(new Unit(key, value));
    return true;
  }

  /**
   * A set assumes that an uncached element is present, unless its size is zero, which bounds the
   * guesses of a loop. A map has to read the value, which may own contexts, and so may a stored
   * key.
   */
  private byte @Nullable [] readForRemoval(byte[] key) {
    if (isKeySet
        || (store.getModel().keyCodec().getStoredKeys().hasLiveKeys()
            && store.getField().mayHoldContexts())) {
      return store.getUnits().readUnit(key);
    }
    boolean isAssumedPresent = store.getSizeCounter().peekValue() > 0;
    return store.getUnits().isUnitPresentOrAssume(key, isAssumedPresent) ? NO_MEMBERS : null;
  }
}

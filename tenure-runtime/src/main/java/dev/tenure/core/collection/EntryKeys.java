package dev.tenure.core.collection;

import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.KeyCodec;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares keys as the application's collection would, where their unit keys cannot. */
final class EntryKeys {
  private EntryKeys() {}

  /**
   * Returns the unit key of the entry whose key equals {@code key}, or else that of a new entry.
   * Only a key that can equal one with another encoding takes a scan, if it is absent itself.
   */
  static byte[] locateKey(EntryStore store, @Nullable Object key) {
    byte[] unitKey = store.encodeKey(key);
    if (key == null
        || !store.getModel().keyCodec().mayEqualOtherEncoding(key, unitKey, store.getResolver())
        || store.getUnits().isUnitPresent(unitKey)) {
      return unitKey;
    }
    int hash = key.hashCode();
    Iterator<Unit> entries = new EntryRange(store).iterateEntries((_, entry) -> entry);
    while (entries.hasNext()) {
      Unit entry = entries.next();
      Object candidate = store.decodeKey(entry);
      if (candidate != null && candidate.hashCode() == hash && key.equals(candidate)) {
        return entry.key();
      }
    }
    return unitKey;
  }

  /**
   * Throws {@link ClassCastException} if a sorted collection has keys of another class than the one
   * at {@code unitKey}. The ranges that it reads are otherwise empty, so it adds no conflict.
   */
  static void checkComparable(EntryStore store, byte[] unitKey) {
    KeyCodec codec = store.getModel().keyCodec();
    byte[] classPrefix = codec.findClassPrefix(unitKey);
    if (classPrefix == null) {
      return;
    }
    byte[] prefix = store.getModel().entryPrefix();
    List<Unit> lower = store.scanEntries(prefix, classPrefix, false, 1);
    List<Unit> higher =
        store.scanEntries(
            UnitKeys.getPrefixEnd(classPrefix), UnitKeys.getPrefixEnd(prefix), false, 1);
    if (!lower.isEmpty() || !higher.isEmpty()) {
      throw new ClassCastException("the keys of " + store.getField() + " have another class");
    }
  }
}

package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one collection field, by unit key, during one run.
 *
 * <p>It keeps three things in step with the entries: the size counter, the ownership edges to the
 * contexts in keys and values, and the <em>live values</em>. A live value is a decoded mutable
 * object that the application may modify. Every read of its entry returns that same object, and
 * {@link #flushValues} writes it back if its encoding has changed.
 *
 * <p>An entry is added in two steps. {@link #prepareEntries} does everything that can throw an
 * exception that the application may catch, so a failed operation leaves the collection unchanged.
 */
final class EntryStore {
  /** A value and its encoding, whose members the context owns. */
  @SuppressWarnings("ArrayRecordComponent")
  record OwnedValue(@Nullable Object value, byte[] encoding) {}

  /** Encoding or decoding this many bytes takes about as long as one step of application code. */
  private static final int BYTES_PER_STEP = 4;

  private final FieldModel field;
  private final CollectionModel model;
  private final CollectionHost host;
  private final NavigableMap<byte[], OwnedValue> liveValues;

  /** The entries whose values the run has replaced, which iterators may hold in an older page. */
  private final TreeMap<byte[], Unit> replacedEntries = new TreeMap<>(UnitKeys::compare);

  private int structureVersion;
  private boolean isInvalid;

  EntryStore(FieldModel field, CollectionHost host) {
    this(field, host, new TreeMap<>(UnitKeys::compare));
  }

  private EntryStore(
      FieldModel field, CollectionHost host, NavigableMap<byte[], OwnedValue> liveValues) {
    this.field = field;
    this.model = field.getCollection();
    this.host = host;
    this.liveValues = liveValues;
  }

  /**
   * Makes the views of this store unusable, and returns a store with the same entries for new
   * views.
   */
  EntryStore invalidateViews() {
    isInvalid = true;
    return new EntryStore(field, host, liveValues);
  }

  FieldModel getField() {
    return field;
  }

  ContextUnits getUnits() {
    if (isInvalid) {
      throw new IllegalStateException(
          "the previous collection of "
              + field
              + " was used after the field was assigned; copy it before the assignment");
    }
    return host.getUnits();
  }

  Counter getSizeCounter() {
    return getUnits().openCounter(field.getUnitKey());
  }

  int readSize() {
    return (int) Math.min(getSizeCounter().readExact(field.toString()), Integer.MAX_VALUE);
  }

  /** Returns a number that changes whenever an entry is added or removed. */
  int getStructureVersion() {
    return structureVersion;
  }

  boolean acceptsKey(@Nullable Object key) {
    return model.keyCodec().acceptsKey(key);
  }

  byte[] encodeKey(@Nullable Object key) {
    return countBytes(model.keyCodec().encode(key, host));
  }

  @Nullable Object decodeKey(Unit entry) {
    return model.keyCodec().decode(countBytes(entry.key()), host);
  }

  @Nullable Unit readEntry(byte[] key) {
    byte[] encoding = getUnits().readUnit(key);
    return encoding == null ? null : new Unit(key, encoding);
  }

  /**
   * Returns {@code entry}, which was scanned earlier and not removed since, with its current value.
   */
  Unit refreshEntry(Unit entry) {
    getUnits();
    return replacedEntries.getOrDefault(entry.key(), entry);
  }

  @Nullable Object decodeValue(Unit entry) {
    OwnedValue live = liveValues.get(entry.key());
    if (live != null) {
      return live.value();
    }
    Object value = model.valueCodec().decode(countBytes(entry.value()), host);
    if (model.hasMutableValues()) {
      liveValues.put(entry.key(), new OwnedValue(value, entry.value()));
    }
    return value;
  }

  /**
   * Returns the first {@code limit} entries from {@code from} to {@code to}, and has their contexts
   * prefetched.
   */
  List<Unit> scanEntries(byte[] from, byte[] to, boolean isDescending, int limit) {
    ContextUnits units = getUnits();
    List<Unit> entries = units.scanUnits(from, to, isDescending, limit);
    host.countSteps(entries.size());
    if (field.mayHoldContexts()) {
      entries.forEach(entry -> Members.findMembers(entry, units::prefetchContext));
    }
    return entries;
  }

  /** Adds an entry at {@code key}, which is absent. */
  void addEntry(byte[] key, @Nullable Object value) {
    OwnedValue owned = encodeValue(value);
    if (field.mayHoldContexts()) {
      acquireMembers(List.of(key), List.of(owned));
    }
    insertEntry(key, owned);
  }

  /**
   * Encodes {@code values}, and takes ownership of the contexts in them and in {@code keys}: all or
   * none.
   */
  List<OwnedValue> prepareEntries(Collection<byte[]> keys, Collection<?> values) {
    List<OwnedValue> ownedValues = new ArrayList<>();
    values.forEach(value -> ownedValues.add(encodeValue(value)));
    acquireMembers(keys, ownedValues);
    return ownedValues;
  }

  /** Adds an entry that {@link #prepareEntries} returned at {@code key}, which is absent. */
  void insertEntry(byte[] key, OwnedValue value) {
    writeValue(key, value);
    getSizeCounter().add(1);
    structureVersion++;
  }

  /** Replaces the value of {@code entry}, which is present. */
  void replaceValue(Unit entry, @Nullable Object value) {
    replaceEncoding(entry, encodeValue(value));
  }

  /** Removes {@code entry}, which is present. */
  void removeEntry(Unit entry) {
    if (field.mayHoldContexts()) {
      Members.findMembers(entry, host::removeMember);
    }
    getUnits().deleteUnit(entry.key());
    liveValues.remove(entry.key());
    replacedEntries.remove(entry.key());
    getSizeCounter().add(-1);
    structureVersion++;
  }

  /** Moves a list's {@code entry} to {@code newKey}, which is absent. Ownership does not change. */
  void moveEntry(Unit entry, byte[] newKey) {
    getUnits().deleteUnit(entry.key());
    getUnits().writeUnit(newKey, countBytes(entry.value()));
    replacedEntries.remove(entry.key());
    OwnedValue live = liveValues.remove(entry.key());
    if (live != null) {
      liveValues.put(newKey, live);
    }
  }

  void flushValues(AliasDetector aliases) {
    for (var next = liveValues.firstEntry();
        next != null;
        next = liveValues.higherEntry(next.getKey())) {
      OwnedValue live = next.getValue();
      byte[] encoding =
          model.valueCodec().encodeUnaliased(live.value(), host, aliases, field.toString());
      if (!Arrays.equals(encoding, live.encoding())) {
        replaceEncoding(
            new Unit(next.getKey(), live.encoding()), new OwnedValue(live.value(), encoding));
      }
    }
  }

  private OwnedValue encodeValue(@Nullable Object value) {
    return new OwnedValue(value, countBytes(model.valueCodec().encode(value, host)));
  }

  private void replaceEncoding(Unit entry, OwnedValue value) {
    if (field.mayHoldContexts()) {
      // Acquiring first keeps the edge to a context that both the old and the new value contain.
      acquireMembers(List.of(), List.of(value));
      Members.findMembers(entry.value(), host::removeMember);
    }
    writeValue(entry.key(), value);
    replacedEntries.put(entry.key(), new Unit(entry.key(), value.encoding()));
  }

  private void writeValue(byte[] key, OwnedValue value) {
    getUnits().writeUnit(key, value.encoding());

    if (model.hasMutableValues()) {
      liveValues.put(key, value);
    }
  }

  private void acquireMembers(Collection<byte[]> keys, List<OwnedValue> values) {
    if (!field.mayHoldContexts()) {
      return;
    }
    List<ContextKey> acquired = new ArrayList<>();
    Consumer<ContextKey> acquire =
        member -> {
          host.addMember(member);
          acquired.add(member);
        };
    try {
      keys.forEach(key -> Members.findKeyMembers(key, acquire));
      values.forEach(value -> Members.findMembers(value.encoding(), acquire));
    } catch (RuntimeException e) {
      acquired.forEach(host::removeMember);
      throw e;
    }
  }

  private byte[] countBytes(byte[] bytes) {
    host.countSteps(1 + bytes.length / BYTES_PER_STEP);
    return bytes;
  }
}

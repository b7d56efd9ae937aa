package dev.tenure.core.collection;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.InvalidValueException;
import dev.tenure.core.value.Members;
import dev.tenure.core.value.StoredKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one collection field, by unit key, during one run.
 *
 * <p>It keeps three things in step with the entries: the size counter, the ownership edges to the
 * contexts in keys and values, and the <em>live values</em>. A live value is a decoded mutable
 * object that the application may modify. Every read of its entry returns that same object, and
 * {@link #flushValues} writes it back if its encoding has changed.
 *
 * <p>An entry is added in two steps. {@link #prepareValues} does everything that can throw an
 * exception that the application may catch, so a failed operation leaves the collection unchanged.
 */
final class EntryStore {
  /** A value and its entry's encoding, whose members the context owns. */
  @SuppressWarnings("ArrayRecordComponent")
  record OwnedValue(@Nullable Object value, byte[] encoding) {}

  /** Encoding or decoding this many bytes takes about as long as one step of application code. */
  private static final int BYTES_PER_STEP = 4;

  private final FieldModel field;
  private final CollectionModel model;
  private final CollectionHost host;

  /** Null if the values are immutable, and the application cannot tell them from their copies. */
  private final @Nullable NavigableMap<byte[], OwnedValue> liveValues;

  /** The entries whose values the run has replaced, which iterators may hold in an older page. */
  private @Nullable TreeMap<byte[], Unit> replacedEntries;

  private final FieldLayout layout;

  private final @Nullable LiveKeys liveKeys;

  /** The other keys that the run has used, if it can compare them with {@code ==}. */
  private final @Nullable NavigableMap<byte[], Object> immutableKeys;

  private int structureVersion;
  private @Nullable Counter sizeCounter;

  // The run has guarded that no entry lies outside [occupiedFrom, occupiedTo). Null is no bound.
  private byte @Nullable [] occupiedFrom;
  private byte @Nullable [] occupiedTo;

  /** By unit key and structure version, the removed values that a {@link TrackedEntry} may show. */
  private @Nullable TreeMap<byte[], TreeMap<Integer, @Nullable Object>> removalLog;

  /** Once the field has been assigned, the units that this store had, and else null. */
  private @Nullable List<Unit> detachedUnits;

  /** The copy of {@link #detachedUnits} that views use, which is never stored. */
  private @Nullable ContextUnits scratchUnits;

  EntryStore(FieldModel field, CollectionModel model, FieldLayout layout, CollectionHost host) {
    this.field = field;
    this.model = model;
    this.layout = layout;
    this.host = host;
    this.immutableKeys =
        field.hasComparedScalars() && !model.isSequence() ? new TreeMap<>(UnitKeys::compare) : null;
    this.liveValues =
        model.hasMutableValues() || field.hasComparedScalars()
            ? new TreeMap<>(UnitKeys::compare)
            : null;

    this.liveKeys =
        getStoredKeys().hasLiveKeys() ? new LiveKeys(field, model.keyCodec(), host) : null;
  }

  FieldModel getField() {
    return field;
  }

  ContextResolver getResolver() {
    return host;
  }

  CollectionModel getModel() {
    return model;
  }

  ContainerShape getShape() {
    return layout instanceof FieldLayout.Shaped(ContainerShape shape)
        ? shape
        : LayoutSelector.getPlainImplementation(model).getShape();
  }

  boolean isUnassigned() {
    return layout == FieldLayout.Simple.UNASSIGNED;
  }

  boolean isDetached() {
    return detachedUnits != null || host.isDiscarded();
  }

  ContextUnits getUnits() {
    if (detachedUnits == null) {
      return host.getUnits();
    }
    if (scratchUnits == null) {
      scratchUnits = host.getUnits().createScratchUnits();
      for (Unit unit : detachedUnits) {
        scratchUnits.writeUnit(unit.key(), unit.value());
      }
    }
    return scratchUnits;
  }

  /** Removes all entries from the context. The views of this store keep them, in memory. */
  void detachEntries() {
    ContextUnits units = host.getUnits();
    List<Unit> removed = new ArrayList<>();
    // Each deletion counts against the event's limit, which so ends the scan of too large a field.
    new EntryRange(this)
        .<Unit>iterateEntries((_, entry) -> entry)
        .forEachRemaining(entry -> {
          units.deleteUnit(entry.key());
          removed.add(entry);
        });
    int entryCount = removed.size();
    removed.forEach(this::releaseMembers);
    if (entryCount > 0) {
      getSizeCounter().add(-entryCount);
      removed.add(new Unit(field.getUnitKey(), CounterCodec.encode(entryCount)));
      if (model.isSequence() && layout.hasEntries()) {
        removed.addAll(new ElementSequence(this).removeEnds());
      }
    }
    detachedUnits = removed;
    sizeCounter = null;
  }

  /**
   * Takes the place of {@code previous}, the field's store so far.
   *
   * @param content the elements of a set, or the alternating keys and values of a map
   */
  void replaceEntries(EntryStore previous, List<@Nullable Object> content, boolean isMap) {
    TreeMap<byte[], OwnedValue> entries = new TreeMap<>(UnitKeys::compare);
    for (int index = 0; index < content.size(); index += isMap ? 2 : 1) {
      Object key = content.get(index);
      byte[] unitKey = encodeKey(key);
      OwnedValue value = encodeEntry(unitKey, key, isMap ? content.get(index + 1) : null);
      if (entries.put(unitKey, value) != null) {
        throw new InvalidValueException(
            "two keys or elements assigned to " + field + " have the same content: " + key);
      }
      addLiveKey(unitKey, key, true);
    }
    acquireMembers(entries.keySet(), entries.values());
    previous.detachEntries();
    entries.forEach(this::insertEntry);
  }

  /** Takes the place of {@code previous}, with one entry that holds all of {@code container}. */
  void replaceWholeValue(EntryStore previous, @Nullable Object container) {
    OwnedValue value = prepareValues(Collections.singletonList(container)).getFirst();
    previous.detachEntries();
    insertEntry(model.keyCodec().createNullKey(), value);
  }

  @Nullable Object readWholeValue() {
    return decodeValue(Objects.requireNonNull(readEntry(model.keyCodec().createNullKey())));
  }

  Counter getSizeCounter() {
    ContextUnits units = getUnits();
    if (sizeCounter == null) {
      sizeCounter = units.openCounter(field.getUnitKey());
    }
    return sizeCounter;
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
    Object key = liveKeys == null ? null : liveKeys.findKey(entry.key());
    if (key == null && immutableKeys != null) {
      key = immutableKeys.get(entry.key());
    }
    if (key == null) {
      byte[] storedKey = getStoredKeys().getStoredKey(entry.value());
      key =
          storedKey.length == 0
              ? model.keyCodec().decode(countBytes(entry.key()), host)
              : getStoredKeys().decodeKey(countBytes(storedKey), host);
      addLiveKey(entry.key(), key, storedKey.length > 0);
    }
    return key;
  }

  /** Makes {@link #findRemoval} work from here on, and returns the structure version. */
  int startRemovalLog() {
    if (removalLog == null) {
      removalLog = new TreeMap<>(UnitKeys::compare);
    }
    return structureVersion;
  }

  /**
   * Returns the version and last value of the first removal of {@code key} since {@code version}.
   */
  Map.@Nullable Entry<Integer, @Nullable Object> findRemoval(byte[] key, int version) {
    var removals = Objects.requireNonNull(removalLog).get(key);
    return removals == null ? null : removals.ceilingEntry(version);
  }

  @Nullable Unit readEntry(byte[] key) {
    byte[] encoding = getUnits().readUnit(key);
    return encoding == null ? null : new Unit(key, encoding);
  }

  /**
   * Returns {@code entry}, which was scanned earlier and not removed since, with its current value.
   */
  Unit refreshEntry(Unit entry) {
    return replacedEntries == null ? entry : replacedEntries.getOrDefault(entry.key(), entry);
  }

  @Nullable Object decodeValue(Unit entry) {
    OwnedValue live = liveValues == null ? null : liveValues.get(entry.key());
    if (live != null) {
      return live.value();
    }
    Object value = model.valueCodec().decodeFirstValue(countBytes(entry.value()), host);
    if (liveValues != null) {
      liveValues.put(entry.key(), new OwnedValue(value, entry.value()));
    }
    return value;
  }

  /**
   * Returns a page of at most {@code limit} entries from {@code from} to {@code to}, and has their
   * contexts prefetched.
   */
  List<Unit> scanEntries(byte[] from, byte[] to, boolean isDescending, int limit) {
    ContextUnits units = getUnits();
    List<Unit> entries = units.scanPage(from, to, isDescending, limit);
    host.countSteps(entries.size());
    if (field.mayHoldContexts()) {
      units.prefetchMembers(entries);
    }
    return entries;
  }

  /**
   * Returns the first entry from {@code from} to {@code to}, or null. A loop that removes the first
   * entry does not scan those that it has removed again.
   */
  @Nullable Unit findFirstEntry(byte[] from, byte[] to, boolean isDescending) {
    byte[] lowest = occupiedFrom == null ? model.entryPrefix() : occupiedFrom;
    byte[] end = occupiedTo == null ? model.entryEnd() : occupiedTo;
    boolean includesLowest = UnitKeys.compare(from, lowest) <= 0;
    boolean includesHighest = UnitKeys.compare(to, end) >= 0;
    List<Unit> entries =
        scanEntries(includesLowest ? lowest : from, includesHighest ? end : to, isDescending, 1);
    if (entries.isEmpty()) {
      return null;
    }
    Unit entry = entries.getFirst();
    if (isDescending && includesHighest) {
      occupiedTo = UnitKeys.getSuccessor(entry.key());
    } else if (!isDescending && includesLowest) {
      occupiedFrom = entry.key();
    }
    return entry;
  }

  /** Adds an entry for {@code key} at {@code unitKey}, which is absent. */
  void addEntry(byte[] unitKey, @Nullable Object key, @Nullable Object value) {
    EntryKeys.checkComparable(this, unitKey);
    OwnedValue owned = encodeEntry(unitKey, key, value);
    if (field.mayHoldContexts()) {
      acquireMembers(List.of(unitKey), List.of(owned));
    }
    insertEntry(unitKey, owned);
    addLiveKey(unitKey, key, true);
  }

  /** Encodes {@code values}, and takes ownership of the contexts in them: all or none. */
  List<OwnedValue> prepareValues(Collection<?> values) {
    List<OwnedValue> ownedValues = new ArrayList<>();
    values.forEach(value -> ownedValues.add(encodeValue(value)));
    acquireMembers(List.of(), ownedValues);
    return ownedValues;
  }

  /** Adds an entry that {@link #prepareValues} returned at {@code key}, which is absent. */
  void insertEntry(byte[] key, OwnedValue value) {
    if (occupiedFrom != null && UnitKeys.compare(key, occupiedFrom) < 0) {
      occupiedFrom = key;
    }
    if (occupiedTo != null && UnitKeys.compare(key, occupiedTo) >= 0) {
      occupiedTo = UnitKeys.getSuccessor(key);
    }
    writeValue(key, value);
    getSizeCounter().add(1);
    structureVersion++;
  }

  /** Replaces the value of {@code entry}, which is present. */
  void replaceValue(Unit entry, @Nullable Object value) {
    byte[] encoding = countBytes(model.valueCodec().encode(value, host));
    replaceEncoding(entry, new OwnedValue(value, keepStoredKey(encoding, entry.value())));
  }

  /** Removes {@code entry}, which is present. */
  void removeEntry(Unit entry) {
    if (removalLog != null) {
      removalLog
          .computeIfAbsent(entry.key(), _ -> new TreeMap<>())
          .put(structureVersion, decodeValue(entry));
    }
    if (liveKeys != null) {
      liveKeys.removeKey(entry.key());
    }
    releaseMembers(entry);
    getUnits().deleteUnit(entry.key());
    forgetEntry(entry.key());
    getSizeCounter().add(-1);
    structureVersion++;
  }

  /** Moves a list's {@code entry} to {@code newKey}, which is absent. Ownership does not change. */
  void moveEntry(Unit entry, byte[] newKey) {
    getUnits().deleteUnit(entry.key());
    getUnits().writeUnit(newKey, countBytes(entry.value()));
    OwnedValue live = forgetEntry(entry.key());
    if (liveValues != null && live != null) {
      liveValues.put(newKey, live);
    }
  }

  /** Drops what the run holds for the entry at {@code key}, and returns its live value. */
  private @Nullable OwnedValue forgetEntry(byte[] key) {
    if (replacedEntries != null) {
      replacedEntries.remove(key);
    }
    return liveValues == null ? null : liveValues.remove(key);
  }

  void flushValues(AliasDetector aliases) {
    if (liveKeys != null) {
      liveKeys.flushKeys(aliases, this::replaceStoredKey);
    }
    if (liveValues == null || !model.hasMutableValues()) {
      return;
    }
    for (var next = liveValues.firstEntry();
        next != null;
        next = liveValues.higherEntry(next.getKey())) {
      OwnedValue live = next.getValue();
      byte[] encoding =
          model.valueCodec().encodeUnaliased(live.value(), host, aliases, field.toString());
      if (!Arrays.equals(live.encoding(), encoding)
          && !model
              .valueCodec()
              .isUnchanged(getStoredKeys().getValue(live.encoding()), encoding, host)) {
        replaceEncoding(
            new Unit(next.getKey(), live.encoding()),
            new OwnedValue(live.value(), keepStoredKey(encoding, live.encoding())));
      }
    }
  }

  private OwnedValue encodeValue(@Nullable Object value) {
    return new OwnedValue(value, countBytes(model.valueCodec().encode(value, host)));
  }

  private OwnedValue encodeEntry(byte[] unitKey, @Nullable Object key, @Nullable Object value) {
    byte[] encoding = model.valueCodec().encode(value, host);
    byte[] storedKey = getStoredKeys().createStoredKey(key, unitKey, host);
    return new OwnedValue(value, countBytes(StoredKeys.joinEntry(encoding, storedKey)));
  }

  private void replaceStoredKey(byte[] unitKey, byte[] storedKey) {
    Unit entry = Objects.requireNonNull(readEntry(unitKey));
    byte[] encoding = StoredKeys.joinEntry(getStoredKeys().getValue(entry.value()), storedKey);
    replaceEncoding(entry, new OwnedValue(decodeValue(entry), encoding));
  }

  private byte[] keepStoredKey(byte[] valueEncoding, byte[] previousEntryValue) {
    return StoredKeys.joinEntry(valueEncoding, getStoredKeys().getStoredKey(previousEntryValue));
  }

  private void addLiveKey(byte[] unitKey, @Nullable Object key, boolean hasStoredShapes) {
    if (liveKeys != null && key != null && getStoredKeys().isLiveKey(key)) {
      liveKeys.addKey(unitKey, key, hasStoredShapes);
    } else if (immutableKeys != null && key != null) {
      immutableKeys.put(unitKey, key);
    }
  }

  private boolean ownsMembers() {
    return field.mayHoldContexts() && detachedUnits == null;
  }

  private void releaseMembers(Unit entry) {
    if (ownsMembers()) {
      Members.findMembers(entry, host::removeMember);
    }
  }

  private void replaceEncoding(Unit entry, OwnedValue value) {
    if (ownsMembers()) {
      // Acquiring first keeps the edge to a context that both the old and the new value contain.
      acquireMembers(List.of(), List.of(value));
      Members.findMembers(entry.value(), host::removeMember);
    }
    writeValue(entry.key(), value);
    if (replacedEntries == null) {
      replacedEntries = new TreeMap<>(UnitKeys::compare);
    }
    replacedEntries.put(entry.key(), new Unit(entry.key(), value.encoding()));
  }

  private void writeValue(byte[] key, OwnedValue value) {
    getUnits().writeUnit(key, value.encoding());

    if (liveValues != null) {
      liveValues.put(key, value);
    }
  }

  private void acquireMembers(Collection<byte[]> keys, Collection<OwnedValue> values) {
    if (!ownsMembers()) {
      return;
    }
    List<ContextKey> acquired = new ArrayList<>();
    keys.forEach(key -> Members.findKeyMembers(key, acquired::add));
    values.forEach(value -> Members.findMembers(value.encoding(), acquired::add));
    host.addMembers(acquired);
  }

  private byte[] countBytes(byte[] bytes) {
    host.countSteps(1 + bytes.length / BYTES_PER_STEP);
    return bytes;
  }

  private StoredKeys getStoredKeys() {
    return model.keyCodec().getStoredKeys();
  }
}

package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ValueCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The units of one context at one shard, as one run sees them: the view, overlaid with the run's
 * own writes. Each unit is read from the view at most once.
 *
 * <p>The context's row is found once. The units in its <em>page</em> are then read in place, and
 * only later ones, such as the entries of a large collection, through the view.
 *
 * <p>{@link Transaction#openContext} guards the context's existence, class and incarnation. Beyond
 * that, a {@code read} method guards what it returns, and a {@code peek} method does not. Any
 * method may abort the run at a cache miss or a limit. A later run reuses the object and its
 * counters.
 */
public final class ContextUnits extends ContextRow {
  private static final int SCAN_PAGE_UNITS = 4096;
  private static final byte[] ASSUMED_VALUE = {};

  /** Selects among stored keys, which it reads in place. At least 8 bytes follow each. */
  public interface KeyFilter {
    boolean acceptsKey(byte[] data, int offset, int length);
  }

  /** The next units that the transaction has opened. */
  @Nullable ContextUnits next;

  private final BufferedUnits buffer;

  /** Null while no run uses this object. */
  private @Nullable Transaction transaction;

  private boolean isNew;
  private int rootRecord = UnitRecords.NONE;
  private @Nullable ContextKey key;
  private byte @Nullable [] missedKey;
  private int shard;

  private @Nullable Header writtenHeader;
  private boolean isHeaderWritten;
  private boolean isHeaderClaimed;
  private boolean isExistenceClaimed;
  private boolean isExistenceProven;
  private boolean hasReadConstant;

  ContextUnits(BufferedUnits buffer) {
    this.buffer = buffer;
  }

  /** Opens stored units, which have no header until one is loaded or set. */
  ContextUnits openStored(Transaction owner, int storingShard, ContextKey context) {
    transaction = owner;
    shard = storingShard;
    key = context;
    return this;
  }

  /** Starts a new context, which has no key or shard yet. */
  ContextUnits openNew(Transaction owner, Header.Resident newHeader) {
    transaction = owner;
    isNew = true;
    writeHeader(newHeader);
    return this;
  }

  /** Restores the state of a new object. */
  void clear() {
    next = null;
    transaction = null;
    isNew = false;
    rootRecord = UnitRecords.NONE;
    key = null;
    missedKey = null;
    shard = 0;
    clearRow();
    discardHeaderWrite();
    isHeaderClaimed = false;
    isExistenceClaimed = false;
    isExistenceProven = false;
    hasReadConstant = false;
  }

  @Override
  ByteReader openReader(byte[] data, int offset, int length) {
    return getTransaction().openReader(data, offset, length);
  }

  /** Returns empty units that belong to no context, and that the run neither claims nor stores. */
  public ContextUnits createScratchUnits() {
    return getTransaction().createContext(peekHeader());
  }

  public ContextKey getKey() {
    if (key == null) {
      throw RunScope.getCurrent()
          .reject(
              new IllegalStateException(
                  "a context was used before its constructor assigned its @Id field; assign the id first"));
    }
    return key;
  }

  public int getShard() {
    return shard;
  }

  /** Returns whether this run creates the context, so that nothing of it is stored. */
  public boolean isNew() {
    return isNew;
  }

  /** Chooses the home shard of a new context. */
  public void placeOnShard(int homeShard) {
    if (!isNew) {
      throw new IllegalStateException("context " + key + " is already stored on shard " + shard);
    }
    shard = homeShard;
  }

  /** Returns whether the context lives on this shard. */
  public boolean isResident() {
    return isHeaderWritten ? writtenHeader instanceof Header.Resident : isStoredResident();
  }

  /**
   * Returns the header of a context that {@link #isResident}, with no guard of its level or
   * layouts.
   */
  public Header.Resident peekHeader() {
    Header header = isHeaderWritten ? writtenHeader : decodeStoredHeader();
    if (header instanceof Header.Resident resident) {
      return resident;
    }
    throw new IllegalStateException(
        "context " + key + " has header " + header + " on shard " + shard);
  }

  /** Returns that component of the header. */
  public long readLevel() {
    claimHeader();
    return peekHeader().level();
  }

  /** Returns that component of the header. */
  public int readLayoutMask() {
    claimHeader();
    return isHeaderWritten || !isStoredResident()
        ? peekHeader().layoutMask()
        : storedHeader.getLayoutMask();
  }

  /** Guards the whole header, even if an edge proves that the context exists. */
  public void claimHeader() {
    isHeaderClaimed = true;
  }

  /** Guards the existence, class and constants: by the header, unless an edge proves them. */
  void claimExistence() {
    isExistenceClaimed = true;
  }

  /** Notes that the footprint has an edge from this context that names {@code incarnation}. */
  public void noteProvenIncarnation(long incarnation) {
    isExistenceProven |= isStoredResident() && storedHeader.getIncarnation() == incarnation;
  }

  /** Replaces the header, or deletes it if {@code newHeader} is null. */
  public void writeHeader(@Nullable Header newHeader) {
    writtenHeader = newHeader;
    isHeaderWritten = true;
    isHeaderClaimed = true;
  }

  /** Returns the value of a unit, or null if it is absent. */
  public byte @Nullable [] readUnit(byte[] unitKey) {
    return readValue(openUnit(unitKey), unitKey);
  }

  /** Like {@link #readUnit}, but returns the value as {@code codec} decodes it. */
  public @Nullable Object decodeUnit(byte[] unitKey, ValueCodec codec, ContextResolver resolver) {
    int unit = openUnit(unitKey);
    if (buffer.isChanged(unit)) {
      return codec.decode(buffer.readChangedValue(unit), resolver);
    }
    guardUnit(unit, unitKey, BufferedUnits.ON_VALUE);
    if (isSplit(unit)) {
      return codec.decode(CounterCodec.encode(readSplitTotal(unitKey)), resolver);
    }
    return buffer.isStored(unit)
        ? codec.decode(
            buffer.getStoredArray(unit, getPageData()),
            buffer.getStoredOffset(unit),
            buffer.getStoredLength(unit),
            resolver)
        : codec.decode(null, resolver);
  }

  /**
   * Like {@link #decodeUnit}, for a unit that never changes within one incarnation of the context.
   * It takes no claim.
   */
  public @Nullable Object decodeConstant(
      byte[] unitKey, ValueCodec codec, ContextResolver resolver) {
    hasReadConstant = true;
    if (isInPage(unitKey)) {
      int index = findIndex(unitKey);
      if (index >= 0) {
        int offset = getValueOffset(index);
        return codec.decode(getPageData(), offset, getValueEnd(index) - offset, resolver);
      }
    } else if (!isNew) {
      byte[] value = readFromView(unitKey);
      if (value != null) {
        return codec.decode(value, resolver);
      }
    }
    // An absent unit is guarded, because a move or a deletion may be what removed it.
    return decodeUnit(unitKey, codec, resolver);
  }

  /** Like {@link #readUnit}, but plans on {@code assumed} if the unit is not cached. */
  public byte @Nullable [] readUnitOrAssume(byte[] unitKey, byte @Nullable [] assumed) {
    int unit = openUnit(unitKey);
    if (mayAssume(unit, unitKey) && !tryLoadKnownValue(unit, unitKey)) {
      buffer.setStoredValue(unit, assumed);
    }
    return readValue(unit, unitKey);
  }

  /** Returns whether a unit is present, and guards only that. */
  public boolean isUnitPresent(byte[] unitKey) {
    return readPresence(openUnit(unitKey), unitKey);
  }

  /** Like {@link #isUnitPresent}, but plans on {@code assumed} if the unit is not cached. */
  public boolean isUnitPresentOrAssume(byte[] unitKey, boolean assumed) {
    int unit = openUnit(unitKey);
    if (mayAssume(unit, unitKey) && !tryLoadKnownValue(unit, unitKey)) {
      if (assumed) {
        buffer.assumePresent(unit);
      } else {
        buffer.setStoredValue(unit, null);
      }
    }
    return readPresence(unit, unitKey);
  }

  /** Returns and guards the value that a unit had before this run, whatever the run has written. */
  public byte @Nullable [] readStoredUnit(byte[] unitKey) {
    int unit = openUnit(unitKey);
    guardUnit(unit, unitKey, BufferedUnits.ON_VALUE);
    return buffer.getStoredValue(unit, getPageData());
  }

  /**
   * Like {@link #readStoredUnit}, for the first unit that starts with the single byte {@code kind}
   * and that {@code filter} accepts. Guards no other, and searches only the page.
   *
   * @return a reader of the value that is valid until the next read, or null if none was found
   */
  public @Nullable ByteReader readFirstInPage(byte[] kind, KeyFilter filter) {
    int index = isInPage(kind) ? findFirstIndex(kind, filter) : -1;
    if (index < 0) {
      return null;
    }
    int keyOffset = getKeyOffset(index);
    int offset = getValueOffset(index);
    int length = getValueEnd(index) - offset;
    int unit = openUnit(getPageData(), keyOffset, offset - keyOffset);
    buffer.setStoredSlice(unit, offset, length);
    buffer.setDependency(unit, BufferedUnits.ON_VALUE);
    return openReader(getPageData(), offset, length);
  }

  public void writeUnit(byte[] unitKey, byte[] value) {
    replaceValue(openUnit(unitKey), value);
  }

  public void deleteUnit(byte[] unitKey) {
    replaceValue(openUnit(unitKey), null);
  }

  /** Returns the run's only counter for {@code unitKey}. An absent unit counts as zero. */
  public Counter openCounter(byte[] unitKey) {
    int unit = openUnit(unitKey);
    Counter counter = buffer.findCounter(unit);
    if (counter == null) {
      loadStoredValue(unit, unitKey);
      if (buffer.isStored(unit)
          && !CounterCodec.isCounter(
              buffer.getStoredArray(unit, getPageData()), buffer.getStoredOffset(unit))) {
        // It is a marker, or the cached value of an erased field, which may not decode.
        guardUnit(unit, unitKey, BufferedUnits.ON_VALUE);
      }
      counter =
          isSplit(unit)
              ? getTransaction().openSplitCounter(this, unitKey)
              : createCounter(unit, unitKey);
      buffer.setCounter(unit, counter);
    }
    if (buffer.isWritten(unit)) {
      buffer.assignCounter(unit, counter);
    }
    return counter;
  }

  /**
   * Returns and guards the value that the {@link SplitCounter} {@code unitKey} had before this run.
   */
  public long readSplitTotal(byte[] unitKey) {
    return new CounterShares(getTransaction(), this, unitKey, /* isExact= */ true)
        .getTotal()
        .peekValue();
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   * Guards the range as far as it was read, which is all of it if fewer units are returned.
   */
  public List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanRange(from, to, isDescending, limit, /* isPage= */ false);
  }

  /** Like {@link #scanUnits}, but bounded in bytes too. See {@link StateView#isLastPage}. */
  public List<Unit> scanPage(byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanRange(from, to, isDescending, limit, /* isPage= */ true);
  }

  private List<Unit> scanRange(
      byte[] from, byte[] to, boolean isDescending, int limit, boolean isPage) {
    if (limit <= 0 || UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    RangeScan scan = new RangeScan(this, buffer, from, to, isDescending);
    List<Unit> result = scan.mergeUnits(rootRecord, limit, isPage);
    if (!isNew) {
      getTransaction().countUnit(from.length);
      boolean isComplete = isPage ? StateView.isLastPage(result, limit) : result.size() < limit;
      scan.addClaims(isComplete ? null : result.getLast().key(), getTransaction().isViewAtomic());
    }
    return result;
  }

  /**
   * Passes every unit in {@code [from, to)} to {@code action}, in ascending order, and guards the
   * range.
   */
  public void forEachUnit(byte[] from, byte[] to, Consumer<Unit> action) {
    byte[] start = from;
    while (true) {
      List<Unit> page = scanPage(start, to, false, SCAN_PAGE_UNITS);
      boolean isLastPage = StateView.isLastPage(page, SCAN_PAGE_UNITS);
      // After a miss counting throws, and would keep a batch from requesting the next range.
      if (!isLastPage || !getTransaction().hasMissed()) {
        getTransaction().countSteps(page.size());
      }
      page.forEach(action);
      if (isLastPage) {
        return;
      }
      start = UnitKeys.getSuccessor(page.getLast().key());
    }
  }

  /**
   * Returns and guards every unit in {@code [from, to)}, for a caller that will delete them all. It
   * stops reading as soon as they exceed the limit of an event.
   */
  public List<Unit> listUnitsToDelete(byte[] from, byte[] to) {
    List<Unit> units = new ArrayList<>();
    forEachUnit(
        from,
        to,
        unit -> {
          units.add(unit);
          getTransaction().checkUnitCount(units.size());
        });
    return units;
  }

  /** Returns units in {@code [from, to)} as they were before this run, with no guard. */
  public List<Unit> peekStoredUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    return peekRange(from, to, isDescending, limit, /* isPage= */ false);
  }

  /**
   * Like {@link #peekStoredUnits}, but returns one {@linkplain StateView#scanPage page}, and
   * charges the run for it.
   */
  List<Unit> peekStoredPage(byte[] from, byte[] to, boolean isDescending, int limit) {
    List<Unit> page = peekRange(from, to, isDescending, limit, /* isPage= */ true);
    getTransaction().countScannedUnits(page);
    return page;
  }

  private List<Unit> peekRange(
      byte[] from, byte[] to, boolean isDescending, int limit, boolean isPage) {
    if (isNew) {
      return List.of();
    } else if (isRangeInPage(to)) {
      return listPageUnits(from, to, isDescending, limit);
    }
    StateView view = getTransaction().getView();
    try {
      return isPage
          ? view.scanPage(shard, getKey(), from, to, isDescending, limit)
          : view.scanUnits(shard, getKey(), from, to, isDescending, limit);
    } catch (CacheMissException e) {
      missedKey = from;
      throw getTransaction().abortOnMiss();
    }
  }

  /** See {@link Transaction#prefetchContext}. */
  public void prefetchContext(ContextKey context) {
    getTransaction().prefetchContext(context);
  }

  /** Like {@link #prefetchContext}, for each member in {@code entries}, which must not change. */
  public void prefetchMembers(List<Unit> entries) {
    getTransaction().openPrefetchHints().addMembers(entries);
  }

  void bindKey(ContextKey newKey, int homeShard) {
    key = newKey;
    shard = homeShard;
  }

  /** Passes to {@code action} the start of each scan, and the key of the last miss. */
  void forEachFetchedKey(Consumer<byte[]> action) {
    UnitRecords records = buffer.records;
    for (int record = records.findFirst(rootRecord);
        record != UnitRecords.NONE;
        record = records.findNext(record, /* isDescending= */ false)) {
      if (records.isRange(record)) {
        action.accept(records.copyKey(record));
      }
    }
    if (missedKey != null) {
      action.accept(missedKey);
    }
  }

  /**
   * Reads the header, after any {@link #setPage}.
   *
   * @throws CacheMissException if the view does
   */
  void loadHeader() {
    if (hasPage()) {
      loadPageHeader();
    } else {
      setStoredHeader(getTransaction().getView().readUnit(shard, getKey(), UnitKeys.HEADER));
    }
  }

  void discardHeaderWrite() {
    writtenHeader = null;
    isHeaderWritten = false;
  }

  /** See {@link UnitRecords#openRecord}. */
  int openRecord(byte[] data, int offset, int length, boolean isRange) {
    int record = buffer.records.openRecord(rootRecord, data, offset, length, isRange);
    if (rootRecord == UnitRecords.NONE) {
      rootRecord = record;
    }
    return record;
  }

  /** Adds this context's claims to {@code footprint}, if it has any. */
  void writeClaims(FootprintWriter footprint) {
    ContextKey context = getKey();
    if (isNew) {
      boolean isCreated = writtenHeader != null;
      int hashShard = getTransaction().getView().getShardLayout().getHashShard(context);
      if (!isCreated || shard != hashShard) {
        footprint.writeHeaderGuard(UnitKeys.MIN, 0, 0);
        footprint.writeHeaderEffect(isCreated, new Header.Forward(shard));
        footprint.finishContext(hashShard, context, 0, /* isReadInPlace= */ false);
      }
      if (!isCreated) {
        return;
      }
    }
    if (!context.isSystem()) {
      writeHeaderGuard(footprint);
      footprint.writeHeaderEffect(
          isHeaderWritten && !Objects.equals(writtenHeader, decodeStoredHeader()), writtenHeader);
    }
    footprint.isRemote = shard != getTransaction().getView().getCoordinatorShard();
    footprint.keepsEqualAssignments = getTransaction().getView().hasReadTime();
    if (footprint.writeUnitClaims(rootRecord, getPageData(), isNew) || needsHeaderGuard()) {

      footprint.finishContext(
          shard, context, isStoredResident() ? storedHeader.getLevel() : 0, isReadInPlace());
    } else {
      footprint.discardContext();
    }
  }

  /** A constant may be the time of the creation, which only the header orders before this run's. */
  private boolean needsHeaderGuard() {
    return isHeaderClaimed
        || (isExistenceClaimed && !isExistenceProven)
        || (hasReadConstant && getTransaction().getView().hasReadTime());
  }

  /** Returns whether everything that the run has seen here is from the coordinator's store. */
  boolean isReadInPlace() {
    // Without a page, the header is an assumption, as at the destination of a move.
    return hasPage() && shard == getTransaction().getView().getCoordinatorShard();
  }

  boolean isHeaderWritten() {
    return isHeaderWritten;
  }

  private int openUnit(byte[] unitKey) {
    return openUnit(unitKey, 0, unitKey.length);
  }

  private int openUnit(byte[] data, int offset, int length) {
    int nextRecord = buffer.records.getNextRecord();
    int unit = openRecord(data, offset, length, /* isRange= */ false);
    if (unit == nextRecord) {
      getTransaction().countUnit(length);
    }
    return unit;
  }

  private boolean isSplit(int unit) {
    return buffer.isStored(unit)
        && SplitCounter.isMarker(
            buffer.getStoredArray(unit, getPageData()),
            buffer.getStoredOffset(unit),
            buffer.getStoredLength(unit));
  }

  private Counter createCounter(int unit, byte[] unitKey) {
    long base =
        buffer.isStored(unit)
            ? CounterCodec.decode(
                buffer.getStoredArray(unit, getPageData()), buffer.getStoredOffset(unit))
            : 0;
    return getTransaction()
        .createCounter(
            base,
            isNew ? new CounterProfile() : getTransaction().getCounterProfile(getKey(), unitKey));
  }

  private boolean mayAssume(int unit, byte[] unitKey) {
    return !isNew && !isInPage(unitKey) && buffer.isUnused(unit);
  }

  /** Returns false, and marks the unit as assumed, if the view does not know it. */
  @SuppressWarnings("ReferenceEquality") // The placeholder is recognized by its identity.
  private boolean tryLoadKnownValue(int unit, byte[] unitKey) {
    byte[] value =
        getTransaction().getView().readUnitOrAssume(shard, getKey(), unitKey, ASSUMED_VALUE);
    if (value == ASSUMED_VALUE) {
      buffer.markAssumed(unit);
      return false;
    }
    buffer.setStoredValue(unit, getTransaction().countCopiedValue(value));
    return true;
  }

  private byte @Nullable [] readValue(int unit, byte[] unitKey) {
    if (buffer.isChanged(unit)) {
      return buffer.readChangedValue(unit);
    }
    guardUnit(unit, unitKey, BufferedUnits.ON_VALUE);
    return buffer.getStoredValue(unit, getPageData());
  }

  private boolean readPresence(int unit, byte[] unitKey) {
    if (buffer.isChanged(unit)) {
      return buffer.readChangedValue(unit) != null;
    }
    guardUnit(unit, unitKey, BufferedUnits.ON_PRESENCE);
    return buffer.isStored(unit);
  }

  private void guardUnit(int unit, byte[] unitKey, int dependency) {
    if (buffer.getDependency(unit) < dependency) {
      loadStoredValue(unit, unitKey);
      buffer.setDependency(unit, dependency);
    }
  }

  private void loadStoredValue(int unit, byte[] unitKey) {
    if (isNew || buffer.isLoaded(unit)) {
      return;
    } else if (!isInPage(unitKey)) {
      byte[] value = readFromView(unitKey);
      if (value == null && buffer.isStored(unit)) {
        // The run assumed that the unit is present, and the view has since learned otherwise.
        throw getTransaction().abortOnMiss();
      }
      buffer.setStoredValue(unit, value);
      return;
    }
    int index = findIndex(unitKey);
    if (index < 0) {
      buffer.setStoredSlice(unit, 0, BufferedUnits.ABSENT);
    } else {
      int offset = getValueOffset(index);
      buffer.setStoredSlice(unit, offset, getValueEnd(index) - offset);
    }
  }

  private void replaceValue(int unit, byte @Nullable [] value) {
    byte[] previous = buffer.getWrittenValue(unit);
    getTransaction()
        .countBytes((value == null ? 0 : value.length) - (previous == null ? 0 : previous.length));
    buffer.setWrittenValue(unit, value);
  }

  private byte @Nullable [] readFromView(byte[] unitKey) {
    try {
      return getTransaction()
          .countCopiedValue(getTransaction().getView().readUnit(shard, getKey(), unitKey));
    } catch (CacheMissException e) {
      missedKey = unitKey;
      throw getTransaction().abortOnMiss();
    }
  }

  private Transaction getTransaction() {
    return Objects.requireNonNull(transaction);
  }
}

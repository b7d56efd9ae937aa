package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.hook.AbortReason;
import dev.tenure.core.hook.RunAbortedError;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of one run: everything that it has read from a {@link StateView} and would write. It
 * changes nothing outside itself, and ends by yielding a {@link Footprint}.
 *
 * <p>A cache miss or an exceeded limit aborts the run's {@link RunScope}. One thread uses a
 * transaction.
 */
public final class Transaction implements AutoCloseable {
  /** Bounds the guesses of a run, since a loop may end only at a unit that a guess omits. */
  private static final int MAX_DEFERRED_MISSES = 1024;

  /** The most contexts, units and key ranges that an event with guards may access. */
  public static final int MAX_UNITS = 500_000;

  /** Likewise for a read on snapshots. One thread cannot read many more within a deadline. */
  private static final int MAX_READ_UNITS = 10_000_000;

  /**
   * The most bytes of context keys, unit keys and written values that one event may buffer. With
   * their framing and the event's result, they must fit in one log entry.
   */
  public static final int MAX_BYTES = 24 << 20;

  /** Buffering a unit takes about as long as this many steps of application code. */
  private static final int STEPS_PER_UNIT = 8;

  private static final int SCANNED_BYTES_PER_STEP = 64;

  /** Lets a short run copy a few values of the largest size. */
  private static final int COPIED_BYTES_PER_STEP = 8 << 10;

  /** A run on a worker keeps only the units that it reads of any further context. */
  private static final int MAX_COPIED_PAGES = 2_048;

  private final StateView view;
  private final RunScope scope;
  private final CounterProfiles counterProfiles;
  private final boolean isViewAtomic;
  private final ByteReader reader = new ByteReader(UnitKeys.MIN);

  private @Nullable Map<Location, ContextUnits> otherUnits;
  private @Nullable ContextUnits firstOpened;
  private @Nullable ContextUnits lastOpened;
  private @Nullable PrefetchHints prefetchHints;
  private @Nullable List<CounterShares> splitCounters;
  private boolean readsAllShares;
  private int deferredMissCount;

  /** Null once the transaction is closed, when another run may be using it. */
  private @Nullable RunMemory memory;

  private boolean isRolledBack;

  /** See {@link StateView#continueLongRead}. */
  private boolean isLongRead;

  private int unitCount;
  private long byteCount;

  private record Location(int shard, ContextKey context) {}

  /**
   * Starts a transaction in this thread's reused memory, which {@link #close} returns.
   *
   * @param isViewAtomic whether {@code view} cannot change until the footprint is built
   */
  public Transaction(
      StateView view, boolean isViewAtomic, RunScope scope, CounterProfiles counterProfiles) {
    this.view = view;
    this.isViewAtomic = isViewAtomic;
    this.scope = scope;
    this.counterProfiles = counterProfiles;
    this.memory = RunMemory.acquireMemory();
  }

  /**
   * Ends the transaction, after which it opens no context. The caller must drop every {@link
   * ContextUnits} and counter of it. A footprint that was built stays valid.
   */
  @Override
  public void close() {
    if (memory != null) {
      memory.releaseMemory();
      memory = null;
      otherUnits = null;
    }
  }

  public StateView getView() {
    return view;
  }

  /**
   * Returns the units of {@code context} at its home shard, or at its hash shard if it does not
   * exist. Guards whether it exists, and its class and incarnation.
   */
  public ContextUnits openContext(ContextKey context) {
    ContextUnits units = peekContext(context);
    units.claimExistence();
    return units;
  }

  /** Like {@link #openContext} with no guard, for a search on which no outcome depends. */
  public ContextUnits peekContext(ContextKey context) {
    ContextUnits units = getMemory().homeUnits.findValue(context);
    if (units == null) {
      units = loadContext(context);
      getMemory().homeUnits.addValue(context, units);
      registerUnits(units);
    }
    return units;
  }

  /** Returns whether the run has opened or created {@code context}. */
  public boolean isOpen(ContextKey context) {
    return getMemory().homeUnits.findValue(context) != null;
  }

  /** Returns the instance of a system context at {@code shard}. */
  public ContextUnits openSystemContext(int shard, ContextKey context) {
    return openAwayFromHome(shard, context, null);
  }

  /**
   * Returns the units of the stored context {@code home} at {@code shard}, which is not its home.
   * The header there follows from the directory's invariant, and so needs no fetch.
   */
  public ContextUnits openAtOtherShard(ContextUnits home, int shard) {
    boolean isHashShard = shard == view.getShardLayout().getHashShard(home.getKey());
    return openAwayFromHome(
        shard, home.getKey(), isHashShard ? new Header.Forward(home.getShard()).encode() : null);
  }

  /** Starts a new context. It joins the footprint when {@link #bindKey} gives it a key. */
  public ContextUnits createContext(Header.Resident header) {
    return getMemory().takeContext().openNew(this, header);
  }

  /**
   * Gives the new context {@code created} its key and places it on its default shard. An id that is
   * not cached is assumed to be free.
   *
   * @return false if a context has that key, or had it earlier in this run
   */
  public boolean bindKey(ContextUnits created, ContextKey key) {
    int hashShard = view.getShardLayout().getHashShard(key);
    if (isOpen(key) || view.readUnitOrAssume(hashShard, key, UnitKeys.HEADER, null) != null) {
      ContextUnits existing = openContext(key);
      if (existing.isNew() || existing.hasStoredHeader()) {
        return false;
      }
    }
    registerNewContext(created, key, view.getShardLayout().getDefaultShard(key));
    return true;
  }

  /**
   * Gives the new context {@code created} the key of {@code abandoned}, another new context, which
   * leaves the footprint.
   */
  public void transferKey(ContextUnits abandoned, ContextUnits created) {
    registerNewContext(created, abandoned.getKey(), abandoned.getShard());
  }

  /** See {@link PrefetchHints}. */
  public void prefetchContext(ContextKey context) {
    openPrefetchHints().addContext(context);
  }

  PrefetchHints openPrefetchHints() {
    if (prefetchHints == null) {
      prefetchHints = new PrefetchHints();
    }
    return prefetchHints;
  }

  public List<ContextKey> getPrefetchHints() {
    return prefetchHints == null ? List.of() : prefetchHints.listContexts();
  }

  /**
   * Returns, by root class id, the entry prefixes of the collections that the run scanned or
   * missed, or only of those that it scanned {@code fromStart}.
   */
  public Map<Integer, Set<byte[]>> findReadCollections(boolean fromStart) {
    Map<Integer, Set<byte[]>> prefixesByClass = new HashMap<>();
    for (ContextUnits units = firstOpened; units != null; units = units.next) {
      int classId = units.getKey().getClassId();
      units.forEachFetchedKey(key -> {
        if (key.length >= UnitKeys.ENTRY_PREFIX_LENGTH
            && (!fromStart || key.length == UnitKeys.ENTRY_PREFIX_LENGTH)
            && UnitKeys.hasPrefix(key, UnitKeys.ENTRIES)) {
          prefixesByClass
              .computeIfAbsent(classId, _ -> new TreeSet<>(UnitKeys.ORDER))
              .add(Arrays.copyOf(key, UnitKeys.ENTRY_PREFIX_LENGTH));
        }
      });
    }
    return prefixesByClass;
  }

  public void countSteps(int stepCount) {
    scope.countSteps(stepCount);
  }

  /**
   * Aborts the run because the view missed or contradicted itself, and returns the error to throw.
   */
  public RunAbortedError abortOnMiss() {
    return scope.abort(AbortReason.CACHE_MISS, "");
  }

  /**
   * Returns whether the view misses the first {@code limit} units of a range. The code may then go
   * on with a guess, so that one batch fetches for many misses, but the run counts as missed.
   */
  public boolean tryDeferMiss(ContextUnits units, byte[] from, byte[] to, int limit) {
    try {
      getView()
          .scanUnits(units.getShard(), units.getKey(), from, to, /* isDescending= */ false, limit);
      return false;
    } catch (CacheMissException _) {
      return ++deferredMissCount <= MAX_DEFERRED_MISSES;
    }
  }

  public boolean hasDeferredMiss() {
    return deferredMissCount > 0;
  }

  /** Applies {@code action} to every item even if some miss, so that one batch fetches for all. */
  public <T> void forEachBatchingMisses(Iterable<T> items, Consumer<T> action) {
    for (T item : items) {
      try {
        action.accept(item);
      } catch (RunAbortedError e) {
        if (!hasMissed()) {
          throw e;
        }
      }
    }
    if (hasMissed()) {
      throw abortOnMiss();
    }
  }

  /** Makes the run an exact one for the {@link CounterShares} that it has yet to open. */
  public void readAllShares() {
    readsAllShares = true;
  }

  /**
   * Completes the claims on split counters, after the code has ended. Returns false if the run is
   * void, and has to be repeated with {@link #readAllShares}.
   */
  public boolean trySettleShares(boolean hasEffects) {
    for (int index = 0; splitCounters != null && index < splitCounters.size(); index++) {
      if (!splitCounters.get(index).trySettle(hasEffects)) {
        return false;
      }
    }
    return true;
  }

  /** Drops every write so far and keeps the guards. Later accesses are exempt from the limits. */
  public void discardWrites() {
    isRolledBack = true;
    getMemory().buffer.discardWrites();
    for (ContextUnits units = firstOpened; units != null; units = units.next) {
      units.discardHeaderWrite();
    }
  }

  /** Passes each context that the run has used or found absent to {@code action}. */
  public void forEachOpenContext(Consumer<ContextUnits> action) {
    for (ContextUnits units = firstOpened; units != null; units = units.next) {
      action.accept(units);
    }
  }

  /** Returns the run's guards and, if {@code hasEffects}, its writes. */
  public Footprint buildFootprint(boolean hasEffects) {
    if (!hasEffects) {
      discardWrites();
    }
    FootprintWriter footprint = getMemory().footprint;
    for (ContextUnits units = firstOpened; units != null; units = units.next) {
      if (!isReplacedByNewContext(units)) {
        units.writeClaims(footprint);
      }
    }
    return footprint.finishFootprint(
        isViewAtomic ? view.getWriteSequence() : ContextClaims.NO_SEQUENCE);
  }

  /** Like {@link #buildFootprint}, but omits the guards if {@link StateView#mayOmitGuards}. */
  public Footprint buildResultFootprint(boolean hasEffects) {
    return mayOmitGuards(hasEffects)
        ? new Footprint(new ArrayList<>(), /* hasGuards= */ false)
        : buildFootprint(hasEffects);
  }

  private boolean mayOmitGuards(boolean hasEffects) {
    for (ContextUnits units = firstOpened; units != null; units = units.next) {
      if (!units.isReadInPlace() || (hasEffects && units.isHeaderWritten())) {
        return false;
      }
    }
    boolean mayOmit = isViewAtomic && firstOpened != null && !(hasEffects && hasWrites());
    for (ContextUnits units = firstOpened; mayOmit && units != null; units = units.next) {
      mayOmit = view.mayOmitGuards(units.getKey());
    }
    return mayOmit;
  }

  Counter createCounter(long base, CounterProfile profile) {
    return getMemory().takeCounter(base, profile);
  }

  Counter openSplitCounter(ContextUnits home, byte[] unitKey) {
    CounterShares shares = new CounterShares(this, home, unitKey, readsAllShares);
    if (splitCounters == null) {
      splitCounters = new ArrayList<>(2);
    }
    splitCounters.add(shares);
    return shares.getTotal();
  }

  boolean isViewAtomic() {
    return isViewAtomic;
  }

  /** Returns the transaction's only reader, at a slice of {@code data}. */
  ByteReader openReader(byte[] data, int offset, int length) {
    reader.reset(data, offset, length);
    return reader;
  }

  void checkUnitCount(int count) {
    if (count > getMaxUnitCount() && !isRolledBack) {
      throw scope.abort(
          AbortReason.LIMIT_EXCEEDED,
          "the event accesses more than "
              + getMaxUnitCount()
              + " contexts, fields and collection entries; split it into several events");
    }
  }

  void countUnit(int keyLength) {
    if (++unitCount % StateView.LONG_READ_STEP_UNITS == 0 && !isRolledBack) {
      reviewLongRead();
    }
    checkUnitCount(unitCount);
    countBytes(isLongRead ? 0 : keyLength);
    if (!hasMissed() && !isRolledBack) {
      countSteps(STEPS_PER_UNIT);
    }
  }

  /** Counts the copying and digesting of {@code units}, so that large ones are read on a worker. */
  void countScannedUnits(List<Unit> units) {
    if (!hasMissed() && !isRolledBack) {
      countSteps((int) (Unit.countBytes(units) / SCANNED_BYTES_PER_STEP));
    }
  }

  /** Charges the run for retaining {@code value}, which it may never decode, and returns it. */
  byte @Nullable [] countCopiedValue(byte @Nullable [] value) {
    if (value != null && value.length >= COPIED_BYTES_PER_STEP && !hasMissed() && !isRolledBack) {
      scope.beginMeteredCall(value.length / COPIED_BYTES_PER_STEP);
    }
    return value;
  }

  /** Counts {@code addedBytes}, which may be negative, towards {@link #MAX_BYTES}. */
  public void countBytes(int addedBytes) {
    byteCount += addedBytes;
    if (byteCount > MAX_BYTES && !isRolledBack) {
      throw scope.abort(
          AbortReason.LIMIT_EXCEEDED,
          "the event buffers more than " + MAX_BYTES + " bytes; split it into several events");
    }
  }

  CounterProfile getCounterProfile(ContextKey context, byte[] unitKey) {
    return counterProfiles.getProfile(context, unitKey);
  }

  /**
   * Returns whether the run found no context in {@code units} or abandoned it, and then created one
   * with that key and the same guard.
   */
  private boolean isReplacedByNewContext(ContextUnits units) {
    if (!units.isNew() && units.hasStoredHeader()) {
      return false;
    }
    ContextUnits current = getMemory().homeUnits.findValue(units.getKey());
    return current != null && current.isNew() && !current.equals(units);
  }

  private void registerNewContext(ContextUnits created, ContextKey key, int hashShard) {
    created.bindKey(key, hashShard);
    getMemory().homeUnits.addValue(key, created);
    registerUnits(created);
  }

  private ContextUnits openAwayFromHome(int shard, ContextKey context, byte @Nullable [] header) {
    if (otherUnits == null) {
      otherUnits = new HashMap<>();
    }
    Location location = new Location(shard, context);
    ContextUnits units = otherUnits.get(location);
    if (units == null) {
      units = getMemory().takeContext().openStored(this, shard, context);
      units.setStoredHeader(header);
      otherUnits.put(location, units);
      registerUnits(units);
    }
    return units;
  }

  private int getMaxUnitCount() {
    return isLongRead ? MAX_READ_UNITS : MAX_UNITS;
  }

  private void reviewLongRead() {
    try {
      isLongRead = !hasWrites() && view.continueLongRead(unitCount);
    } catch (CacheMissException e) {
      throw abortOnMiss();
    }
  }

  private boolean hasWrites() {
    BufferedUnits buffer = getMemory().buffer;
    for (int unit = UnitRecords.getPreviousRecord(buffer.records.getNextRecord());
        unit != UnitRecords.NONE;
        unit = UnitRecords.getPreviousRecord(unit)) {
      if (buffer.isChanged(unit)) {
        return true;
      }
    }
    return false;
  }

  boolean hasMissed() {
    return scope.getAbortReason() == AbortReason.CACHE_MISS;
  }

  private void registerUnits(ContextUnits units) {
    if (lastOpened == null) {
      firstOpened = units;
    } else {
      lastOpened.next = units;
    }
    lastOpened = units;
    countUnit(units.getKey().getByteCount());
  }

  private ContextUnits loadContext(ContextKey context) {
    try {
      int shard = view.locateContext(context);
      ContextUnits units = getMemory().takeContext().openStored(this, shard, context);
      if (isViewAtomic || getMemory().homeUnits.getCount() < MAX_COPIED_PAGES) {
        view.openPage(shard, context, /* isCopied= */ !isViewAtomic, units);
      }
      units.loadHeader();
      if (units.isResident()
          || (!units.hasStoredHeader() && shard == view.getShardLayout().getHashShard(context))) {
        return units;
      }
    } catch (CacheMissException e) {
      throw abortOnMiss();
    }
    // The context moved between the two reads.
    throw abortOnMiss();
  }

  private RunMemory getMemory() {
    if (memory == null) {
      throw createClosedException();
    }
    return memory;
  }

  private static IllegalStateException createClosedException() {
    return new IllegalStateException("a context was used after its run had ended");
  }
}

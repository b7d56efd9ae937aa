package dev.tenure.core.transaction;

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
public final class Transaction {
  /** The most contexts, units and key ranges that one event may access. */
  public static final int MAX_UNITS = 500_000;

  /**
   * The most bytes of context keys, unit keys and written values that one event may buffer. With
   * their framing and the event's result, they must fit in one log entry.
   */
  public static final int MAX_BYTES = 24 << 20;

  /** Buffering a unit takes about as long as this many steps of application code. */
  private static final int STEPS_PER_UNIT = 8;

  private final StateView view;
  private final RunScope scope;
  private final CounterProfiles counterProfiles;
  private final Map<ContextKey, ContextUnits> homeUnits = new HashMap<>();
  private final Map<Location, ContextUnits> otherUnits = new HashMap<>();
  private final List<ContextUnits> openedUnits = new ArrayList<>();
  private final List<ContextKey> prefetchHints = new ArrayList<>();

  private boolean isRolledBack;
  private int unitCount;
  private long byteCount;

  private record Location(int shard, ContextKey context) {}

  public Transaction(StateView view, RunScope scope, CounterProfiles counterProfiles) {
    this.view = view;
    this.scope = scope;
    this.counterProfiles = counterProfiles;
  }

  public StateView getView() {
    return view;
  }

  /**
   * Returns the units of {@code context} at its home shard, or at its hash shard if it does not
   * exist. This alone claims nothing.
   */
  public ContextUnits openContext(ContextKey context) {
    ContextUnits units = homeUnits.get(context);
    if (units == null) {
      units = loadContext(context);
      homeUnits.put(context, units);
      registerUnits(units);
    }
    return units;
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
    boolean isHashShard = shard == home.getKey().getHashShard(view.getShardCount());
    return openAwayFromHome(
        shard, home.getKey(), isHashShard ? new Header.Forward(home.getShard()).encode() : null);
  }

  /** Starts a new context. It joins the footprint when {@link #bindKey} gives it a key. */
  public ContextUnits createContext(Header.Resident header) {
    return new ContextUnits(this, header);
  }

  /**
   * Gives the new context {@code created} its key and places it on its hash shard. An id that is
   * not cached is assumed to be free.
   *
   * @return false if a context has that key, or had it earlier in this run
   */
  public boolean bindKey(ContextUnits created, ContextKey key) {
    int hashShard = key.getHashShard(view.getShardCount());
    if (homeUnits.containsKey(key)
        || view.readUnitOrAssume(hashShard, key, UnitKeys.HEADER, null) != null) {
      ContextUnits existing = openContext(key);
      if (existing.isNew() || existing.hasStoredHeader()) {
        existing.claimHeader();
        return false;
      }
    }
    created.bindKey(key, hashShard);
    homeUnits.put(key, created);
    registerUnits(created);
    return true;
  }

  /**
   * Notes that the run is likely to use {@code context}, so that a miss fetches it in the same
   * batch.
   */
  public void prefetchContext(ContextKey context) {
    if (prefetchHints.size() < MAX_UNITS) {
      prefetchHints.add(context);
    }
  }

  public List<ContextKey> getPrefetchHints() {
    return prefetchHints;
  }

  /**
   * Returns, by root class id, the entry prefixes of the collections that the run scanned or
   * missed.
   */
  public Map<Integer, Set<byte[]>> findReadCollections() {
    Map<Integer, Set<byte[]>> prefixesByClass = new HashMap<>();
    for (ContextUnits units : openedUnits) {
      units.forEachFetchedKey(key -> {
        if (key.length >= UnitKeys.ENTRY_PREFIX_LENGTH
            && UnitKeys.hasPrefix(key, UnitKeys.ENTRIES)) {
          prefixesByClass
              .computeIfAbsent(units.getKey().getClassId(), _ -> new TreeSet<>(UnitKeys.ORDER))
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

  /** Drops every write so far and keeps the guards. Later accesses are exempt from the limits. */
  public void discardWrites() {
    isRolledBack = true;
    openedUnits.forEach(ContextUnits::discardWrites);
  }

  /** Returns the run's guards and, if {@code hasEffects}, its writes. */
  public Footprint buildFootprint(boolean hasEffects) {
    if (!hasEffects) {
      discardWrites();
    }
    List<ContextClaims> contexts = new ArrayList<>(openedUnits.size());
    for (ContextUnits units : openedUnits) {
      if (!isReplacedByNewContext(units)) {
        units.collectClaims(contexts);
      }
    }
    return new Footprint(contexts);
  }

  void countUnit(int keyLength) {
    if (++unitCount > MAX_UNITS && !isRolledBack) {
      throw scope.abort(
          AbortReason.LIMIT_EXCEEDED,
          "the event accesses more than "
              + MAX_UNITS
              + " contexts, fields and collection entries; split it into several events");
    }
    countBytes(keyLength);
    if (!hasMissed() && !isRolledBack) {
      countSteps(STEPS_PER_UNIT);
    }
  }

  void countBytes(int addedBytes) {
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
   * Returns whether the run found no context in {@code units} and then created it, with the same
   * guard.
   */
  private boolean isReplacedByNewContext(ContextUnits units) {
    if (units.isNew() || units.hasStoredHeader()) {
      return false;
    }
    ContextUnits current = homeUnits.get(units.getKey());
    return current != null && current.isNew();
  }

  private ContextUnits openAwayFromHome(int shard, ContextKey context, byte @Nullable [] header) {
    Location location = new Location(shard, context);
    ContextUnits units = otherUnits.get(location);
    if (units == null) {
      units = new ContextUnits(this, shard, context, header);
      otherUnits.put(location, units);
      registerUnits(units);
    }
    return units;
  }

  private boolean hasMissed() {
    return scope.getAbortReason() == AbortReason.CACHE_MISS;
  }

  private void registerUnits(ContextUnits units) {
    openedUnits.add(units);
    countUnit(units.getKey().getByteCount());
  }

  private ContextUnits loadContext(ContextKey context) {
    try {
      int shard = view.locateContext(context);
      byte[] header = view.readUnit(shard, context, UnitKeys.HEADER);
      ContextUnits units = new ContextUnits(this, shard, context, header);
      if (units.isResident()
          || (header == null && shard == context.getHashShard(view.getShardCount()))) {
        return units;
      }
    } catch (CacheMissException e) {
      throw abortOnMiss();
    }
    // The context moved between the two reads.
    throw abortOnMiss();
  }
}

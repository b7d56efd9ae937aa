package dev.tenure.core.transaction;

import dev.tenure.core.escrow.Counter;
import dev.tenure.core.escrow.CounterProfile;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.transaction.BufferedUnit.Dependency;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The units of one context at one shard, as one run sees them: the view, overlaid with the run's
 * own writes. Each unit is read from the view at most once.
 *
 * <p>A {@code read} method guards what it returns, and a {@code peek} method does not. Any method
 * may abort the run at a cache miss or a limit.
 */
public final class ContextUnits {

  private static final int SCAN_PAGE_UNITS = 4096;

  private final Transaction transaction;
  private final StateView view;
  private final boolean isNew;
  private final TreeMap<byte[], BufferedUnit> units = new TreeMap<>(UnitKeys.ORDER);
  private @Nullable List<Claim> rangeClaims;
  private @Nullable ContextKey key;
  private byte @Nullable [] missedKey;
  private int shard;
  private byte @Nullable [] storedHeaderBytes;
  private @Nullable Header storedHeader;
  private @Nullable Header header;
  private boolean isHeaderClaimed;

  /**
   * Opens the units that are stored under {@code headerBytes}, which is null if there is no header.
   */
  ContextUnits(Transaction transaction, int shard, ContextKey key, byte @Nullable [] headerBytes) {
    this.transaction = transaction;
    this.view = transaction.getView();
    this.isNew = false;
    this.shard = shard;
    this.key = key;
    this.storedHeaderBytes = headerBytes;
    this.storedHeader = headerBytes == null ? null : Header.decode(headerBytes);
    this.header = storedHeader;
  }

  /** Starts a new context, which has no key or shard yet. */
  ContextUnits(Transaction transaction, Header.Resident header) {
    this.transaction = transaction;
    this.view = transaction.getView();
    this.isNew = true;
    this.header = header;
    this.isHeaderClaimed = true;
  }

  public ContextKey getKey() {
    if (key == null) {
      throw new IllegalStateException(
          "a context was used before its constructor assigned its @Id field; assign the id first");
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

  /** Returns whether the context lives on this shard, with no guard. */
  public boolean isResident() {
    return header instanceof Header.Resident;
  }

  /** Returns the header of a context that {@link #isResident}, with no guard. */
  public Header.Resident peekHeader() {
    if (header instanceof Header.Resident resident) {
      return resident;
    }
    throw new IllegalStateException(
        "context " + key + " has header " + header + " on shard " + shard);
  }

  /** Guards the header even if the run claims no other unit of this context. */
  public void claimHeader() {
    isHeaderClaimed = true;
  }

  /** Replaces the header, or deletes it if {@code newHeader} is null. */
  public void writeHeader(@Nullable Header newHeader) {
    header = newHeader;
    isHeaderClaimed = true;
  }

  /** Returns the value of a unit, or null if it is absent. */
  public byte @Nullable [] readUnit(byte[] unitKey) {
    return readValue(openUnit(unitKey), Dependency.VALUE);
  }

  /** Like {@link #readUnit}, but plans on {@code assumed} if the unit is not cached. */
  public byte @Nullable [] readUnitOrAssume(byte[] unitKey, byte @Nullable [] assumed) {
    BufferedUnit unit = openUnit(unitKey);
    if (!unit.isLoaded && !unit.isWritten && !isNew && unit.dependency == Dependency.NONE) {
      unit.storedValue = view.readUnitOrAssume(shard, getKey(), unitKey, assumed);
      unit.isLoaded = true;
    }
    return readValue(unit, Dependency.VALUE);
  }

  /** Returns whether a unit is present, and guards only that. */
  public boolean isUnitPresent(byte[] unitKey) {
    return readValue(openUnit(unitKey), Dependency.PRESENCE) != null;
  }

  /** Like {@link #isUnitPresent}, but plans on {@code assumed} if the unit is not cached. */
  @SuppressWarnings("ReferenceEquality") // The placeholder is recognized by its identity.
  public boolean isUnitPresentOrAssume(byte[] unitKey, boolean assumed) {
    BufferedUnit unit = openUnit(unitKey);
    if (!unit.isLoaded && !unit.isWritten && !isNew && unit.dependency == Dependency.NONE) {
      byte[] placeholder = assumed ? new byte[0] : null;
      unit.storedValue = view.readUnitOrAssume(shard, getKey(), unitKey, placeholder);
      unit.isLoaded = placeholder == null || unit.storedValue != placeholder;
      unit.dependency = Dependency.PRESENCE;
    }
    return readValue(unit, Dependency.PRESENCE) != null;
  }

  /** Returns a unit that never changes within one incarnation of the context. It takes no claim. */
  public byte @Nullable [] readConstant(byte[] unitKey) {
    byte[] value = isNew ? null : readFromView(unitKey);
    // An absent unit is guarded, because a move or a deletion may be what removed it.
    return value != null ? value : readUnit(unitKey);
  }

  /** Returns and guards the value that a unit had before this run, whatever the run has written. */
  public byte @Nullable [] readStoredUnit(byte[] unitKey) {
    BufferedUnit unit = openUnit(unitKey);
    byte[] value = loadStoredValue(unit);
    unit.dependency = Dependency.VALUE;
    return value;
  }

  public void writeUnit(byte[] unitKey, byte[] value) {
    replaceValue(openUnit(unitKey), value);
  }

  public void deleteUnit(byte[] unitKey) {
    replaceValue(openUnit(unitKey), null);
  }

  /** Returns the run's only counter for {@code unitKey}. An absent unit counts as zero. */
  public Counter openCounter(byte[] unitKey) {
    BufferedUnit unit = openUnit(unitKey);
    Counter counter = unit.counter;
    if (counter == null) {
      counter =
          new Counter(
              loadStoredValue(unit),
              isNew ? new CounterProfile() : transaction.getCounterProfile(getKey(), unitKey));
      unit.counter = counter;
    }
    if (unit.isWritten) {
      counter.assign(CounterCodec.decode(unit.writtenValue));
      unit.isWritten = false;
    }
    return counter;
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   * Guards the range as far as it was read, which is all of it if fewer units are returned.
   */
  public List<Unit> scanUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    if (limit <= 0 || UnitKeys.compare(from, to) >= 0) {
      return List.of();
    }
    NavigableMap<byte[], BufferedUnit> buffered = units.subMap(from, true, to, false);
    RangeScan scan = new RangeScan(this, from, to, isDescending);
    List<Unit> result =
        scan.mergeUnits(
            (isDescending ? buffered.descendingMap() : buffered).values().iterator(), limit);
    if (!isNew) {
      transaction.countUnit(from.length);
      if (rangeClaims == null) {
        rangeClaims = new ArrayList<>(2);
      }
      rangeClaims.add(scan.createClaim(result.size() < limit ? null : result.getLast().key()));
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
      List<Unit> page = scanUnits(start, to, false, SCAN_PAGE_UNITS);
      transaction.countSteps(page.size());
      page.forEach(action);
      if (page.size() < SCAN_PAGE_UNITS) {
        return;
      }
      start = UnitKeys.getSuccessor(page.getLast().key());
    }
  }

  /** Returns units in {@code [from, to)} as they were before this run, with no guard. */
  public List<Unit> peekStoredUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    try {
      return isNew ? List.of() : view.scanUnits(shard, getKey(), from, to, isDescending, limit);
    } catch (CacheMissException e) {
      missedKey = from;
      throw transaction.abortOnMiss();
    }
  }

  /** See {@link Transaction#prefetchContext}. */
  public void prefetchContext(ContextKey context) {
    transaction.prefetchContext(context);
  }

  void bindKey(ContextKey newKey, int hashShard) {
    key = newKey;
    shard = hashShard;
  }

  /** Passes to {@code action} the start of each scan, and the key of the last miss. */
  void forEachFetchedKey(Consumer<byte[]> action) {
    if (rangeClaims != null) {
      rangeClaims.forEach(claim -> action.accept(claim.key()));
    }
    if (missedKey != null) {
      action.accept(missedKey);
    }
  }

  boolean hasStoredHeader() {
    return storedHeader != null;
  }

  byte @Nullable [] loadStoredValue(BufferedUnit unit) {
    if (!unit.isLoaded && !isNew) {
      byte[] value = readFromView(unit.key);
      if (value == null && unit.dependency == Dependency.PRESENCE) {
        // The run assumed that the unit is present, and the view has since learned otherwise.
        throw transaction.abortOnMiss();
      }
      unit.storedValue = value;
      unit.isLoaded = true;
    }
    return unit.storedValue;
  }

  void discardWrites() {
    header = storedHeader;
    units.values().forEach(BufferedUnit::discardWrites);
  }

  /** Adds this context's claims to {@code footprint}, if it has any. */
  void collectClaims(List<ContextClaims> footprint) {
    ContextKey context = getKey();
    if (isNew && collectDirectoryClaim(footprint, header != null)) {
      return;
    }
    List<Claim> claims = new ArrayList<>(units.size() + 2);
    if (!context.isSystem()) {
      claims.add(
          new Claim(UnitKeys.HEADER, Guard.ofValue(storedHeaderBytes), createHeaderEffect()));
    }
    int headerClaimCount = claims.size();
    for (BufferedUnit unit : units.values()) {
      Guard guard = isNew ? Guard.ANY : unit.createGuard();
      Effect effect = unit.createEffect(isNew);
      if (guard != Guard.Presence.UNKNOWN || effect != Effect.Simple.KEEP) {
        claims.add(new Claim(unit.key, guard, effect));
      }
    }
    if (rangeClaims != null) {
      claims.addAll(rangeClaims);
      claims.sort(Claim.KEY_ORDER);
    }
    if (isHeaderClaimed || claims.size() > headerClaimCount) {
      long level = storedHeader instanceof Header.Resident resident ? resident.level() : 0;
      footprint.add(new ContextClaims(shard, context, level, claims));
    }
  }

  /** Claims a new context's id at its hash shard, and returns whether that is its only claim. */
  private boolean collectDirectoryClaim(List<ContextClaims> footprint, boolean isCreated) {
    int hashShard = getKey().getHashShard(view.getShardCount());
    if (!isCreated || shard != hashShard) {
      Effect effect = isCreated ? new Effect.Put(new Header.Forward(shard).encode()) : Effect.NONE;
      footprint.add(
          new ContextClaims(
              hashShard, getKey(), 0, List.of(new Claim(UnitKeys.HEADER, Guard.ABSENT, effect))));
    }
    return !isCreated;
  }

  private Effect createHeaderEffect() {
    if (Objects.equals(header, storedHeader)) {
      return Effect.NONE;
    }
    return header == null ? Effect.DELETE : new Effect.Put(header.encode());
  }

  private BufferedUnit openUnit(byte[] unitKey) {
    int unitCount = units.size();
    BufferedUnit unit = units.computeIfAbsent(unitKey, BufferedUnit::new);
    if (units.size() > unitCount) {
      transaction.countUnit(unitKey.length);
    }
    return unit;
  }

  private byte @Nullable [] readValue(BufferedUnit unit, Dependency dependency) {
    if (unit.isChanged()) {
      return unit.readChangedValue();
    }
    if (unit.dependency.compareTo(dependency) < 0) {
      loadStoredValue(unit);
      unit.dependency = dependency;
    }
    return unit.storedValue;
  }

  private void replaceValue(BufferedUnit unit, byte @Nullable [] value) {
    transaction.countBytes(
        (value == null ? 0 : value.length)
            - (unit.writtenValue == null ? 0 : unit.writtenValue.length));
    unit.writtenValue = value;
    unit.isWritten = true;
  }

  private byte @Nullable [] readFromView(byte[] unitKey) {
    try {
      return view.readUnit(shard, getKey(), unitKey);
    } catch (CacheMissException e) {
      missedKey = unitKey;
      throw transaction.abortOnMiss();
    }
  }
}

package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the copy of one context at one shard in a {@link CopyStore}, which need not have it. */
@SuppressWarnings("ReferenceEquality")
public final class CopyCursor extends TableCursor {
  /** Selects the home copy, whatever its shard. */
  static final int HOME = -1;

  private static final byte[] UNKNOWN = {};

  private final CopyStore store;
  private byte[] searchedKey = UnitKeys.MIN;
  int shard;

  /** The hash of the row, if there is one. */
  int hash;

  CopyCursor(CopyStore store, int shard, ContextKey context) {
    super(store.table, context);
    this.store = store;
    this.shard = shard;
  }

  public CopyCursor moveTo(int nextShard, ContextKey nextContext) {
    if (shard != nextShard) {
      shard = nextShard;
      version = NO_VERSION;
    }
    moveToContext(nextContext);
    return this;
  }

  /** Moves to the home copy of {@code nextContext} and returns its shard, or -1 if it has none. */
  public int moveToHome(ContextKey nextContext) {
    moveTo(HOME, nextContext);
    table.read(context, this, (rows, address, cursor) -> cursor.readShard(rows, address), this);
    shard = result;
    return result;
  }

  /** Returns the unit's value, null if it is known to be absent, or else {@code fallback}. */
  public byte @Nullable [] getValue(byte[] key, byte @Nullable [] fallback) {
    searchedKey = key;
    byte[] value =
        table.read(context, this, (rows, address, cursor) -> cursor.readValue(rows, address), this);
    return value == UNKNOWN ? fallback : value;
  }

  /** Returns the result of a scan, or null if the known keys do not determine it. */
  public @Nullable List<Unit> scanKnownUnits(
      byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanKnownUnits(from, to, isDescending, limit, Long.MAX_VALUE);
  }

  /** Returns no more units once their keys and values reach {@code maxBytes}. */
  public @Nullable List<Unit> scanKnownUnits(
      byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    RangeScan scan = new RangeScan(from, to, isDescending, limit, maxBytes);
    while (true) {
      byte[] bound = table.read(context, this, this::scanKnownPage, scan);
      if (bound == UNKNOWN) {
        return null;
      } else if (!scan.finishStep(bound)) {
        return scan.units;
      }
    }
  }

  /** Returns the end of the known range that contains {@code key}, or null if none does. */
  public byte @Nullable [] findKnownEnd(byte[] key) {
    return table.read(
        context, this, (rows, address, _) -> KnownRanges.findEnd(rows, address, key, this), key);
  }

  /** Returns the start of the known range that has the keys just below {@code end}, or null. */
  public byte @Nullable [] findKnownStart(byte[] end) {
    return table.read(
        context, this, (rows, address, _) -> KnownRanges.findStart(rows, address, end, this), end);
  }

  public long getByteCount() {
    return Objects.requireNonNull(
        table.read(context, this, (rows, address, _) -> rows.getByteCount(address), this));
  }

  @Override
  long searchRow(RowTable rows) {
    hash = RowTable.computeHash(context);
    long address = context.isSystem() ? SlabHeap.NULL : rows.findRow(context, hash);
    if (shard != HOME && (address == SlabHeap.NULL || CopyStore.getShard(rows, address) != shard)) {
      hash = CopyStore.addShard(hash, shard);
      address = rows.findRow(context, hash);
    }
    store.markReferenced(hash);
    return address;
  }

  @Override
  int getEndKind(RowTable rows, long address) {
    return address == SlabHeap.NULL ? 0 : CopyStore.getKnownKind(rows, address);
  }

  @Override
  boolean isKnown(RowTable rows, long address, byte[] key) {
    return RowTable.getKind(key, 0, key.length) < getEndKind(rows, address)
        || KnownRanges.containsKey(rows, address, key, this);
  }

  private CopyCursor readShard(RowTable rows, long address) {
    result = address == SlabHeap.NULL ? HOME : CopyStore.getShard(rows, address);
    return this;
  }

  private byte @Nullable [] readValue(RowTable rows, long address) {
    byte[] value = rows.getValue(address, searchedKey);
    return value != null || isKnown(rows, address, searchedKey) ? value : UNKNOWN;
  }

  /** Takes a step of {@code scan} that ends with the known range in which it starts. */
  private byte @Nullable [] scanKnownPage(RowTable rows, long address, RangeScan scan) {
    byte[] from = scan.from;
    byte[] to = scan.to;
    if (to.length > 0 && (to[0] & 0xFF) + (to.length > 1 ? 1 : 0) <= getEndKind(rows, address)) {
      return rows.scanPage(address, scan);
    }
    byte[] knownBound =
        scan.isDescending
            ? KnownRanges.findStart(rows, address, to, this)
            : KnownRanges.findEnd(rows, address, from, this);
    if (knownBound == null) {
      return UNKNOWN;
    }
    int direction = scan.isDescending ? -1 : 1;
    if (direction * UnitKeys.compare(knownBound, scan.isDescending ? from : to) >= 0) {
      return rows.scanPage(address, scan);
    }
    byte[] bound;
    try {
      scan.from = scan.isDescending ? knownBound : from;
      scan.to = scan.isDescending ? to : knownBound;
      bound = rows.scanPage(address, scan);
    } finally {
      scan.from = from;
      scan.to = to;
    }
    if (scan.isFull()) {
      return null;
    }
    return bound != null && direction * UnitKeys.compare(bound, knownBound) < 0
        ? bound
        : knownBound;
  }
}

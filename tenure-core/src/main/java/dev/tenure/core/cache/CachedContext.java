package dev.tenure.core.cache;

import dev.tenure.core.store.UnitMap;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this node has seen of one context at one remote shard. The event loop writes; workers read.
 * It inherits its units, because a second object would cost every read a cache miss.
 */
final class CachedContext extends UnitMap {
  /** Returned for a unit about which nothing is known. Compared by identity. */
  static final byte[] UNKNOWN = {};

  private static final int BYTES_PER_CONTEXT = 100;
  private static final int BYTES_PER_RANGE = 100;

  final int shard;

  /** Whether it was read since eviction last considered it. A race on this flag is harmless. */
  boolean isReferenced;

  /** The size that the cache has accounted for, which is 0 once it is removed. Event loop only. */
  long accountedBytes;

  /** How many {@link UnitCache.Pins} exempt it from eviction. Event loop only. */
  int pinCount;

  /** Whether it is in the eviction queue. Event loop only. */
  boolean isQueued;

  private KeyRanges knownKeys = KeyRanges.NONE;

  CachedContext(int shard, ContextKey context) {
    super(context);
    this.shard = shard;
  }

  /** Returns the unit's value, null if it is known to be absent, or else {@code fallback}. */
  synchronized byte @Nullable [] getValue(byte[] key, byte @Nullable [] fallback) {
    return knownKeys.findEnd(key) == null ? fallback : getValue(key);
  }

  /** Returns whether the context is known to have lived on {@link #shard}. */
  boolean isResident() {
    return !getContext().isSystem() && Header.isResident(getValue(UnitKeys.HEADER, null));
  }

  /** Returns the result of a scan, or null if the known keys do not determine it. */
  synchronized @Nullable List<Unit> scanKnownUnits(
      byte[] from, byte[] to, boolean isDescending, int limit) {
    byte[] knownFrom = isDescending ? knownKeys.findStart(to) : from;
    byte[] knownTo = isDescending ? to : knownKeys.findEnd(from);
    if (knownFrom == null || knownTo == null) {
      return null;
    }
    if (UnitKeys.compare(knownFrom, from) <= 0 && UnitKeys.compare(to, knownTo) <= 0) {
      return scanUnits(from, to, isDescending, limit);
    }
    List<Unit> found = scanUnits(knownFrom, knownTo, isDescending, limit);
    return found.size() == limit ? found : null;
  }

  /**
   * Returns {@code read} without the known keys at its beginning, if they could fill a reply.
   * Fetching them again refreshes a small context, but would never get past a truncated slice.
   */
  synchronized RangeRead skipKnownKeys(RangeRead read) {
    if (getByteCount() < SliceReader.MAX_REPLY_BYTES / 2) {
      return read;
    }
    byte[] from = read.isDescending() ? read.from() : knownKeys.findEnd(read.from());
    byte[] to = read.isDescending() ? knownKeys.findStart(read.to()) : read.to();
    return from == null || to == null || UnitKeys.compare(from, to) >= 0
        ? read
        : new RangeRead(read.context(), from, to, read.isDescending(), read.limit());
  }

  synchronized void putSlice(Slice slice) {
    removeUnits(slice.from(), slice.to());
    putUnits(slice.units());
    knownKeys = knownKeys.addRange(slice.from(), slice.to());
  }

  /** Applies a committed effect, if the unit is known. */
  synchronized void applyEffect(Claim claim) {
    if (knownKeys.findEnd(claim.key()) == null) {
      return;
    }
    byte[] value = getValue(claim.key());
    // The cached value may have changed since the plan, to one at which the addition overflows.
    if (!(claim.effect() instanceof Effect.Add) || Guard.holdsFor(claim.guard(), value)) {
      putValue(claim.key(), Effect.applyTo(claim.effect(), value));
    }
  }

  synchronized void forgetRange(byte[] from, byte[] to) {
    removeUnits(from, to);
    knownKeys = knownKeys.removeRange(from, to);
  }

  synchronized long estimateBytes() {
    return BYTES_PER_CONTEXT
        + (long) BYTES_PER_RANGE * knownKeys.getRangeCount()
        + getByteCount() * 3 / 2;
  }

  private void removeUnits(byte[] from, byte[] to) {
    for (Unit unit : scanUnits(from, to, false, Integer.MAX_VALUE)) {
      putValue(unit.key(), null);
    }
  }
}

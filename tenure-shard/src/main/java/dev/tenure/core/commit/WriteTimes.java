package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each unit of one shard, an upper bound on the times that its exclusive writers have read. An
 * event that reads the time is valid only with a later one. Events that do not read it take no
 * part.
 *
 * <p>Recent writes are kept by a hash of the unit, and a <i>floor</i> for each hash bucket of
 * contexts bounds all others. The latest time is logged, and is the next leader's floor. A header's
 * time applies to every unit of its context, which carries the bound through a move.
 */
final class WriteTimes {
  /** Fills a {@link TimeTable} of 512 KiB. */
  private static final int GENERATION_ENTRY_COUNT = 24_576;

  /** A replica with less of the storage limit than this for each entry has fewer entries. */
  private static final int STORAGE_BYTES_PER_ENTRY = 256;

  private static final int BUCKET_BITS = 10;
  private static final int BUCKET_MASK = (1 << BUCKET_BITS) - 1;

  /** No running event is older, so a floor of this age invalidates none. */
  private static final long MAX_AGE_US = EventInput.MAX_FOLLOW_UP_DURATION_NS / 1_000;

  /** The key of the logged unit, and of the entry for the last write to any unit of a context. */
  private static final byte[] ANY_UNIT = {};

  private final ShardLog log;
  private final long generationEntryCount;
  private final ClaimCursor claim = new ClaimCursor();

  // Two generations of recent writes. A collision of hashes only raises a bound.
  private TimeTable youngTimes = new TimeTable();
  private TimeTable oldTimes = new TimeTable();

  /** No time in {@link #oldTimes} is later. */
  private long youngSinceUs;

  /** With a single floor, bulk writes to one context would invalidate the long runs of all. */
  private final long[] floorsUs = new long[1 << BUCKET_BITS];

  /** For each bucket, an upper bound of all its times. Most demands are later. */
  private final long[] ceilingsUs = new long[1 << BUCKET_BITS];

  private long latestUs;

  WriteTimes(ShardLog log) {
    this.log = log;
    generationEntryCount =
        Math.clamp(
            log.getStore().getMeter().getLimitBytesPerReplica() / STORAGE_BYTES_PER_ENTRY,
            BUCKET_MASK,
            GENERATION_ENTRY_COUNT);
    latestUs = readLatestTimeUs(log);
    Arrays.fill(floorsUs, latestUs);
    Arrays.fill(ceilingsUs, latestUs);
  }

  /** Returns the latest time that a writer of the shard in {@code log} has read. */
  static long readLatestTimeUs(ShardLog log) {
    return CounterCodec.decode(log.getStore().getValue(SystemContexts.LATEST_TIME, ANY_UNIT));
  }

  /** Returns a correction if the time of {@code demand} is too early, else null. */
  @Nullable Correction validateTime(Demand demand) {
    if (demand.timeUs() == Demand.NO_TIME || demand.timeUs() > latestUs) {
      return null;
    }
    long boundUs = 0;
    for (ContextClaims claims : demand.contexts()) {
      if (hasWriteTimes(claims.context())
          && demand.timeUs() <= ceilingsUs[getBucket(claims.context())]) {
        boundUs = Math.max(boundUs, findBoundUs(claims));
      }
    }
    return demand.timeUs() > boundUs
        ? null
        : new Correction(
            Correction.Kind.TIME,
            SystemContexts.LATEST_TIME,
            ANY_UNIT,
            CounterCodec.encode(boundUs));
  }

  /** Records the exclusive writes of {@code demand}, which has committed. */
  void recordWrites(Demand demand) {
    long timeUs = demand.timeUs();
    if (timeUs == Demand.NO_TIME) {
      return;
    }
    boolean hasWritten = false;
    for (ContextClaims claims : demand.contexts()) {
      hasWritten |= recordUnitTimes(claims, claims.getStart(), claims.getEnd(), timeUs);
    }
    if (hasWritten) {
      raiseLatestTime(timeUs);
    }
  }

  /**
   * Records the exclusive writes from the offset {@code start} up to {@code end}, and returns
   * whether there are any. They also need {@link #raiseLatestTime}.
   */
  boolean recordUnitTimes(ContextClaims claims, int start, int end, long timeUs) {
    if (timeUs == Demand.NO_TIME || !hasWriteTimes(claims.context())) {
      return false;
    }
    boolean hasWritten = false;
    // The header's time applies to the other units.
    int recordedEnd = writesHeader(claims) ? claim.getClaimEnd() : end;
    for (claim.moveTo(claims, start, recordedEnd); claim.advanceToUpdate(); ) {
      if (isExclusiveWrite(claim)) {
        putTime(hashUnit(claims.context(), claim), timeUs);
        hasWritten = true;
      }
    }
    if (hasWritten) {
      putTime(hashUnit(claims.context(), ANY_UNIT), timeUs);
    }
    return hasWritten;
  }

  void raiseLatestTime(long timeUs) {
    if (timeUs > latestUs) {
      latestUs = timeUs;
      log.writeUnit(SystemContexts.LATEST_TIME, ANY_UNIT, CounterCodec.encode(timeUs));
    }
  }

  /** A standing copy is read in place of its original, and so has a time too. */
  private static boolean hasWriteTimes(ContextKey context) {
    return !context.isSystem() || context.equals(SystemContexts.STANDING_COPIES);
  }

  /** Moves {@link #claim} to the first of {@code claims}. */
  private boolean writesHeader(ContextClaims claims) {
    return claim.moveToFirst(claims).hasEffect() && !claims.context().isSystem();
  }

  /** An addition to a counter that the run read exactly excludes other writers too. */
  private static boolean isExclusiveWrite(ClaimCursor claim) {
    return claim.hasEffect()
        && !(claim.getMode() == AccessMode.ESCROW && claim.getMin() < claim.getMax());
  }

  private long findBoundUs(ContextClaims claims) {
    ContextKey context = claims.context();
    if (writesHeader(claims)) {
      return getTimeUs(hashUnit(context, ANY_UNIT));
    }
    long boundUs = floorsUs[getBucket(context)];
    for (claim.moveTo(claims); claim.advance(); ) {
      if (claim.isRange()) {
        for (Unit unit :
            log.getStore()
                .scanUnits(
                    context, claim.copyKey(), claim.copyRangeEnd(), false, Integer.MAX_VALUE)) {
          boundUs = Math.max(boundUs, getTimeUs(hashUnit(context, unit.key())));
        }
      } else {
        boundUs = Math.max(boundUs, getTimeUs(hashUnit(context, claim)));
      }
    }
    return boundUs;
  }

  void releaseCursor() {
    claim.releaseData();
  }

  private long getTimeUs(long unitHash) {
    return Math.max(
        floorsUs[(int) unitHash & BUCKET_MASK],
        Math.max(youngTimes.getTimeUs(unitHash), oldTimes.getTimeUs(unitHash)));
  }

  private void putTime(long unitHash, long timeUs) {
    if (youngTimes.getSize() >= generationEntryCount || timeUs - youngSinceUs > MAX_AGE_US) {
      oldTimes.visitEntries((hash, oldTimeUs) -> raiseBucketTime(floorsUs, hash, oldTimeUs));
      TimeTable emptiedTimes = oldTimes;
      emptiedTimes.clear();
      oldTimes = youngTimes;
      youngTimes = emptiedTimes;
      youngSinceUs = Math.max(latestUs, timeUs);
    }
    youngTimes.raiseTime(unitHash, timeUs);
    raiseBucketTime(ceilingsUs, unitHash, timeUs);
  }

  private static void raiseBucketTime(long[] timesUs, long unitHash, long timeUs) {
    int bucket = (int) unitHash & BUCKET_MASK;
    timesUs[bucket] = Math.max(timesUs[bucket], timeUs);
  }

  private static long hashUnit(ContextKey context, byte[] key) {
    return hashUnit(context, key, 0, key.length);
  }

  private static long hashUnit(ContextKey context, ClaimCursor claim) {
    return hashUnit(context, claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
  }

  /** The low bits of the result are the bucket of {@code context}. */
  private static long hashUnit(ContextKey context, byte[] keyData, int keyOffset, int keyLength) {
    long hash = hashContext(context) + UnitKeys.hashKey(keyData, keyOffset, keyLength);
    return hash << BUCKET_BITS | getBucket(context);
  }

  private static int getBucket(ContextKey context) {
    return (int) (hashContext(context) >>> (Long.SIZE - BUCKET_BITS));
  }

  private static long hashContext(ContextKey context) {
    return context.hashCode() * 0x9E3779B97F4A7C15L;
  }
}

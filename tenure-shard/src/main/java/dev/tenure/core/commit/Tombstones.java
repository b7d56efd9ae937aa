package dev.tenure.core.commit;

import static dev.tenure.core.unit.SystemContexts.DELETIONS;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.ClusterClock;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.TombstoneRetention;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;

/**
 * Writes and expires the units of {@link SystemContexts#DELETIONS}.
 *
 * <p>A tombstone stays while its id is in use or being granted. So a context without one was
 * created at least a {@link TombstoneRetention} after the last deletion of its id.
 */
final class Tombstones {
  /** The long retention applies up to this fraction of a node's storage limit, over all shards. */
  private static final int STORAGE_LIMIT_DIVISOR = 16;

  private static final long MAX_LONG_RETENTION_BYTES = 2 << 20;
  private static final long SCAN_INTERVAL_NS = 10_000_000_000L;
  private static final int PAGE_UNITS = 512;
  private static final byte[] PREFIX = SystemContexts.createTombstonePrefix();

  private final LeaderTerm leader;
  private final ShardLog log;
  private boolean isScanPending;
  private boolean needsNextScan;

  Tombstones(LeaderTerm leader, ShardLog log) {
    this.leader = leader;
    this.log = log;
    if (log.getStore().getByteCount(DELETIONS) > 0) {
      requestScan();
    }
  }

  /** Returns whether {@code claims} delete the header of an application's context. */
  static boolean deletesHeader(ContextClaims claims, ClaimCursor claim) {
    return claims.hasEffect()
        && !claims.context().isSystem()
        && claim.moveToFirst(claims).getEffectTag() == EffectTag.DELETE;
  }

  /** The caller has exclusive access to the header of {@code context}, which it deletes. */
  void recordDeletion(ContextKey context) {
    if (context.getHashShard(leader.getLinks().getShardCount()) != leader.getShard()) {
      return;
    }
    byte[] key = SystemContexts.createTombstoneKey(context);
    // A follow-up that was sent before the clocks were set back must still seem older.
    long deletedMs = leader.getEnvironment().clock().getHighestTimeUs() / 1_000;
    if (selectRetention() == TombstoneRetention.NONE
        && log.getStore().getValue(DELETIONS, key) == null) {
      raiseTime(SystemContexts.createDeletionKey(context, TombstoneRetention.NONE), deletedMs);
    } else {
      raiseTime(key, deletedMs);
      requestScan();
    }
  }

  private TombstoneRetention selectRetention() {
    TermMemory memory = leader.getMemory();
    if (memory.getStorageLevel().isAtLeast(StorageLevel.NEARLY_FULL)) {
      return TombstoneRetention.NONE;
    }
    long maxBytes =
        memory.getStorageLimitBytes() / STORAGE_LIMIT_DIVISOR / leader.getLinks().getShardCount();
    return log.getStore().getByteCount(DELETIONS) > Math.min(maxBytes, MAX_LONG_RETENTION_BYTES)
        ? TombstoneRetention.SHORT
        : TombstoneRetention.LONG;
  }

  private void requestScan() {
    needsNextScan = true;
    if (!isScanPending) {
      isScanPending = true;
      leader.scheduleTask(
          SCAN_INTERVAL_NS,
          () -> {
            needsNextScan = false;
            scanPage(PREFIX);
          });
    }
  }

  private void scanPage(byte[] startKey) {
    List<Unit> page =
        log.getStore()
            .scanUnits(DELETIONS, startKey, UnitKeys.getPrefixEnd(PREFIX), false, PAGE_UNITS);
    page.forEach(this::expireIfDue);
    log.appendOpenEntry();
    if (page.size() == PAGE_UNITS) {
      // Waiting for the commit keeps the scan from outrunning replication.
      log.runAfterCommit(() -> leader.scheduleTask(0, () -> scanPage(page.getLast().key())));
      return;
    }
    isScanPending = false;
    if (needsNextScan) {
      requestScan();
    }
  }

  private void expireIfDue(Unit tombstone) {
    byte[] key = tombstone.key();
    ContextKey context =
        ContextKey.readFrom(new ByteReader(key, PREFIX.length, key.length - PREFIX.length));
    if (log.getStore().getValue(context, UnitKeys.HEADER) != null) {
      return;
    }
    TombstoneRetention retention = selectRetention();
    long deletedMs = CounterCodec.decode(tombstone.value());
    long minAgeMs = getTimeMs() - deletedMs - ClusterClock.MAX_DIFFERENCE_MS;
    if (minAgeMs < retention.getDurationMs() || !leader.getAccessTable().isUnused(context)) {
      needsNextScan = true;
      return;
    }
    raiseTime(SystemContexts.createDeletionKey(context, retention), deletedMs);
    log.writeUnit(DELETIONS, key, null);
  }

  private void raiseTime(byte[] key, long timeMs) {
    if (timeMs > CounterCodec.decode(log.getStore().getValue(DELETIONS, key))) {
      log.writeUnit(DELETIONS, key, CounterCodec.encode(timeMs));
    }
  }

  private long getTimeMs() {
    return leader.getEnvironment().clock().getTimeUs() / 1_000;
  }
}

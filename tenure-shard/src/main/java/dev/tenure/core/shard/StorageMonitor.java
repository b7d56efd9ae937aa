package dev.tenure.core.shard;

import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage.StorageReport;
import dev.tenure.core.commit.ShardStorage;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.StorageMeter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns of a node's storage filling up, and once it is full tells the replicas of its shards,
 * because a follower cannot refuse an entry. It has no timer while the level is normal. Event loop
 * only.
 */
final class StorageMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StorageMonitor.class);
  private static final long WARNING_INTERVAL_NS = 60_000_000_000L;

  private final ShardHost host;
  private boolean isCheckScheduled;
  private StorageLevel reportedLevel = StorageLevel.NORMAL;
  private StorageLevel warnedLevel = StorageLevel.NORMAL;
  private long warnedNs;

  StorageMonitor(ShardHost host) {
    this.host = host;
  }

  /** Called within each write that leaves the level above normal. */
  void onNearlyFull() {
    if (!reportedLevel.isAtLeast(host.memory.getStorage().getLevel())) {
      reportLevel();
    }
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      host.environment.scheduler().schedule(ShardStorage.REPORT_INTERVAL_NS, this::checkLevel);
    }
  }

  private void checkLevel() {
    isCheckScheduled = false;
    reportLevel();
    if (reportedLevel != StorageLevel.NORMAL) {
      onNearlyFull();
    }
  }

  private void reportLevel() {
    StorageMeter storage = host.memory.getStorage();
    reportedLevel = storage.getLevel();
    boolean isFull = reportedLevel.isAtLeast(StorageLevel.FULL);
    if (isFull) {
      for (int shard : host.getStores().keySet()) {
        host.links.sendToReplicas(
            new Envelope(shard, shard, new StorageReport(reportedLevel)), Urgency.IMMEDIATE);
      }
    }
    long nowNs = host.environment.scheduler().getNowNs();
    if (reportedLevel != StorageLevel.NORMAL
        && (!warnedLevel.isAtLeast(reportedLevel) || nowNs - warnedNs >= WARNING_INTERVAL_NS)) {
      warnedLevel = reportedLevel;
      warnedNs = nowNs;
      LOG.warn(
          "Storage is {}: this node's replicas use {} of {} MiB, beyond which events that add data are refused. Delete data, add nodes or give them more memory",
          isFull ? "full" : "nearly full",
          storage.getUsedBytes() >> 20,
          storage.getLimitBytes() >> 20);
    }
  }
}

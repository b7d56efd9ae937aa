package dev.tenure.core.commit;

import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.StorageMeter;

/** How full the nodes with the replicas of one shard are. Event loop only. */
public final class ShardStorage {
  /** A node that is full tells the replicas of its shards this often. */
  public static final long REPORT_INTERVAL_NS = 250_000_000;

  private static final long REPORT_LIFETIME_NS = 4 * REPORT_INTERVAL_NS;

  private final StorageMeter localMeter;
  private final Scheduler scheduler;
  private StorageLevel reportedLevel = StorageLevel.NORMAL;
  private long reportedNs;

  ShardStorage(StorageMeter localMeter, Scheduler scheduler) {
    this.localMeter = localMeter;
    this.scheduler = scheduler;
  }

  /** Returns the level of the fullest node. */
  public StorageLevel getLevel() {
    if (reportedLevel != StorageLevel.NORMAL
        && scheduler.getNowNs() - reportedNs > REPORT_LIFETIME_NS) {
      reportedLevel = StorageLevel.NORMAL;
    }
    StorageLevel localLevel = localMeter.getLevel();
    return localLevel.isAtLeast(reportedLevel) ? localLevel : reportedLevel;
  }

  /** Records that one of the nodes is at {@code level}. */
  public void recordLevel(StorageLevel level) {
    if (level.isAtLeast(getLevel())) {
      reportedLevel = level;
      reportedNs = scheduler.getNowNs();
    }
  }
}

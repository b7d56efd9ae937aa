package dev.tenure.core.commit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.StorageLevel;

/**
 * What one shard's leader has reserved of its {@link NodeMemory}, and how full the shard's replicas
 * are. The end of the term releases all, because it drops the callbacks that would. Event loop
 * only.
 */
public final class TermMemory {
  /** A node that is full tells the leaders of its shards this often. */
  public static final long REPORT_INTERVAL_NS = 250_000_000;

  /** A result up to this size costs about as much as the refusal that would replace it. */
  public static final int SMALL_RESULT_BYTES = 2 << 10;

  private static final long REPORT_LIFETIME_NS = 4 * REPORT_INTERVAL_NS;

  private final NodeMemory node;
  private final Scheduler scheduler;
  private long requestBytes;
  private long eventBytes;
  private long readBytes;
  private boolean isClosed;
  private StorageLevel reportedLevel = StorageLevel.NORMAL;
  private long reportedNs;

  TermMemory(NodeMemory node, Scheduler scheduler) {
    this.node = node;
    this.scheduler = scheduler;
  }

  public boolean hasRoomForRequest(long byteCount) {
    long usedBytes = node.requestUsage.getTotalBytes();
    return usedBytes == 0 || usedBytes + byteCount <= node.requestLimitBytes;
  }

  /** Reserves memory for requests, or releases it if {@code byteCount} is negative. */
  public void addRequestBytes(long byteCount) {
    if (!isClosed) {
      requestBytes += byteCount;
      node.requestUsage.addBytes(byteCount);
    }
  }

  /** Returns whether {@code byteCount} fits. One event alone may exceed the limit. */
  public boolean hasRoomForEvent(long byteCount) {
    long usedBytes = node.eventUsage.getTotalBytes();
    long neededBytes = usedBytes == 0 ? 0 : usedBytes + byteCount;
    return neededBytes + node.network.getClientBacklogBytes() <= node.eventLimitBytes;
  }

  /** Reserves memory for events, or releases it if {@code byteCount} is negative. */
  public void addEventBytes(long byteCount) {
    if (!isClosed) {
      eventBytes += byteCount;
      node.eventUsage.addBytes(byteCount);
    }
  }

  /**
   * Reserves memory for a read on snapshots, if it fits. Such reads have a limit of their own, so
   * that no writer is refused for them.
   */
  public boolean tryAddReadBytes(long byteCount) {
    if (isClosed || node.readUsage.getTotalBytes() + byteCount > getMaxReadBytes()) {
      return false;
    }
    readBytes += byteCount;
    node.readUsage.addBytes(byteCount);
    return true;
  }

  public void releaseReadBytes(long byteCount) {
    if (!isClosed) {
      readBytes -= byteCount;
      node.readUsage.addBytes(-byteCount);
    }
  }

  /** Returns the limit of all the node's reads on snapshots. It shrinks as the replicas grow. */
  public long getMaxReadBytes() {
    long freeStorageBytes = node.storage.getLimitBytes() - node.storage.getUsedBytes();
    return Math.clamp(
        node.eventLimitBytes + freeStorageBytes, node.eventLimitBytes, node.readLimitBytes);
  }

  /** Returns whether {@code client} has so many replies to read that it gets no large one more. */
  public boolean isBacklogFull(Address client) {
    return node.network.getBacklogBytes(client) >= node.backlogLimitBytes;
  }

  /** Returns the most that one event may write and return on a node of this size. */
  public long getMaxWriteBytes() {
    return node.maxWriteBytes;
  }

  long getStorageLimitBytes() {
    return node.storage.getLimitBytes();
  }

  /** Returns the node's storage limit divided equally among its replicas. */
  public long getStorageBytesPerReplica() {
    return node.storage.getLimitBytesPerReplica();
  }

  long getMaxPreparedBytes() {
    return node.maxPreparedBytes;
  }

  public long getMaxPinnedBytes() {
    return node.maxPinnedBytes;
  }

  /** Returns the level of the fullest node that has a replica of the shard. */
  public StorageLevel getStorageLevel() {
    if (reportedLevel != StorageLevel.NORMAL
        && scheduler.getNowNs() - reportedNs > REPORT_LIFETIME_NS) {
      reportedLevel = StorageLevel.NORMAL;
    }
    StorageLevel localLevel = node.storage.getLevel();
    return localLevel.isAtLeast(reportedLevel) ? localLevel : reportedLevel;
  }

  /** Records that a node with a replica of the shard is at {@code level}. */
  public void recordStorageLevel(StorageLevel level) {
    if (level.isAtLeast(getStorageLevel())) {
      reportedLevel = level;
      reportedNs = scheduler.getNowNs();
    }
  }

  void close() {
    addRequestBytes(-requestBytes);
    addEventBytes(-eventBytes);
    releaseReadBytes(readBytes);
    isClosed = true;
  }
}

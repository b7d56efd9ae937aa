package dev.tenure.core.commit;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.MemoryAccount;
import dev.tenure.core.store.StorageLevel;
import java.util.List;

/**
 * What one shard's leader has reserved of its {@link NodeMemory}, and how full the shard's replicas
 * are. The end of the term releases all, because it drops the callbacks that would. Event loop
 * only.
 */
public final class TermMemory {
  /** A result up to this size costs about as much as the refusal that would replace it. */
  public static final int SMALL_RESULT_BYTES = 2 << 10;

  /** The size of a shard's grants includes up to half as much of ended ones. */
  private static final long MIN_EXCESS_GRANT_BYTES = 512 << 10;

  private final NodeMemory node;
  private final ShardStorage storage;
  private final MemoryAccount requests;
  private final MemoryAccount smallEvents;
  private final MemoryAccount grants;
  private final MemoryAccount watches;
  private final MemoryAccount images;
  private final MemoryAccount batches;
  private final MemoryAccount polls;
  private final MemoryAccount events;
  private long readBytes;
  private boolean isClosed;

  TermMemory(NodeMemory node, int shard) {
    this.node = node;
    this.storage = node.getShardStorage(shard);
    this.requests =
        new MemoryAccount(node.requestUsage, node.requestLimitBytes, node.isOvercommitted);
    this.events = new MemoryAccount(node.eventUsage, node.eventLimitBytes, node.isOvercommitted);
    this.smallEvents =
        new MemoryAccount(node.smallEventUsage, node.smallEventLimitBytes, node.isOvercommitted);
    this.grants =
        new MemoryAccount(node.preparedUsage, 2 * node.maxPreparedBytes, node.isOvercommitted);
    this.watches = new MemoryAccount(node.watchUsage, node.watchLimitBytes, node.isOvercommitted);
    this.images = new MemoryAccount(node.imageUsage, node.imageLimitBytes, node.isOvercommitted);
    this.batches =
        new MemoryAccount(node.batchUsage, node.subscriberLimitBytes, node.isOvercommitted);
    this.polls = new MemoryAccount(node.pollUsage, node.subscriberLimitBytes);
  }

  public boolean hasRoomForRequest(long byteCount) {
    return requests.hasRoomFor(byteCount);
  }

  /** Reserves memory for requests, or releases it if {@code byteCount} is negative. */
  public void addRequestBytes(long byteCount) {
    requests.addBytes(byteCount);
  }

  /** Returns the account of all running events, apart from the plans and results of large ones. */
  public MemoryAccount getSmallEventAccount() {
    return smallEvents;
  }

  /** Returns the account of the batches of messages that wait for their lease to commit. */
  MemoryAccount getBatchAccount() {
    return batches;
  }

  MemoryAccount getPollAccount() {
    return polls;
  }

  /** Returns whether a large reply of {@code byteCount} may be sent to {@code client}. */
  public boolean hasRoomForReply(Address client, long byteCount) {
    return hasRoomForEvent(byteCount)
        && node.network.getBacklogBytes(client) < node.backlogLimitBytes;
  }

  public MemoryAccount getWatchAccount() {
    return watches;
  }

  /** Returns the account of the before-images of the shard's snapshots, and their read sets. */
  public MemoryAccount getImageAccount() {
    return images;
  }

  public void setCacheBytes(long byteCount) {
    node.setCacheBytes(byteCount);
  }

  /** Records the size of the writes that other shards have prepared on this one. */
  public void setGrantBytes(long byteCount) {
    grants.addBytes(byteCount - grants.getReservedBytes());
  }

  /** Returns whether the grants of this loop exceed their share, and this shard's its part. */
  boolean hasExcessGrants() {
    return grants.getReservedBytes() > MIN_EXCESS_GRANT_BYTES
        && grants.isUsageAbove(100)
        && grants.getReservedBytes() > getStorageBytesPerReplica() / 3;
  }

  /** Returns whether so much waits to be sent to other nodes that a large answer must not join. */
  boolean isNodeBacklogFull() {
    return node.network.getNodeBacklogBytes() >= node.fetchBacklogLimitBytes;
  }

  /** Returns whether {@code byteCount} fits. One event alone may exceed the limit. */
  public boolean hasRoomForEvent(long byteCount) {
    long usedBytes = node.eventUsage.getTotalBytes();
    long neededBytes = usedBytes == 0 ? 0 : usedBytes + byteCount;
    return events.isWithinLimit(neededBytes + node.network.getClientBacklogBytes());
  }

  /** Reserves memory for events, or releases it if {@code byteCount} is negative. */
  public void addEventBytes(long byteCount) {
    events.addBytes(byteCount);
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
    return storage.getLevel();
  }

  public ShardStorage getShardStorage() {
    return storage;
  }

  void close() {
    List.of(requests, events, smallEvents, grants, watches, images, batches, polls)
        .forEach(MemoryAccount::close);
    releaseReadBytes(readBytes);
    isClosed = true;
  }
}

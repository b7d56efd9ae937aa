package dev.tenure.core.commit;

import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.ProcessTally;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.store.StorageMeter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The shares of a node's heap that clients can fill, which docs/limits.md lists. Each leader draws
 * on them through its {@link TermMemory}. Each loop has an instance, and all count against the same
 * limits.
 */
public final class NodeMemory {
  /** The application, the connections and the log's buffers need this much per loop. */
  private static final long FIXED_BYTES = 32 << 20;

  private static final long MAX_BACKLOG_BYTES_PER_CLIENT = 16 << 20;

  final StorageMeter storage;
  final Network network;

  /** For the payloads of requests that are queued or running. */
  final long requestLimitBytes;

  /** For the plans and results of large events, and for replies that clients have yet to read. */
  final long eventLimitBytes;

  /** A write is copied into a batch, an entry, the log, the store and a message per follower. */
  final long maxWriteBytes;

  /** For the cached units of other shards that this loop's running events have pinned. */
  final long maxPinnedBytes;

  /** For the writes that other shards have prepared on one shard. More loops have more shards. */
  final long maxPreparedBytes;

  /** For what reads on snapshots have fetched. */
  final long readLimitBytes;

  /** For this loop's events that are too small for {@link #eventLimitBytes}. */
  final long smallEventLimitBytes;

  /** For this loop's watches. */
  final long watchLimitBytes;

  /** For this loop's unsent batches of messages, and as much for its waiting polls. */
  final long subscriberLimitBytes;

  /** For the before-images of the snapshots of all shards. */
  final long imageLimitBytes;

  /** With this many bytes unsent to other nodes, this loop sends no large answer to a fetch. */
  final long fetchBacklogLimitBytes;

  final long backlogLimitBytes;
  final ProcessTally requestUsage;
  final ProcessTally eventUsage;
  final ProcessTally readUsage;
  final ProcessTally imageUsage;

  // The usage of the shares that each loop has for itself.
  final ProcessTally smallEventUsage;
  final ProcessTally preparedUsage;
  final ProcessTally watchUsage;
  final ProcessTally batchUsage;
  final ProcessTally pollUsage;

  final BooleanSupplier isOvercommitted;

  private final ProcessTally cacheUsage;
  private final Scheduler scheduler;
  private final Map<Integer, ShardStorage> storageByShard = new HashMap<>();

  /**
   * Returns the bytes of replies that one client may leave unread: half of the limit for events.
   */
  public static long computeBacklogLimit(long heapBytes) {
    return Math.min(heapBytes / 16, MAX_BACKLOG_BYTES_PER_CLIENT);
  }

  /** Divides {@code heapBytes}. {@code onNearlyFull} is that of the {@link StorageMeter}. */
  public NodeMemory(Environment environment, long heapBytes, Runnable onNearlyFull) {
    ProcessResources process = environment.process();
    long fixedBytes = Math.min(FIXED_BYTES * process.getLoopCount(), heapBytes / 2);
    this.requestUsage = process.createTally(ProcessResources.MemoryUse.REQUESTS);
    this.eventUsage = process.createTally(ProcessResources.MemoryUse.EVENTS);
    this.readUsage = process.createTally(ProcessResources.MemoryUse.READS);
    this.imageUsage = process.createTally(ProcessResources.MemoryUse.BEFORE_IMAGES);
    this.smallEventUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.preparedUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.watchUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.batchUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.pollUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.cacheUsage = process.createTally(ProcessResources.MemoryUse.LOOPS);
    this.isOvercommitted = process::isOvercommitted;
    // The collector needs the rest.
    process.setBudgetBytes(heapBytes - heapBytes / 8 - fixedBytes);
    this.storage = new StorageMeter(process, (heapBytes - fixedBytes) / 2, onNearlyFull);
    this.network = environment.network();
    this.requestLimitBytes = heapBytes / 12;
    this.eventLimitBytes = heapBytes / 8;
    this.readLimitBytes = heapBytes / 3;
    this.maxWriteBytes = heapBytes / 20;
    this.maxPreparedBytes = maxWriteBytes / 2 / process.getLoopCount();
    this.maxPinnedBytes = heapBytes / 4 / process.getLoopCount();
    this.smallEventLimitBytes = heapBytes / 8 / process.getLoopCount();
    this.watchLimitBytes = heapBytes / 10 / process.getLoopCount();
    this.subscriberLimitBytes = heapBytes / 32 / process.getLoopCount();
    this.scheduler = environment.scheduler();
    this.imageLimitBytes = heapBytes / 16;
    this.fetchBacklogLimitBytes = heapBytes / 32 / process.getLoopCount();
    this.backlogLimitBytes = computeBacklogLimit(heapBytes);
    environment.counters().registerGauge("store.used_bytes", storage::getUsedBytes);
    environment.counters().registerGauge("store.limit_bytes", storage::getLimitBytes);
    environment.counters().registerGauge("admission.request_bytes", requestUsage::getLocalBytes);
    environment.counters().registerGauge("event.reserved_bytes", eventUsage::getLocalBytes);
    environment
        .counters()
        .registerGauge("event.small_reserved_bytes", smallEventUsage::getLocalBytes);
  }

  /** Records the size of this loop's cache, which limits itself. */
  void setCacheBytes(long byteCount) {
    cacheUsage.addBytes(byteCount - cacheUsage.getLocalBytes());
  }

  public ShardStorage getShardStorage(int shard) {
    return storageByShard.computeIfAbsent(shard, _ -> new ShardStorage(storage, scheduler));
  }

  public StorageMeter getStorage() {
    return storage;
  }
}

package dev.tenure.core.store;

import dev.tenure.core.environment.ProcessResources;
import dev.tenure.core.environment.ProcessTally;

/** Sums the heap that the {@link UnitStore}s of all loops of one node occupy. Event loop only. */
public final class StorageMeter {
  /** A full node still has this part of its limit for the commands that may free space. */
  public static final int RESERVE_DIVISOR = 8;

  private final ProcessResources process;
  private final long limitBytes;
  private final long warningBytes;
  private final Runnable onNearlyFull;
  private final ProcessTally usage;
  private final ProcessTally outcomeUsage;

  /** {@code onNearlyFull} runs within each write that leaves the level above normal. */
  public StorageMeter(ProcessResources process, long limitBytes, Runnable onNearlyFull) {
    this.process = process;
    this.usage = process.createTally(ProcessResources.MemoryUse.REPLICAS);
    this.outcomeUsage = process.createTally(ProcessResources.MemoryUse.OUTCOMES);
    this.limitBytes = limitBytes;
    this.warningBytes = limitBytes / 5 * 4;
    this.onNearlyFull = onNearlyFull;
  }

  /** Creates the meter of a store that belongs to no node. */
  public static StorageMeter createUnlimited() {
    return new StorageMeter(new ProcessResources(1), Long.MAX_VALUE, () -> {});
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the limit divided equally among the node's replicas. */
  public long getLimitBytesPerReplica() {
    return limitBytes / Math.max(1, process.getReplicaCount());
  }

  public long getUsedBytes() {
    return usage.getTotalBytes();
  }

  public StorageLevel getLevel() {
    long usedBytes = getUsedBytes();
    long outcomeBytes = outcomeUsage.getTotalBytes();
    long excessBytes = usedBytes - limitBytes;
    if (excessBytes < 0) {
      return usedBytes < warningBytes ? StorageLevel.NORMAL : StorageLevel.NEARLY_FULL;
    } else if (excessBytes < limitBytes / 8) {
      return StorageLevel.FULL;
    } else if (outcomeBytes < limitBytes / 8) {
      return StorageLevel.OVERFULL;
    }
    return Math.min(excessBytes, outcomeBytes) < limitBytes / 4
        ? StorageLevel.OUTCOMES_FULL
        : StorageLevel.EXHAUSTED;
  }

  void addReplicas(int count) {
    process.addReplicas(count);
  }

  void addBytes(long addedBytes, long addedOutcomeBytes) {
    usage.addBytes(addedBytes);
    outcomeUsage.addBytes(addedOutcomeBytes);
    if (getUsedBytes() >= warningBytes) {
      onNearlyFull.run();
    }
  }
}

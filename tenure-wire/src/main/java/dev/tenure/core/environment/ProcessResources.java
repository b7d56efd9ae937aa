package dev.tenure.core.environment;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * What the event loops of one node process have in common: the counts of their memory, and the log
 * of their events. Thread-safe.
 */
public final class ProcessResources {
  /** While the process is overcommitted, the shares of work in progress shrink by this factor. */
  public static final int OVERCOMMITTED_DIVISOR = 4;

  /** A use of memory that is counted for the whole process. */
  public enum MemoryUse {
    REPLICAS,
    /** A part of {@link #REPLICAS}. */
    OUTCOMES,
    REQUESTS,
    EVENTS,
    READS,
    BEFORE_IMAGES,
    BACKUPS,
    RUNS,
    /** The uses that each loop limits for itself. */
    LOOPS
  }

  private final int loopCount;
  private final List<AtomicLong> totalsBytes =
      Stream.generate(AtomicLong::new).limit(MemoryUse.values().length).toList();
  private final AtomicInteger replicaCount = new AtomicInteger();
  private final EventLog eventLog;
  private volatile long budgetBytes = Long.MAX_VALUE;
  private volatile boolean isWarmingUp;

  /** Creates the resources of a process that logs nothing about its events. */
  public ProcessResources(int loopCount) {
    this(loopCount, EventLog.createDisabled());
  }

  public ProcessResources(int loopCount, EventLog eventLog) {
    this.loopCount = loopCount;
    this.eventLog = eventLog;
  }

  public EventLog getEventLog() {
    return eventLog;
  }

  public int getLoopCount() {
    return loopCount;
  }

  /** Returns whether the process has yet to compile the code of a leader. */
  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  public void setWarmingUp(boolean isNowWarmingUp) {
    isWarmingUp = isNowWarmingUp;
  }

  /** Returns the number of the replicas of shards on all loops. */
  public int getReplicaCount() {
    return replicaCount.get();
  }

  /** Counts {@code count} new replicas, or removed ones if it is negative. */
  public void addReplicas(int count) {
    replicaCount.addAndGet(count);
  }

  /** Sets how much of the heap is available to all uses together. */
  public void setBudgetBytes(long byteCount) {
    budgetBytes = byteCount;
  }

  /** Returns whether all uses together exceed the budget, since their shares add up to more. */
  public boolean isOvercommitted() {
    long usedBytes = -getTotalBytes(MemoryUse.OUTCOMES).get();
    for (int index = 0; index < totalsBytes.size(); index++) {
      usedBytes += totalsBytes.get(index).get();
    }
    return usedBytes > budgetBytes;
  }

  /** Returns the count of {@code use}, for the threads that are no loops. */
  public AtomicLong getTotalBytes(MemoryUse use) {
    return totalsBytes.get(use.ordinal());
  }

  /** Returns a new part of the count of {@code use}, for one loop. */
  public ProcessTally createTally(MemoryUse use) {
    return new ProcessTally(getTotalBytes(use), use == MemoryUse.LOOPS);
  }
}

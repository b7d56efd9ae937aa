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
  /** A use of memory that has one limit for the whole process. */
  public enum MemoryUse {
    REPLICAS,
    OUTCOMES,
    REQUESTS,
    EVENTS,
    READS,
    BEFORE_IMAGES,
    BACKUPS
  }

  private final int loopCount;
  private final List<AtomicLong> totalsBytes =
      Stream.generate(AtomicLong::new).limit(MemoryUse.values().length).toList();
  private final AtomicInteger replicaCount = new AtomicInteger();
  private final EventLog eventLog;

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

  /** Returns the number of the replicas of shards on all loops. */
  public int getReplicaCount() {
    return replicaCount.get();
  }

  /** Counts {@code count} new replicas, or removed ones if it is negative. */
  public void addReplicas(int count) {
    replicaCount.addAndGet(count);
  }

  /** Returns a new part of the count of {@code use}, for one loop. */
  public ProcessTally createTally(MemoryUse use) {
    return new ProcessTally(totalsBytes.get(use.ordinal()));
  }
}

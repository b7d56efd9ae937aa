package dev.tenure.core.environment;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The outcomes and latencies of one loop's events, by method. Event loop only. */
public final class MethodMetrics {
  /** Stands for the methods that the application lacks, and for those past {@link #MAX_METHODS}. */
  public static final String OTHER_METHOD = "other";

  static final int MAX_METHODS = 256;

  private static final int SLOT_COUNT = 2 * MAX_METHODS;

  /** The counts of one method name at one time. */
  public record Snapshot(
      long committedCount,
      long rejectedCount,
      long refusedCount,
      long undeclaredExceptionCount,
      LatencyHistogram.Snapshot latency) {
    public Snapshot addSnapshot(Snapshot other) {
      return new Snapshot(
          committedCount + other.committedCount,
          rejectedCount + other.rejectedCount,
          refusedCount + other.refusedCount,
          undeclaredExceptionCount + other.undeclaredExceptionCount,
          latency.addSnapshot(other.latency));
    }
  }

  /** The metrics of one method. */
  public record Entry(
      int methodId,
      String name,
      Counters.Counter committed,
      Counters.Counter rejected,
      Counters.Counter refused,
      Counters.Counter undeclaredExceptions,
      LatencyHistogram latency) {
    Entry(int methodId, String name) {
      this(
          methodId,
          name,
          new Counters.Counter(),
          new Counters.Counter(),
          new Counters.Counter(),
          new Counters.Counter(),
          new LatencyHistogram());
    }

    Snapshot takeSnapshot() {
      return new Snapshot(
          committed.getValue(),
          rejected.getValue(),
          refused.getValue(),
          undeclaredExceptions.getValue(),
          latency.takeSnapshot());
    }
  }

  /** Open addressing by method id, which is a hash, so that a look-up boxes no key. */
  private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];

  private final Entry otherEntry = new Entry(0, OTHER_METHOD);
  private int entryCount;

  /** Returns the entry of {@code methodId}. {@code nameFinder} returns null for an unknown id. */
  public Entry getEntry(int methodId, IntFunction<@Nullable String> nameFinder) {
    int slot = methodId & (SLOT_COUNT - 1);
    for (Entry entry = slots[slot]; entry != null; entry = slots[slot]) {
      if (entry.methodId == methodId) {
        return entry;
      }
      slot = (slot + 1) & (SLOT_COUNT - 1);
    }
    String name = entryCount < MAX_METHODS ? nameFinder.apply(methodId) : null;
    if (name == null) {
      return otherEntry;
    }
    Entry entry = new Entry(methodId, name);
    slots[slot] = entry;
    entryCount++;
    return entry;
  }

  /** Returns the counts by method name, which overloads share. */
  public Map<String, Snapshot> takeSnapshots() {
    Map<String, Snapshot> snapshots = new HashMap<>();
    snapshots.put(OTHER_METHOD, otherEntry.takeSnapshot());
    for (Entry entry : slots) {
      if (entry != null) {
        snapshots.merge(entry.name, entry.takeSnapshot(), Snapshot::addSnapshot);
      }
    }
    return snapshots;
  }
}

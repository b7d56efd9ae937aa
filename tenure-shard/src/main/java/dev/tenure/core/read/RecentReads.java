package dev.tenure.core.read;

import dev.tenure.core.commit.LeaderTerm;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the calls that have lately run behind a gate have read. Event loop only. */
final class RecentReads {
  private static final int MAX_ENTRY_COUNT = 64;
  private static final int MAX_PAYLOAD_BYTES = 16 << 10;
  private static final long LIFETIME_NS = 1_000_000_000;

  private record Entry(ReadSet readSet, long recordedNs) {}

  private final LeaderTerm leader;
  private final Map<CallKey, Entry> entries = new HashMap<>();
  private boolean isExpiryScheduled;

  RecentReads(LeaderTerm leader) {
    this.leader = leader;
  }

  @Nullable ReadSet findReadSet(CallKey key) {
    Entry entry = entries.isEmpty() ? null : entries.get(key);
    return entry == null ? null : entry.readSet();
  }

  /** Replaces the entry of {@code key}. A null {@code readSet} only removes it. */
  void recordReadSet(CallKey key, @Nullable ReadSet readSet) {
    entries.remove(key);
    // A huge read of several shards retains a request for each of its contexts.
    if (readSet != null
        && readSet.isLarge()
        && (readSet.mayTakeAccess() ? entries.size() < MAX_ENTRY_COUNT : entries.isEmpty())
        && key.payload().capacity() <= MAX_PAYLOAD_BYTES) {
      entries.put(key, new Entry(readSet, leader.getNowNs()));
      scheduleExpiry();
    }
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !entries.isEmpty()) {
      isExpiryScheduled = true;
      leader.scheduleTask(
          LIFETIME_NS,
          () -> {
            isExpiryScheduled = false;
            long nowNs = leader.getNowNs();
            entries.values().removeIf(entry -> nowNs - entry.recordedNs() >= LIFETIME_NS);
            scheduleExpiry();
          });
    }
  }
}

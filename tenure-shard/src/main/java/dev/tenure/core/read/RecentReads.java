package dev.tenure.core.read;

import dev.tenure.core.commit.LeaderTerm;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What the calls that have lately run behind a gate have read. Event loop only. */
final class RecentReads {
  private static final int MAX_ENTRY_COUNT = 256;

  /** The entries may use this fraction of the heap. */
  private static final int HEAP_DIVISOR = 64;

  private static final int MAX_PAYLOAD_BYTES = 16 << 10;
  private static final long LIFETIME_NS = 10_000_000_000L;

  private record Entry(ReadSet readSet, long recordedNs) {}

  private final LeaderTerm leader;

  /** From the oldest to the newest. */
  private final SequencedMap<CallKey, Entry> entries = new LinkedHashMap<>();

  private long totalBytes;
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
    removeEntry(key);
    if (readSet != null && readSet.isLarge() && key.payload().capacity() <= MAX_PAYLOAD_BYTES) {
      entries.put(key, new Entry(readSet, leader.getNowNs()));
      addBytes(readSet.countBytes());
      evictEntries();
    }
  }

  private void removeEntry(CallKey key) {
    Entry removed = entries.remove(key);
    addBytes(removed == null ? 0 : -removed.readSet().countBytes());
  }

  private void addBytes(long byteCount) {
    totalBytes += byteCount;
    leader.getMemory().getImageAccount().addBytes(byteCount);
  }

  private void evictEntries() {
    while (!entries.isEmpty()
        && (entries.size() > MAX_ENTRY_COUNT
            || totalBytes > leader.getOptions().heapBytes() / HEAP_DIVISOR
            || leader.getMemory().getImageAccount().isUsageAbove(50)
            || leader.getNowNs() - entries.firstEntry().getValue().recordedNs() >= LIFETIME_NS)) {
      removeEntry(entries.firstEntry().getKey());
    }
    if (!isExpiryScheduled && !entries.isEmpty()) {
      isExpiryScheduled = true;
      leader.scheduleTask(
          entries.firstEntry().getValue().recordedNs() + LIFETIME_NS - leader.getNowNs(),
          () -> {
            isExpiryScheduled = false;
            evictEntries();
          });
    }
  }
}

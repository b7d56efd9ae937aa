package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One replica's Raft log: its cached entries, their memberships, and how far they are durable and
 * committed. Entries are written to the shared log and are read back only at startup and for a
 * {@link ReplicaRepair}.
 *
 * <p>Invariant: {@code baseIndex <= commitIndex <= lastIndex}. The durable index may trail the
 * commit index, because other replicas can form the majority.
 */
final class ReplicaLog {
  /** The log is durable up to {@code lastIndex} once frame {@code sequence} is. */
  private static final class PendingSync {
    final long sequence;
    long lastIndex;

    PendingSync(long sequence) {
      this.sequence = sequence;
    }
  }

  private final int group;
  private final HostServices host;
  private final Runnable onDurable;
  private final Runnable onMembershipChanged;
  private final EntryCache entries;
  private final TreeMap<Long, Membership> membershipsByIndex = new TreeMap<>();
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>(2);
  private final Runnable onSyncCompletion = this::completeSync;
  private long durableIndex;
  private long commitIndex;

  ReplicaLog(int group, HostServices host, Runnable onDurable, Runnable onMembershipChanged) {
    this.group = group;
    this.host = host;
    this.entries = new EntryCache(host.entryBuffers());
    this.onDurable = onDurable;
    this.onMembershipChanged = onMembershipChanged;
  }

  /** Returns the cached entries, for reading only. */
  EntryCache getEntries() {
    return entries;
  }

  long getLastIndex() {
    return entries.getLastIndex();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the membership in effect, which may be uncommitted. */
  Membership getMembership() {
    return membershipsByIndex.lastEntry().getValue();
  }

  Membership getMembershipAt(long index) {
    return Objects.requireNonNull(membershipsByIndex.floorEntry(index)).getValue();
  }

  /** Returns the index of the last membership at or before {@code index}. */
  long getMembershipIndexAt(long index) {
    return Objects.requireNonNull(membershipsByIndex.floorKey(index));
  }

  /** Returns the members of every membership from the last committed one on. */
  List<Address> getRecentMembers() {
    return membershipsByIndex.tailMap(getMembershipIndexAt(commitIndex)).values().stream()
        .flatMap(membership -> membership.getMembers().stream())
        .distinct()
        .toList();
  }

  /**
   * Stores a copy of {@code entry} at {@code index}, unless it is there, replacing any conflicting
   * suffix.
   */
  void putEntry(long index, Entry entry) {
    if (cacheEntry(index, entry)) {
      writeEntry(index);
      trackDurability();
    }
  }

  /**
   * Replays a record at startup. One that does not connect to the log follows a gap and is skipped.
   */
  void replayRecord(LogRecord.Append record) {
    long index = record.previous().index() + 1;
    if (canAppend(record)) {
      cacheEntry(index, record.entry());
      commitIndex = Math.max(commitIndex, Math.min(index, record.commitIndex()));
      trackDurability();
    }
  }

  /** Returns whether {@code record} connects to this log and replaces no committed entry. */
  boolean canAppend(LogRecord.Append record) {
    return record.previous().index() >= commitIndex && entries.containsPosition(record.previous());
  }

  void advanceCommitIndex(long index) {
    if (index <= commitIndex) {
      return;
    }
    long previousIndex = commitIndex;
    commitIndex = index;
    if (membershipsByIndex.lastKey() > previousIndex) {
      if (!getMembershipAt(previousIndex).equals(getMembershipAt(index))) {
        // Records the commit index, so that recovery does not wait for a member that has left.
        writeEntry(getMembershipIndexAt(index));
      }
      onMembershipChanged.run();
    }
  }

  /** Frees the memory of the entries up to {@code index}, which must have been applied. */
  void evictThrough(long index) {
    entries.evictThrough(index);
    if (membershipsByIndex.size() > 1) {
      membershipsByIndex.headMap(getMembershipIndexAt(entries.getBaseIndex())).clear();
    }
  }

  /**
   * Returns a checkpoint at {@code index} that lacks only its snapshot. The entries after it are
   * written again, so that one that stays uncommitted retains no old segment.
   */
  Checkpoint beginCheckpoint(long index) {
    for (long later = index + 1; later <= getLastIndex(); later++) {
      writeEntry(later);
    }
    return new Checkpoint(
        entries.getPosition(index),
        getMembershipAt(index),
        null,
        host.sharedLog().getOpenSequence());
  }

  /** Discards all entries and continues after {@code checkpoint}. */
  void resetTo(Checkpoint checkpoint) {
    entries.resetTo(checkpoint.position());
    commitIndex = checkpoint.position().index();
    membershipsByIndex.clear();
    membershipsByIndex.put(commitIndex, checkpoint.membership());
    limitDurableIndex(0);
    trackDurability();
    onMembershipChanged.run();
  }

  /** Returns false if the log has the entry already. */
  private boolean cacheEntry(long index, Entry entry) {
    if (index <= getLastIndex()) {
      if (entries.containsPosition(new LogPosition(entry.term(), index))) {
        return false;
      }
      if (index <= commitIndex) {
        throw new IllegalStateException(
            "group "
                + group
                + ": an entry of term "
                + entry.term()
                + " contradicts committed "
                + entries.getPosition(index));
      }
      truncateAfter(index - 1);
    }
    entries.appendEntry(entry);
    if (entry.isMembership()) {
      membershipsByIndex.put(index, entry.decodeMembership());
      onMembershipChanged.run();
    }
    return true;
  }

  private void truncateAfter(long index) {
    host.incrementCounter("replication.conflicts_truncated");
    entries.truncateAfter(index);
    membershipsByIndex.tailMap(index, false).clear();
    limitDurableIndex(index);
    onMembershipChanged.run();
  }

  private void limitDurableIndex(long index) {
    durableIndex = Math.min(durableIndex, index);
    for (PendingSync sync : pendingSyncs) {
      sync.lastIndex = Math.min(sync.lastIndex, index);
    }
  }

  private void writeEntry(long index) {
    host.sharedLog()
        .appendRecord(
            new LogRecord.Append(
                group, entries.getPosition(index - 1), commitIndex, entries.getEntry(index)));
  }

  private void trackDurability() {
    long sequence = host.sharedLog().getOpenSequence();
    if (pendingSyncs.isEmpty() || pendingSyncs.getLast().sequence != sequence) {
      pendingSyncs.add(new PendingSync(sequence));
      host.sharedLog().runWhenDurable(onSyncCompletion);
    }
    pendingSyncs.getLast().lastIndex = getLastIndex();
  }

  private void completeSync() {
    durableIndex = pendingSyncs.removeFirst().lastIndex;
    onDurable.run();
  }
}

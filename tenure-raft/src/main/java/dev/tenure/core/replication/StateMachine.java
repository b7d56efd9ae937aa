package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;

/** The replicated state of one Raft group. Every method is called on the event loop. */
public interface StateMachine {
  /**
   * Applies a committed entry, in log order. While this replica leads, these are exactly the
   * entries that it appended in this term. Raft's own entries are never passed. The buffer of
   * {@code entry} is reused once this method returns or calls the {@link Replica}.
   */
  void applyEntry(ByteReader entry);

  /**
   * Like {@link #applyEntry}, but may return false after a part of a large entry. The buffer then
   * stays valid, and the next call of either method continues that entry, unless {@link
   * #clearState} precedes it.
   */
  default boolean applyEntrySlice(ByteReader entry) {
    applyEntry(entry);
    return true;
  }

  /** This replica leads, has committed an entry of {@code term}, and has applied all before it. */
  void onLeadershipAcquired(Replica replica, long term);

  /**
   * This replica no longer leads: it was deposed, lost its majority or is handing over. Entries
   * that it appended may still commit, and then arrive at {@link #applyEntry} as on any follower.
   */
  void onLeadershipLost();

  /**
   * Starts a snapshot at the last applied entry. It may be fuzzy: a chunk may include the effects
   * of entries committed later, provided that replaying those entries gives the exact state.
   */
  SnapshotCursor openSnapshot();

  /** Discards all state, before a snapshot is restored or when the replica is removed. */
  void clearState();

  /** Adds one chunk of a snapshot. Chunks arrive in order, after {@link #clearState}. */
  void restoreChunk(byte[] chunk);
}

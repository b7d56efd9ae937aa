package dev.tenure.core.replication;

/** One node's member of a Raft group, as its {@link StateMachine} sees it. Event loop only. */
public interface Replica {
  /**
   * Appends a copy of the first {@code length} bytes of {@code buffer}, at least one. Allowed
   * exactly between {@link StateMachine#onLeadershipAcquired} and {@link
   * StateMachine#onLeadershipLost}. Never calls the state machine before it returns.
   */
  void appendEntry(byte[] buffer, int length);

  /**
   * Runs {@code callback} once every entry appended before this call has been applied, and a
   * majority has confirmed this leader's term after this call. It is dropped if leadership ends
   * first, and never runs before this method returns.
   */
  void confirmLeadership(Runnable callback);

  /** Returns whether new writes must be refused until this node has compacted its log. */
  default boolean isLogFull() {
    return false;
  }

  /**
   * Ends this term's leadership, which causes an election. Calls {@link
   * StateMachine#onLeadershipLost} before it returns, so it must run in a task of its own.
   */
  void resignLeadership();
}

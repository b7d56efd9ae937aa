package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All Raft replicas of one node, on one shared log. Event loop only.
 *
 * <p>Requests are idempotent and best effort: one that does not apply (the group is not hosted, or
 * not led, here) is ignored. Callers compare {@link #getStatus} with their goal and repeat.
 */
public interface ReplicationHost {
  /** Supplies state machines and observes the groups. */
  interface Listener extends GroupDirectory {
    /** Returns an empty state machine for a replica that is being recovered, created or joined. */
    StateMachine createStateMachine(int group);

    /**
     * The leader, term, role or members of {@code group} changed. Runs as a task of its own, so it
     * may call the host.
     */
    void onGroupChanged(int group);
  }

  /** Returns a host that does nothing until {@link #start}. */
  static ReplicationHost create(
      Environment environment, Disk disk, ReplicationOptions options, Listener listener) {
    return new RaftHost(environment, disk, options, listener);
  }

  /**
   * Recovers the groups on the disk, blocking until it has read them, and registers the handler of
   * the replication channel.
   *
   * @throws java.io.UncheckedIOException if the directory is unreadable or has an unknown format
   *     version
   */
  void start();

  /**
   * Hosts a founding member of {@code group}, unless the group is hosted already. Every founder
   * must pass the same {@code initialMembers}, of which the first is the preferred leader. The
   * group starts once all of them host it. It is safe on a founder whose disk was wiped: the
   * replica finds the others' state and catches up instead.
   */
  void createGroup(int group, List<Address> initialMembers);

  /**
   * Gives the local replica its first membership, if {@link #requireGeneration} or a peer has
   * emptied it for {@code generation}. Every founder of that generation must pass the same {@code
   * founders}, and the group then starts as after {@link #createGroup}.
   */
  void setFounders(int group, long generation, List<Address> founders);

  /**
   * Hosts an empty replica of an existing group, unless the group is hosted already: a future
   * member, or a member whose disk was wiped. {@code peers} are the probable members. Messages for
   * a group that is not hosted are dropped.
   */
  void joinGroup(int group, List<Address> peers);

  /** Deletes the local replica and its data. Call it only once the node is no longer a member. */
  void removeGroup(int group);

  /**
   * On the leader, moves the group to exactly {@code voters}, one member at a time: a new member is
   * a learner until it has caught up, and old members leave once all new ones vote. A leader that
   * must leave hands over first. The goal is forgotten when leadership ends.
   *
   * @param version orders the goals. A goal is ignored once the log records a higher version
   */
  void changeMembers(int group, List<Address> voters, long version);

  /** On the leader, hands over to {@code target} if that is a reachable, current voter. */
  void transferLeadership(int group, Address target);

  /**
   * Reports that somebody is looking for the leader of {@code group}. An idle group, which
   * otherwise needs 2 s to detect a dead leader, then detects one as fast as an active group does.
   */
  void suspectLeader(int group);

  /**
   * Returns whether the local replica of {@code group} has no leader, and neither an election nor a
   * disk operation in progress that could produce one.
   */
  boolean isWaitingForMajority(int group);

  /**
   * Makes the local replica the only voter and the leader of a group that has lost its majority for
   * good. Entries that this replica lacks are lost. The group enters a new {@linkplain Generations
   * generation}.
   *
   * @throws IllegalArgumentException if the log lacks entries that committed during its fuzzy
   *     snapshot
   */
  void forceSoleMembership(int group);

  /**
   * Empties the local replica of {@code group} if its generation is below {@code generation}.
   * {@code peers} are the probable members.
   */
  void requireGeneration(int group, long generation, List<Address> peers);

  /**
   * Lets the local replica vote without the answers of other members, on an operator's word that
   * its disk holds all that it ever acknowledged. Discards nothing. Returns false, and does
   * nothing, if the replica is absent, started empty or is damaged.
   */
  boolean declareIntact(int group);

  /** Returns the ids of the hosted groups in ascending order. */
  List<Integer> getGroups();

  /** Returns the state of the local replica, or null if {@code group} is not hosted. */
  @Nullable GroupStatus getStatus(int group);

  /** Returns the nodes that share a group with this node, and so exchange heartbeats with it. */
  List<PeerStatus> getPeers();

  /** Tells the peers that this node is about to exit, so that they hand it no leadership. */
  void announceStop();

  /**
   * Records the present end of the log durably, so that a later start detects its loss, and then
   * runs {@code callback}, even after a failure. Every tick does the same; call it before an exit.
   */
  void syncWitness(Runnable callback);

  /**
   * Returns why this node acknowledges nothing (a full, failed or stalled disk), or null if it
   * does.
   */
  @Nullable String getDiskFailure();

  /** Replaces the log segment {@code file}, which was deleted, from the state in memory. */
  void replaceLostSegment(String file);

  /** Returns a fault of the files that does not stop the log, or null if there is none. */
  @Nullable String getFileProblem();
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendRejection;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.core.replication.RaftMessage.Resignation;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.VoteReply;
import dev.tenure.core.replication.RaftMessage.VoteRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The local replica of one group: its parts, its role, and the dispatch of its messages.
 *
 * <p>A replica is a {@link Leader}, a {@link Follower} of a live leader, or leaderless, in which
 * case its {@link Election} runs. A role object lasts for one term at most. The transitions are:
 *
 * <ul>
 *   <li>leaderless to follower: a message from the leader of the current term;
 *   <li>leaderless to leader: the votes of a majority;
 *   <li>follower to leaderless: a later term, or the leader's silence or resignation;
 *   <li>leader to leaderless: a later term, the loss of its majority or its disk, or a handover.
 * </ul>
 */
final class RaftGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

  /** Puts a forced membership beyond any term that the lost majority plausibly reached. */
  private static final long FORCED_TERM_INCREMENT = 1_000;

  final int id;
  final HostServices host;
  final ReplicaStore store;
  final ReplicaLog log;
  final StateApplier applier;

  private final Runnable onChanged;
  private final Election election;
  private Recovery recovery;
  private @Nullable Leader leader;
  private @Nullable Follower follower;

  /**
   * Calls {@code onChanged}, which must not call back, when the role, term or membership changes.
   */
  RaftGroup(
      HostServices host, LogRecord.State state, StateMachine stateMachine, Runnable onChanged) {
    this.id = state.group();
    this.host = host;
    this.onChanged = onChanged;
    store = new ReplicaStore(host, state);
    log = new ReplicaLog(id, host, this::onLogDurable, onChanged);
    log.resetTo(state.checkpoint());
    applier = new StateApplier(stateMachine, log, host.disk());
    election = new Election(this);
    recovery = new Recovery(this);
  }

  Recovery getRecovery() {
    return recovery;
  }

  @Nullable Leader getLeaderRole() {
    return leader;
  }

  @Nullable Address getLeaderAddress() {
    if (leader != null) {
      return host.getLocalAddress();
    }
    return follower == null ? null : follower.getLeaderAddress();
  }

  boolean isWaitingForMajority() {
    return getLeaderAddress() == null && election.isWaitingForMajority();
  }

  GroupStatus getStatus() {
    long commitIndex = log.getCommitIndex();
    Membership membership = log.getMembershipAt(commitIndex);
    return new GroupStatus(
        id,
        store.getTerm(),
        getLeaderAddress(),
        leader != null && leader.isEstablished(),
        !store.isVerified(),
        membership.voters(),
        membership.learners(),
        log.getMembershipIndexAt(commitIndex),
        membership.version(),
        log.getMembership().version(),
        log.getEntries().getLastPosition().term(),
        log.getLastIndex(),
        commitIndex,
        leader == null ? Map.of() : leader.getLagByMember());
  }

  void sendMessage(Address destination, RaftMessage message) {
    host.environment()
        .network()
        .send(destination, Channel.REPLICATION, new Envelope(id, store.getTerm(), message));
  }

  void suspectLeader() {
    if (follower != null) {
      follower.suspectLeader();
    }
  }

  void onTick(boolean isSlowTick) {
    recovery.onTick();
    if (leader != null) {
      leader.onTick(isSlowTick);
    } else if (follower != null) {
      follower.onTick(isSlowTick);
    } else {
      election.onTick();
    }
  }

  void handleMessage(Address sender, long term, RaftMessage message) {
    switch (message) {
      // These three never change the receiver's term, so their sender deposes nobody.
      case RecoveryQuery query -> sendMessage(sender, recovery.answerQuery(sender, query));
      case RecoveryReply reply -> recovery.handleReply(sender, term, reply);
      case VoteRequest request when request.isPreVote() ->
          election.handlePreVoteRequest(sender, term, request);
      default -> {
        if (term > store.getTerm()) {
          enterTerm(term, null);
        }
        if (message instanceof VoteReply reply) {
          election.handleReply(sender, reply);
        } else if (term == store.getTerm()) {
          handleCurrentTermMessage(sender, message);
        } else if (message instanceof Append append) {
          sendMessage(sender, new AppendRejection(append.previous().index(), log.getCommitIndex()));
        }
      }
    }
  }

  /** Moves to the later {@code term}, leaderless. */
  void enterTerm(long term, @Nullable Address vote) {
    store.saveTermAndVote(term, vote);
    becomeLeaderless();
  }

  void becomeLeader() {
    LOG.debug("Group {} elected this node in term {}", id, store.getTerm());
    host.incrementCounter("replication.elections_won");
    election.onLeaderKnown();
    leader = new Leader(this);
    leader.appendMembership(log.getMembership());
  }

  void becomeLeaderless() {
    Leader formerLeader = leader;
    leader = null;
    if (follower != null) {
      follower.abortTransfer();
      follower = null;
    }
    election.postponeCampaign();
    onChanged.run();
    if (formerLeader != null) {
      formerLeader.endLeadership();
    }
  }

  /** Stops following a leader that is silent or has resigned, and campaigns at once. */
  void abandonLeader() {
    becomeLeaderless();
    election.startPreVote();
  }

  /** Replaces the log and the state by a snapshot from the leader. */
  void installSnapshot(LogPosition position, Membership membership, SnapshotFile snapshot) {
    host.incrementCounter("replication.snapshots_installed");
    resetLog(position, membership, snapshot);
    applier.restoreInBackground(snapshot, position.index(), this::discardState);
  }

  /** Continues as a replica with an empty disk, because the snapshot is unreadable. */
  void discardState(IOException cause) {
    LOG.warn(
        "Group {} discards its local state and will copy it from its leader: {}",
        id,
        cause.toString());
    host.incrementCounter("replication.snapshots_unreadable");
    becomeLeaderless();
    store.saveVerified(false);
    recovery = new Recovery(this);
    recovery.addContacts(log.getRecentMembers());
    resetLog(LogPosition.START, Membership.UNKNOWN, null);
    applier.clearState();
  }

  void forceSoleMembership() {
    Membership sole =
        new Membership(List.of(host.getLocalAddress()), List.of(), log.getMembership().version());
    if (store.isVerified() && log.getMembership().voters().equals(sole.voters())) {
      return;
    }
    LOG.warn(
        "Group {} is forced to continue from this replica alone, at index {}",
        id,
        log.getLastIndex());
    host.incrementCounter("replication.memberships_forced");
    enterTerm(store.getTerm() + FORCED_TERM_INCREMENT, host.getLocalAddress());
    log.putEntry(log.getLastIndex() + 1, Entry.ofMembership(store.getTerm(), sole));
    store.saveVerified(true);
    election.startPreVote();
  }

  /** Deletes the replica. The host passes it no further message or tick. */
  void deleteReplica() {
    becomeLeaderless();
    resetLog(LogPosition.START, Membership.UNKNOWN, null);
    applier.clearState();
    host.sharedLog().appendRecord(new LogRecord.Removal(id));
  }

  private void handleCurrentTermMessage(Address sender, RaftMessage message) {
    switch (message) {
      case Append append -> followLeader(sender).handleAppend(append);
      case SnapshotChunk chunk -> followLeader(sender).handleSnapshotChunk(chunk);
      case VoteRequest request -> election.handleVoteRequest(sender, request);
      case Resignation resignation when resignation.isSuccessor() -> election.startElection();
      case Resignation _ -> abandonLeader();
      default -> {
        if (leader != null) {
          leader.handleReply(sender, message);
        }
      }
    }
  }

  private Follower followLeader(Address sender) {
    Address knownLeader = getLeaderAddress();
    if (knownLeader != null && !knownLeader.equals(sender)) {
      throw new IllegalStateException(
          "group "
              + id
              + " has two leaders in term "
              + store.getTerm()
              + ": "
              + knownLeader
              + " and "
              + sender);
    }
    if (follower == null) {
      election.onLeaderKnown();
      recovery.addContacts(List.of(sender));
      onChanged.run();
      follower = new Follower(this, sender);
    }
    return follower;
  }

  private void resetLog(
      LogPosition position, Membership membership, @Nullable SnapshotFile snapshot) {
    Checkpoint checkpoint =
        new Checkpoint(position, membership, snapshot, host.sharedLog().getOpenSequence());
    store.saveCheckpoint(checkpoint);
    log.resetTo(checkpoint);
  }

  private void onLogDurable() {
    if (leader != null) {
      leader.advanceCommitIndex();
    } else if (follower != null) {
      follower.reportProgress();
    }
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.map.Generations;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendRejection;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.core.replication.RaftMessage.RepairEntries;
import dev.tenure.core.replication.RaftMessage.Resignation;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.SnapshotProbe;
import dev.tenure.core.replication.RaftMessage.StaleEpoch;
import dev.tenure.core.replication.RaftMessage.VotePending;
import dev.tenure.core.replication.RaftMessage.VoteReply;
import dev.tenure.core.replication.RaftMessage.VoteRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  final int id;
  final HostServices host;
  final ReplicaStore store;
  final ReplicaLog log;
  final StateApplier applier;
  final ReplicaRepair repair;
  final ReplicaMonitor monitor;

  private final Runnable onChanged;
  private final Election election;
  private Recovery recovery;
  private @Nullable Leader leader;
  private @Nullable Follower follower;

  /**
   * True until a forced generation is durable. If a message revealed it earlier, the receivers
   * would discard their logs, and make this replica discard its own after a power loss.
   */
  private boolean isGenerationUnsynced;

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
    applier = new StateApplier(stateMachine, log, host.disk(), host.environment().scheduler());
    repair = new ReplicaRepair(this);
    monitor = new ReplicaMonitor(this);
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

  /** Returns whether this founder must not campaign yet. Any entry proves an earlier election. */
  boolean isAwaitingConfirmation() {
    return log.getLastIndex() == 0
        && !host.directory().permitsFirstElection(id, Generations.getGeneration(store.getTerm()));
  }

  /** Returns whether the log has every entry whose effects its fuzzy snapshot may include. */
  private boolean isExact() {
    return repair.isSnapshotUnloaded()
        || log.getEntries().getLastPosition().isAtLeast(store.getCheckpoint().exactPosition());
  }

  GroupStatus getStatus() {
    long commitIndex = log.getCommitIndex();
    Membership membership = log.getMembershipAt(commitIndex);
    LogPosition lastPosition = isExact() ? log.getEntries().getLastPosition() : LogPosition.START;
    return new GroupStatus(
        id,
        store.getTerm(),
        getLeaderAddress(),
        leader != null && leader.isEstablished(),
        !store.isVerified(),
        store.isDurablyVerified(),
        !applier.isRestoring() && (follower == null ? leader != null : follower.isCaughtUp()),
        membership.voters(),
        membership.learners(),
        log.getMembershipIndexAt(commitIndex),
        membership.version(),
        log.getMembership().version(),
        lastPosition.term(),
        lastPosition.index(),
        commitIndex,
        applier.getAppliedIndex(),
        leader == null ? Map.of() : leader.getLagByMember(),
        monitor.describeProblem());
  }

  void sendMessage(Address destination, RaftMessage message) {
    if (isGenerationUnsynced) {
      return;
    }
    host.environment()
        .network()
        .send(
            destination,
            Channel.REPLICATION,
            new Envelope(id, store.getTerm(), store.epochs.getLocalEpoch(), message));
  }

  void suspectLeader() {
    if (follower != null) {
      follower.suspectLeader();
    }
  }

  void onTick(boolean isSlowTick) {
    recovery.onTick();
    repair.onTick();
    monitor.onTick();
    if (leader != null) {
      leader.onTick(isSlowTick);
    } else if (follower != null) {
      follower.onTick(isSlowTick);
    } else {
      election.onTick();
    }
  }

  void handleMessage(Address sender, Envelope envelope) {
    long term = envelope.term();
    RaftMessage message = envelope.body();
    if (term > store.getTerm() && !mustKeepStoredState(message)) {
      requireGeneration(Generations.getGeneration(term), List.of(sender));
    }
    if (!checkEpochs(sender, envelope)) {
      return;
    }
    switch (message) {
      // The sender's term alone deposes no leader in these.
      case StaleEpoch stale -> mergeEpochs(stale.epochs());
      case RecoveryQuery query -> recovery.answerQuery(sender, query);
      case RepairEntries entries -> repair.handleEntries(entries);
      case RecoveryReply reply -> {
        mergeEpochs(reply.epochs());
        recovery.handleReply(sender, term, reply);
      }
      case RaftMessage _ when mustKeepStoredState(message) -> {}
      case VoteRequest request when request.isPreVote() ->
          election.handlePreVoteRequest(sender, term, request);
      default -> {
        if (term > store.getTerm()) {
          enterTerm(term, null);
        }
        if (message instanceof VoteReply reply) {
          mergeEpochs(reply.epochs());
          election.handleReply(sender, reply);
        } else if (term == store.getTerm()) {
          handleCurrentTermMessage(sender, message);
        } else if (message instanceof Append append) {
          sendMessage(sender, new AppendRejection(append.previous().index(), log.getCommitIndex()));
        }
      }
    }
  }

  /** Adopts the higher ones of {@code epochs}. A higher local epoch shows that this disk is old. */
  void mergeEpochs(Epochs epochs) {
    epochs
        .epochsByMember()
        .forEach((member, epoch) -> {
          if (!member.equals(host.getLocalAddress())) {
            raiseEpoch(member, epoch);
          } else if (epoch > store.epochs.getLocalEpoch()) {
            if (recovery.isTermKnown()) {
              LOG.warn(
                  "Group {} has used another disk at this address; this one counts again once it has caught up",
                  id);
              host.incrementCounter("replication.stale_epochs");
              restartRecovery();
            }
            store.epochs.setLocalEpoch(epoch);
          }
        });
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
    store.repeatState();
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
  void installSnapshot(SnapshotChunk lastChunk, SnapshotFile snapshot) {
    host.incrementCounter("replication.snapshots_installed");
    resetLog(
        new Checkpoint(
            lastChunk.position(),
            lastChunk.membership(),
            snapshot,
            lastChunk.exactPosition(),
            host.sharedLog().getOpenSequence()));
    applier.restoreInBackground(snapshot, lastChunk.position().index(), repair::unloadSnapshot);
  }

  /** Continues as an empty replica that asks {@code contacts}, if its generation is lower. */
  void requireGeneration(long generation, List<Address> contacts) {
    if (generation <= Generations.getGeneration(store.getTerm())) {
      return;
    }
    if (log.getLastIndex() > 0) {
      LOG.warn("Group {} was recovered without this replica, which is therefore rebuilt", id);
      host.incrementCounter("replication.superseded_replicas");
    }
    enterTerm(Generations.getFirstTerm(generation), null);
    restartRecovery();
    store.saveEmptied();
    clearLog();
    repair.recordLoss(LogPosition.START, Map.of());
    applier.clearState();
    recovery.addContacts(contacts);
  }

  /** See {@link ReplicationHost#setFounders}. */
  void setFounders(long generation, List<Address> founders) {
    if (generation == Generations.getGeneration(store.getTerm())
        && log.getLastIndex() == 0
        && log.getMembership().voters().isEmpty()
        && !repair.isDamaged()) {
      Membership membership = new Membership(founders, List.of(), 0);
      resetLog(
          new Checkpoint(LogPosition.START, membership, null, host.sharedLog().getOpenSequence()));
    }
  }

  /** The summary tells a later start that a gap before it hides no entry of this replica. */
  void markVerified() {
    store.saveVerified();
    host.sharedLog()
        .appendRecord(
            new LogRecord.Summary(new TreeMap<>(Map.of(id, log.getEntries().getLastPosition()))));
  }

  /** Stops counting toward majorities, because the replica is about to lose its state. */
  void restartRecovery() {
    becomeLeaderless();
    store.assumeUnverified(0);
    recovery.discardQueries();
    recovery = new Recovery(this);
    recovery.addContacts(log.getRecentMembers());
  }

  void forceSoleMembership() {
    if (!isExact()) {
      throw new IllegalArgumentException(
          "the replica of group %d on %s holds parts of events: its snapshot needs the log up to index %d, which ends at %d"
              .formatted(
                  id,
                  host.getLocalAddress(),
                  store.getCheckpoint().exactPosition().index(),
                  log.getLastIndex()));
    }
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
    long generation =
        Generations.chooseNextGeneration(
            store.getTerm(), host.environment().scheduler().getWallClockMs());
    isGenerationUnsynced = true;
    enterTerm(Generations.getFirstTerm(generation), host.getLocalAddress());
    abandonUnloadedSnapshot();
    log.putEntry(log.getLastIndex() + 1, Entry.ofMembership(store.getTerm(), sole));
    // No member of an earlier generation knows so high an epoch.
    store.epochs.setLocalEpoch(Math.max(store.epochs.getLocalEpoch() + 1, store.getTerm()));
    markVerified();
    host.sharedLog().runWhenDurable(() -> isGenerationUnsynced = false);
    election.startPreVote();
  }

  /** Deletes the replica. The host passes it no further message or tick. */
  void deleteReplica() {
    recovery.discardQueries();
    becomeLeaderless();
    clearLog();
    applier.clearState();
    host.sharedLog().appendRecord(new LogRecord.Removal(id));
  }

  /**
   * Returns whether this replica must store nothing for {@code message}, since that would supersede
   * records that may be unreadable only for now. A floor or a peer's fence shows that other
   * replicas have all that they hold, and a proposed group has no entries. Until then this replica
   * counts toward no majority anyway.
   */
  private boolean mustKeepStoredState(RaftMessage message) {
    return !recovery.isTermKnown()
        && repair.isDamaged()
        && !(message instanceof RecoveryQuery query && query.fenceTerm() > 0)
        && host.directory().permitsFirstElection(id, /* generation= */ Long.MAX_VALUE);
  }

  /** Returns whether to handle {@code envelope}. Recovery relies on no sender's freshness. */
  private boolean checkEpochs(Address sender, Envelope envelope) {
    if (sender.equals(host.getLocalAddress())) {
      return true;
    }
    Epochs epochs = store.epochs.getStoredEpochs();
    long knownEpoch = epochs.getEpoch(sender);
    if (envelope.epoch() > knownEpoch) {
      raiseEpoch(sender, envelope.epoch());
    } else if (envelope.epoch() < knownEpoch && !(envelope.body() instanceof StaleEpoch)) {
      sendMessage(sender, new StaleEpoch(epochs));
      return envelope.body() instanceof RecoveryQuery || envelope.body() instanceof RecoveryReply;
    }
    return true;
  }

  private void raiseEpoch(Address member, long epoch) {
    if (store.epochs.raiseEpoch(member, epoch)) {
      election.discardVote(member);
    }
  }

  /** A log that restarts at its first entry must not be replayed onto the old checkpoint. */
  private void abandonUnloadedSnapshot() {
    if (repair.isSnapshotUnloaded()) {
      clearLog();
    }
  }

  private void handleCurrentTermMessage(Address sender, RaftMessage message) {
    switch (message) {
      case Append append -> {
        monitor.recordLeaderCommitIndex(append.commitIndex());
        if (append.previous().index() == 0) {
          abandonUnloadedSnapshot();
        }
        followLeader(sender).handleAppend(append);
      }
      case SnapshotChunk chunk -> followLeader(sender).handleSnapshotChunk(chunk);
      case SnapshotProbe probe -> followLeader(sender).handleSnapshotProbe(probe);
      case VoteRequest request -> election.handleVoteRequest(sender, request);
      case VotePending pending -> election.handleVotePending(pending);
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

  private void clearLog() {
    resetLog(
        new Checkpoint(
            LogPosition.START, Membership.UNKNOWN, null, host.sharedLog().getOpenSequence()));
  }

  private void resetLog(Checkpoint checkpoint) {
    store.saveCheckpoint(checkpoint);
    repair.onCheckpointReplaced();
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

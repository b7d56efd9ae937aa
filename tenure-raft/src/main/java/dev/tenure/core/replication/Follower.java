package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendRejection;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.core.replication.RaftMessage.SnapshotChunk;
import dev.tenure.core.replication.RaftMessage.SnapshotProbe;
import dev.tenure.core.replication.RaftMessage.SnapshotReply;
import dev.tenure.core.replication.RaftMessage.WakeUp;
import org.jspecify.annotations.Nullable;

/**
 * The role of a replica that hears from the leader of its term. It acknowledges only what is
 * durable.
 */
final class Follower {
  /**
   * Nobody reads a follower's state, so it applies in batches of about 0.2 ms, or else at the next
   * heartbeat.
   */
  private static final int APPLY_BATCH_BYTES = 32 << 10;

  /** Bounds the entries of a loop that wait in memory while state machines restore snapshots. */
  private static final int MAX_UNAPPLIED_BYTES = 8 << 20;

  /** How often the leader is expected to send. */
  private enum Mode {
    ACTIVE,
    /** On slow ticks only. The follower replies to each append, and sends nothing else. */
    IDLE,
    /** On every tick, as soon as it receives this follower's request. */
    WAKING
  }

  private final RaftGroup group;
  private final ReplicaLog log;
  private final Address leaderAddress;
  private final MemberTimeout leaderTimeout;
  private Mode mode = Mode.ACTIVE;
  private boolean isCaughtUp;

  /** The index up to which the log is known to equal the leader's. */
  private long matchIndex;

  private long round;
  private long reportedIndex;
  private long reportedRound;
  private @Nullable SnapshotReceiver receiver;

  Follower(RaftGroup group, Address leaderAddress) {
    this.group = group;
    this.log = group.log;
    this.leaderAddress = leaderAddress;
    leaderTimeout = new MemberTimeout(group.host, leaderAddress);
  }

  Address getLeaderAddress() {
    return leaderAddress;
  }

  /** Returns whether the log has the commit index of the last append. */
  boolean isCaughtUp() {
    return isCaughtUp;
  }

  void onTick(boolean isSlowTick) {
    if (group.host.isReceivingFrom(leaderAddress)) {
      // The heartbeats are queued behind that data, and the leader gets no other sign of life.
      leaderTimeout.recordMessage();
      sendReply();
      return;
    }
    if (mode == Mode.IDLE && !isSlowTick) {
      return;
    }
    leaderTimeout.onTick();
    // Whoever has woken the group has waited for the leader already.
    if (leaderTimeout.hasExpired(Ticks.SILENCE_TIMEOUT - (mode == Mode.WAKING ? 1 : 0))) {
      group.host.incrementCounter("replication.leader_timeouts");
      group.abandonLeader();
    } else if (mode == Mode.WAKING) {
      group.sendMessage(leaderAddress, new WakeUp());
    } else if (mode == Mode.ACTIVE) {
      // Shares one write with the other groups' heartbeats, and replaces any reply that was lost.
      sendReply();
    }
  }

  /** Returns to the timeout of an active group. */
  void suspectLeader() {
    if (mode == Mode.IDLE) {
      group.host.incrementCounter("replication.idle_groups_woken");
      mode = Mode.WAKING;
      leaderTimeout.recordMessage();
      group.sendMessage(leaderAddress, new WakeUp());
    }
  }

  void handleAppend(Append append) {
    leaderTimeout.recordMessage();
    mode = append.isIdle() ? Mode.IDLE : Mode.ACTIVE;
    round = Math.max(round, append.round());
    long index = append.previous().index();
    if (!log.getEntries().containsPosition(append.previous())) {
      long retryIndex = index > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
      group.sendMessage(leaderAddress, new AppendRejection(index, retryIndex));
      isCaughtUp = false;
      return;
    }
    if (!isBacklogged()) {
      for (Entry entry : append.entries()) {
        log.putEntry(++index, entry);
      }
    }
    matchIndex = Math.max(matchIndex, index);
    isCaughtUp = matchIndex >= append.commitIndex();
    log.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
    if (append.entries().isEmpty() || group.applier.getUnappliedBytes() >= APPLY_BATCH_BYTES) {
      group.applier.applyAfterFlush();
    }
    group.applier.evictAppliedEntries(append.replicatedIndex());
    if (mode == Mode.IDLE) {
      sendReply();
    } else if (log.getDurableIndex() >= matchIndex) {
      reportProgress(); // Otherwise the pending sync reports it.
    }
  }

  void handleSnapshotChunk(SnapshotChunk chunk) {
    leaderTimeout.recordMessage();
    if (receiver == null || receiver.getTransferId() < chunk.transferId()) {
      abortTransfer();
      receiver =
          new SnapshotReceiver(group, leaderAddress, chunk.transferId(), this::installSnapshot);
    }
    receiver.handleChunk(chunk);
  }

  void handleSnapshotProbe(SnapshotProbe probe) {
    leaderTimeout.recordMessage();
    if (receiver != null && receiver.hasFailed()) {
      receiver = null;
    }
    if (receiver != null && receiver.getTransferId() == probe.transferId()) {
      receiver.sendReply(probe.probeId());
    } else {
      group.sendMessage(
          leaderAddress, new SnapshotReply(probe.transferId(), probe.probeId(), 0, 0));
    }
  }

  /** Replies if the leader would learn something from it. */
  void reportProgress() {
    if (getDurableMatchIndex() > reportedIndex || round > reportedRound) {
      sendReply();
    }
  }

  void abortTransfer() {
    if (receiver != null) {
      receiver.abortTransfer();
    }
  }

  private void installSnapshot(SnapshotChunk lastChunk, SnapshotFile file) {
    LogPosition position = lastChunk.position();
    if (log.getEntries().containsPosition(position)) {
      // The log caught up meanwhile, and may have acknowledged entries after the snapshot.
      SnapshotFile.deleteFile(group.host.disk(), file.name());
    } else {
      group.installSnapshot(lastChunk, file);
    }
    matchIndex = Math.max(matchIndex, position.index());
  }

  private boolean isBacklogged() {
    return group.host.sharedLog().isBacklogged()
        || group.host.sharedLog().isFull()
        || ((group.applier.isRestoring() || group.applier.isEntryPartlyApplied())
            && group.applier.getUnappliedBytes() > APPLY_BATCH_BYTES
            && group.host.sumBytes(replica -> replica.applier.getUnappliedBytes())
                > MAX_UNAPPLIED_BYTES);
  }

  private long getDurableMatchIndex() {
    return Math.min(matchIndex, log.getDurableIndex());
  }

  private void sendReply() {
    reportedIndex = getDurableMatchIndex();
    reportedRound = round;
    group.sendMessage(
        leaderAddress,
        new AppendReply(
            reportedIndex,
            round,
            group.getRecovery().isTermKnown(),
            !group.store.isDurablyVerified() || group.applier.isRestoring()));
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.DiskHealth;
import dev.tenure.core.replication.RaftMessage.Append;
import dev.tenure.core.replication.RaftMessage.AppendRejection;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.core.replication.RaftMessage.SnapshotReply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's pipeline to one other member, and what that member has acknowledged.
 *
 * <p>Entries are sent without waiting for replies, up to a window. There is no retransmission
 * timer: every append, including the empty one of each tick, names its predecessor, so a loss
 * causes a rejection, which rewinds the pipeline. A follower that needs evicted entries gets a
 * snapshot.
 */
final class FollowerLink {
  private static final long WINDOW_BYTES = 2 << 20;
  private static final long MAX_APPEND_BYTES = 256 << 10;

  private final RaftGroup group;
  private final Leader leader;
  private final EntryCache entries;
  private final Address address;
  private boolean isVoter;
  private long sentIndex;
  private long sentRound;

  /** The index after which sent entries count against the window. */
  private long windowStartIndex;

  /** The target of this tick's last rewind, or -1. One loss rejects every append in flight. */
  private long rewindIndex = -1;

  /** What the follower last reported to be durable. It decreases if the follower loses its disk. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long acknowledgedRound;
  private boolean isBinding = true;
  private boolean isRecovering;
  private int silentTicks;
  private DiskHealth diskHealth = DiskHealth.HEALTHY;
  private @Nullable SnapshotSender transfer;

  FollowerLink(RaftGroup group, Leader leader, Address address) {
    this.group = group;
    this.leader = leader;
    this.entries = group.log.getEntries();
    this.address = address;
    sentIndex = entries.getLastIndex();
    windowStartIndex = sentIndex;
  }

  Address getAddress() {
    return address;
  }

  void markAsVoter() {
    isVoter = true;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  /** Returns the highest index in a binding reply. */
  long getAcknowledgedIndex() {
    return acknowledgedIndex;
  }

  /** Returns the highest confirmation round in a binding reply. */
  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  boolean hasRepliedSinceTick() {
    return silentTicks == 0;
  }

  long getTransferredBytes() {
    return transfer == null ? 0 : transfer.getSentBytes();
  }

  /** Returns whether the follower can be expected to contribute to a majority. */
  boolean isAvailable() {
    return isBinding && silentTicks < Ticks.QUORUM_TIMEOUT && diskHealth != DiskHealth.FAILED;
  }

  /** Returns whether the follower is healthy and lacks only entries that are in flight. */
  boolean isCaughtUp() {
    return isBinding
        && !isRecovering
        && silentTicks < Ticks.SILENCE_TIMEOUT - 1
        && diskHealth == DiskHealth.HEALTHY
        && transfer == null
        && matchIndex >= Math.max(windowStartIndex, 1)
        && sentIndex >= getLastSendableIndex();
  }

  /** Sends the entries that the window allows, and the confirmation round if it is new. */
  void sendPending() {
    while (canSendEntries()) {
      sendAppend(collectEntries());
    }
    if (sentRound < leader.getRound()) {
      sendAppend(List.of());
    }
  }

  void onTick() {
    silentTicks++;
    rewindIndex = -1;
    diskHealth = group.host.peers().getDiskHealth(address);
    if (transfer != null) {
      transfer.onTick();
      if (transfer.hasTimedOut() || transfer.getSnapshotIndex() < entries.getBaseIndex()) {
        group.host.incrementCounter("replication.snapshot_transfers_abandoned");
        transfer = null;
      }
    }
    sendPending();
    sendAppend(List.of());
  }

  void handleReply(RaftMessage message) {
    silentTicks = 0;
    switch (message) {
      case AppendReply reply -> handleAppendReply(reply);
      case AppendRejection rejection when transfer == null -> handleRejection(rejection);
      case SnapshotReply reply when transfer != null -> transfer.handleReply(reply);
      default -> {}
    }
  }

  boolean canSendEntries() {
    return sentIndex < getLastSendableIndex()
        && sentIndex >= entries.getBaseIndex()
        && transfer == null
        && silentTicks < Ticks.QUORUM_TIMEOUT
        && diskHealth != DiskHealth.FAILED
        && entries.getBytesBetween(windowStartIndex, sentIndex) < WINDOW_BYTES;
  }

  /**
   * A learner gets only committed entries. It cannot campaign, so an entry that only it kept
   * through a power loss would be a {@link Recovery} floor that no candidate reaches.
   */
  private long getLastSendableIndex() {
    return isVoter ? entries.getLastIndex() : group.log.getCommitIndex();
  }

  private void handleAppendReply(AppendReply reply) {
    matchIndex = Math.max(matchIndex, reply.durableIndex());
    sentIndex = Math.max(sentIndex, matchIndex);
    windowStartIndex = Math.max(windowStartIndex, matchIndex);
    isBinding = reply.isBinding();
    isRecovering = reply.isRecovering();
    if (isBinding) {
      acknowledgedIndex = Math.max(acknowledgedIndex, reply.durableIndex());
      acknowledgedRound = Math.max(acknowledgedRound, reply.round());
    }
    if (matchIndex >= entries.getBaseIndex()) {
      transfer = null;
    }
  }

  private void handleRejection(AppendRejection rejection) {
    long baseIndex = entries.getBaseIndex();
    long retryIndex = Math.clamp(rejection.retryIndex(), baseIndex, entries.getLastIndex());
    matchIndex = Math.min(matchIndex, rejection.retryIndex());
    if (rejection.rejectedIndex() == baseIndex && rejection.retryIndex() < baseIndex) {
      startTransfer();
    } else if (retryIndex != rewindIndex) {
      group.host.incrementCounter("replication.appends_rewound");
      rewindIndex = retryIndex;
      sentIndex = retryIndex;
      windowStartIndex = retryIndex;
    }
  }

  private void startTransfer() {
    if (diskHealth == DiskHealth.HEALTHY) {
      group.host.incrementCounter("replication.snapshot_transfers_started");
      transfer = new SnapshotSender(group, address, leader.allocateTransferId());
      sentIndex = transfer.getSnapshotIndex();
      windowStartIndex = sentIndex;
      transfer.fillWindow();
    }
  }

  private List<Entry> collectEntries() {
    List<Entry> batch = new ArrayList<>(2);
    long index = sentIndex;
    while (index < getLastSendableIndex()
        && entries.getBytesBetween(sentIndex, index) < MAX_APPEND_BYTES) {
      batch.add(entries.getEntry(++index));
    }
    return batch;
  }

  private void sendAppend(List<Entry> batch) {
    LogPosition previous = entries.getPosition(Math.max(sentIndex, entries.getBaseIndex()));
    sentIndex += batch.size();
    sentRound = leader.getRound();
    group.sendMessage(
        address,
        new Append(
            previous,
            batch,
            group.log.getCommitIndex(),
            entries.getBaseIndex(),
            sentRound,
            leader.isIdle()));
  }
}

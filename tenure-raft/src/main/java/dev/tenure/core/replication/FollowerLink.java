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
 * causes a rejection. The link then <em>probes</em>: it sends one message, and no more until that
 * is acknowledged, by when the rejections of everything that was in flight have arrived. A follower
 * that needs evicted entries gets a snapshot.
 */
final class FollowerLink {
  private static final long WINDOW_BYTES = 2 << 20;
  private static final long MAX_APPEND_BYTES = 256 << 10;

  private final RaftGroup group;
  private final Leader leader;
  private final EntryCache entries;
  private final Address address;

  /** The entries of the next append. It is empty between two calls. */
  private final List<Entry> batch = new ArrayList<>();

  private boolean isVoter;
  private long sentIndex;
  private long sentRound;

  /** The index after which sent entries count against the window. */
  private long windowStartIndex;

  /** Whether one message at most may follow {@link #windowStartIndex}. */
  private boolean isProbing;

  private boolean hasRewoundSinceTick;

  /** The size of the last snapshot, until the follower also has the entries that followed it. */
  private long catchUpBytes;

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

  /** Returns how many bytes of entries are cheaper to keep than to replace by another snapshot. */
  long getCatchUpBytes() {
    return catchUpBytes;
  }

  /** Returns whether the follower can be expected to contribute to a majority. */
  boolean isAvailable() {
    return isBinding
        && silentTicks < Ticks.QUORUM_TIMEOUT + group.host.timeoutExtension().getTicks()
        && diskHealth != DiskHealth.FAILED;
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
      collectEntries();
      sendAppend();
    }
    if (sentRound < leader.getRound()) {
      sendAppend();
    }
  }

  void onTick() {
    // The replies of a node whose data is still arriving are queued behind that data.
    silentTicks = group.host.isReceivingFrom(address) ? 1 : silentTicks + 1;
    hasRewoundSinceTick = false;
    diskHealth = group.host.peers().getDiskHealth(address);
    boolean isLost = silentTicks >= Ticks.TRANSFER_TIMEOUT || diskHealth == DiskHealth.FAILED;
    if (transfer == null) {
      if (isLost
          || entries.getBytesBetween(matchIndex, getLastSendableIndex()) < MAX_APPEND_BYTES) {
        catchUpBytes = 0;
      }
    } else if (isLost
        || transfer.hasFailed()
        || transfer.getSnapshotIndex() < entries.getBaseIndex()) {
      group.host.incrementCounter("replication.snapshot_transfers_abandoned");
      transfer = null;
      catchUpBytes = 0;
    } else {
      transfer.sendProbe();
    }
    sendPending();
    sendAppend();
  }

  void handleReply(RaftMessage message) {
    silentTicks = 0;
    switch (message) {
      case AppendReply reply -> handleAppendReply(reply);
      case AppendRejection rejection when transfer == null -> handleRejection(rejection);
      case SnapshotReply reply when transfer != null -> {
        transfer.handleReply(reply);
        catchUpBytes = transfer.getSentBytes();
      }
      default -> {}
    }
  }

  boolean canSendEntries() {
    return sentIndex < getLastSendableIndex()
        && sentIndex >= entries.getBaseIndex()
        && transfer == null
        && silentTicks < Ticks.QUORUM_TIMEOUT
        && diskHealth != DiskHealth.FAILED
        && (isProbing
            ? sentIndex == windowStartIndex
            : entries.getBytesBetween(windowStartIndex, sentIndex) < WINDOW_BYTES);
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
    if (matchIndex > windowStartIndex) {
      windowStartIndex = matchIndex;
      isProbing = false;
    }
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
    } else if (!isProbing
        || retryIndex < windowStartIndex
        || (rejection.rejectedIndex() == sentIndex && !hasRewoundSinceTick)) {
      // Any other rejection answers an append that was sent before the probe.
      group.host.incrementCounter("replication.appends_rewound");
      isProbing = true;
      hasRewoundSinceTick = true;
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
      isProbing = true;
      transfer.fillWindow();
    }
  }

  private void collectEntries() {
    long index = sentIndex;
    while (index < getLastSendableIndex()
        && entries.getBytesBetween(sentIndex, index) < MAX_APPEND_BYTES) {
      batch.add(entries.getEntry(++index));
    }
  }

  private void sendAppend() {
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
    batch.clear();
  }
}

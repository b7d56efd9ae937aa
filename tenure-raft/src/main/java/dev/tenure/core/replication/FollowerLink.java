package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.DiskHealth;
import dev.tenure.core.log.SnapshotFile;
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
 * that needs evicted entries gets them from an {@link EntrySpool}, unless they outgrew a snapshot.
 * It then gets that, and the later entries. Both wait for their turn in the {@link CatchUpQueue}.
 */
final class FollowerLink {
  private static final long WINDOW_BYTES = 2 << 20;
  private static final long MAX_APPEND_BYTES = 256 << 10;

  private final RaftGroup group;
  private final Leader leader;
  private final EntryCache entries;
  private final EntrySpool spool;
  private final Address address;
  private final MemberTimeout timeout;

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

  /** Whether an entry that the follower may lack is neither cached nor spooled. */
  private boolean hasGap;

  private boolean isQueued;

  /** What the follower last reported to be durable. It decreases if the follower loses its disk. */
  private long matchIndex;

  private long acknowledgedIndex;
  private long acknowledgedRound;
  private boolean isBinding = true;
  private boolean isRecovering;
  private DiskHealth diskHealth = DiskHealth.HEALTHY;
  private @Nullable SnapshotSender transfer;

  FollowerLink(RaftGroup group, Leader leader, Address address) {
    this.group = group;
    this.leader = leader;
    this.entries = group.log.getEntries();
    spool = new EntrySpool(group, this::sendPending);
    this.address = address;
    timeout = new MemberTimeout(group.host, address);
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
    return timeout.getSilentTicks() == 0;
  }

  /** Keeps the entries up to {@code index}, unless another snapshot would be cheaper. */
  void spoolEntries(long index) {
    long neededIndex = transfer == null ? matchIndex : transfer.getSnapshotIndex();
    boolean isInFlight =
        index <= sentIndex && timeout.getSilentTicks() <= 1 && transfer == null && spool.isEmpty();
    if (hasGap || isInFlight || index <= Math.max(neededIndex, entries.getBaseIndex())) {
      return;
    }
    SnapshotFile snapshot = group.store.getCheckpoint().snapshot();
    long snapshotBytes = snapshot == null ? 0 : snapshot.sizeBytes();
    // The entries that follow a transfer are exempt, or a slow transfer would restart for ever.
    if (transfer == null && catchUpBytes == 0 && spool.exceedsBlockLimit(snapshotBytes)) {
      discardSpool();
      return;
    }
    spool.spoolEntries(neededIndex, index, Math.max(catchUpBytes, snapshotBytes));
    hasGap = spool.isEmpty();
  }

  long getUnwrittenSpoolBytes() {
    return spool.getUnwrittenBytes();
  }

  /** Deletes the spooled entries, spools no more for now, and leaves the queue. */
  void endCatchUp() {
    discardSpool();
    releaseTurn();
  }

  /** Continues once this link has its turn. A follower that needs a snapshot rejects the append. */
  void resumeCatchUp() {
    sendPending();
    sendAppend();
  }

  /** Returns whether the follower can be expected to contribute to a majority. */
  boolean isAvailable() {
    return isBinding
        && !timeout.hasExpired(Ticks.QUORUM_TIMEOUT)
        && diskHealth != DiskHealth.FAILED;
  }

  /** Returns whether the follower is healthy and lacks only entries that are in flight. */
  boolean isCaughtUp() {
    return isBinding
        && !isRecovering
        && timeout.getSilentTicks() < Ticks.SILENCE_TIMEOUT - 1
        && diskHealth == DiskHealth.HEALTHY
        && transfer == null
        && matchIndex >= Math.max(windowStartIndex, 1)
        && sentIndex >= getLastSendableIndex();
  }

  /** Sends the entries that the window allows, and the confirmation round if it is new. */
  void sendPending() {
    while (canSendEntries() && collectEntries()) {
      sendAppend();
    }
    if (sentRound < leader.getRound()) {
      sendAppend();
    }
  }

  void onTick() {
    // The replies of a node whose data is still arriving are queued behind that data.
    if (group.host.isReceivingFrom(address)) {
      timeout.recordMessage();
    }
    timeout.onTick();
    hasRewoundSinceTick = false;
    diskHealth = group.host.peers().getDiskHealth(address);
    boolean isLost = timeout.hasExpired(Ticks.TRANSFER_TIMEOUT) || diskHealth == DiskHealth.FAILED;
    if (transfer == null) {
      if (isLost
          || (spool.isEmpty()
              && entries.getBytesBetween(matchIndex, getLastSendableIndex()) < MAX_APPEND_BYTES)) {
        catchUpBytes = 0;
      }
      if (isLost) {
        releaseTurn();
      }
    } else if (isLost
        || transfer.hasFailed()
        || transfer.getSnapshotIndex() < spool.getBaseIndex()) {
      group.host.incrementCounter("replication.snapshot_transfers_abandoned");
      transfer = null;
      endCatchUp();
    } else {
      transfer.sendProbe();
    }
    sendPending();
    sendAppend();
  }

  void handleReply(RaftMessage message) {
    timeout.recordMessage();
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
        && sentIndex >= spool.getBaseIndex()
        && transfer == null
        && timeout.getSilentTicks() < Ticks.QUORUM_TIMEOUT
        && diskHealth != DiskHealth.FAILED
        && (isProbing
            ? sentIndex == windowStartIndex
            : spool.getBytesBetween(windowStartIndex, sentIndex) < WINDOW_BYTES);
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
    if (matchIndex >= spool.getBaseIndex()) {
      transfer = null;
      hasGap = false;
      spool.releaseThrough(matchIndex);
    }
    if (isQueued && matchIndex >= entries.getBaseIndex()) {
      releaseTurn();
    }
  }

  private void handleRejection(AppendRejection rejection) {
    long baseIndex = spool.getBaseIndex();
    long retryIndex = Math.clamp(rejection.retryIndex(), baseIndex, entries.getLastIndex());
    matchIndex = Math.min(matchIndex, rejection.retryIndex());
    // Under writes, the base may advance while each probe crosses a slow link.
    if (rejection.rejectedIndex() <= baseIndex && rejection.retryIndex() < baseIndex) {
      discardSpool();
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
    if (diskHealth == DiskHealth.HEALTHY && tryAcquireTurn()) {
      group.host.incrementCounter("replication.snapshot_transfers_started");
      hasGap = false;
      transfer = new SnapshotSender(group, address, leader.allocateTransferId());
      sentIndex = transfer.getSnapshotIndex();
      windowStartIndex = sentIndex;
      isProbing = true;
      transfer.fillWindow();
    }
  }

  /** A follower without which the group has no majority waits for no other. */
  private boolean tryAcquireTurn() {
    isQueued = true;
    return group.host.catchUps().tryAcquireTurn(this)
        || !group
            .log
            .getMembership()
            .hasMajority(member -> !member.equals(address) && leader.isAvailable(member));
  }

  private void releaseTurn() {
    if (isQueued) {
      isQueued = false;
      group.host.catchUps().releaseTurn(this);
    }
  }

  private void discardSpool() {
    catchUpBytes = 0;
    hasGap = true;
    spool.releaseThrough(Long.MAX_VALUE);
  }

  /** Returns false if the next entries have yet to be read from the spool. */
  private boolean collectEntries() {
    if (sentIndex < entries.getBaseIndex()) {
      return tryAcquireTurn() && batch.addAll(spool.readEntriesAfter(sentIndex));
    }
    long index = sentIndex;
    while (index < getLastSendableIndex()
        && entries.getBytesBetween(sentIndex, index) < MAX_APPEND_BYTES) {
      batch.add(entries.getEntry(++index));
    }
    return true;
  }

  private void sendAppend() {
    LogPosition previous = spool.getPosition(Math.max(sentIndex, spool.getBaseIndex()));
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

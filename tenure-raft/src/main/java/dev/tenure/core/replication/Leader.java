package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Network;
import dev.tenure.core.log.DiskHealth;
import dev.tenure.core.replication.RaftMessage.AppendReply;
import dev.tenure.core.replication.RaftMessage.Resignation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The role of a replica that won the election of its term.
 *
 * <p>Entries are sent while the local sync is in progress, and commit once any majority has them
 * durably, with or without the leader. The leader is <em>established</em> once the entry that opens
 * its term has been applied; only then does it serve the state machine or change the membership.
 *
 * <p>Confirmations use no clock. All requests of one loop iteration share a numbered
 * <em>round</em>, which appends carry and replies echo.
 */
final class Leader implements Replica {
  /** Leaves room in a message for the smaller entries that are sent along with the largest. */
  private static final int MAX_ENTRY_BYTES = Network.MAX_MESSAGE_BYTES - (1 << 20);

  private record Confirmation(long round, long lastIndex, Runnable callback) {}

  private final RaftGroup group;
  private final ReplicaLog log;
  private final long term;
  private final long firstIndexOfTerm;
  private final List<FollowerLink> links = new ArrayList<>();
  private final List<FollowerLink> voterLinks = new ArrayList<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();
  private final Runnable flushTask = this::flushPending;
  private long[] voterValues = {};
  private long round;
  private long transferCount;
  private long inactiveTicks;
  private long unhealthyDiskTicks;
  private boolean hasSiblingVoters;
  private boolean isEstablished;
  private boolean hasEnded;
  private boolean isFlushScheduled;
  private @Nullable MembershipChange membershipChange;

  Leader(RaftGroup group) {
    this.group = group;
    this.log = group.log;
    term = group.store.getTerm();
    firstIndexOfTerm = log.getLastIndex() + 1;
  }

  @Override
  public void appendEntry(byte[] buffer, int length) {
    if (hasEnded) {
      throw new IllegalStateException("group " + group.id + " is no longer led in term " + term);
    }
    if (length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry has " + length + " bytes, but the limit is " + MAX_ENTRY_BYTES);
    }
    replicateEntry(new Entry(term, false, buffer, 0, length));
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (!hasEnded) {
      inactiveTicks = 0;
      confirmations.add(new Confirmation(round + 1, log.getLastIndex(), callback));
      scheduleFlush();
    }
  }

  boolean isEstablished() {
    return isEstablished;
  }

  boolean isIdle() {
    return inactiveTicks >= Ticks.IDLE_TIMEOUT;
  }

  long getRound() {
    return round;
  }

  long allocateTransferId() {
    return ++transferCount;
  }

  Map<Address, Long> getLagByMember() {
    Map<Address, Long> lagByMember = new TreeMap<>();
    links.forEach(
        link -> lagByMember.put(link.getAddress(), log.getLastIndex() - link.getMatchIndex()));
    return lagByMember;
  }

  /** Must precede an eviction through {@code index} of entries that a follower may lack. */
  void spoolEntries(long index) {
    links.forEach(link -> link.spoolEntries(index));
  }

  long sumUnwrittenSpoolBytes() {
    return links.stream().mapToLong(FollowerLink::getUnwrittenSpoolBytes).sum();
  }

  /** Returns whether {@code member} is this node or can be expected to contribute to a majority. */
  boolean isAvailable(Address member) {
    FollowerLink link = findLink(member);
    return link == null ? member.equals(group.host.getLocalAddress()) : link.isAvailable();
  }

  boolean isCaughtUp(Address member) {
    FollowerLink link = findLink(member);
    return link != null && link.isCaughtUp();
  }

  boolean hasStored(Address member, long index) {
    FollowerLink link = findLink(member);
    return link != null && link.getMatchIndex() >= index;
  }

  /**
   * Appends {@code membership} and adopts it. A removed member is not sent its removal: with the
   * longest log but no right to campaign, it could block every election.
   */
  void appendMembership(Membership membership) {
    List<Address> members = membership.getMembers();
    Predicate<FollowerLink> isRemoved = link -> !members.contains(link.getAddress());
    links.stream().filter(isRemoved).forEach(FollowerLink::endCatchUp);
    links.removeIf(isRemoved);
    for (Address member : members) {
      if (!member.equals(group.host.getLocalAddress()) && findLink(member) == null) {
        links.add(new FollowerLink(group, this, member));
      }
    }
    hasSiblingVoters = membership.countProcesses() < membership.voters().size();
    voterLinks.clear();
    links.stream()
        .filter(link -> membership.voters().contains(link.getAddress()))
        .forEach(voterLinks::add);
    voterLinks.forEach(FollowerLink::markAsVoter);
    replicateEntry(Entry.ofMembership(term, membership));
  }

  void changeMembers(List<Address> targetVoters, long version) {
    membershipChange = new MembershipChange(group, this, targetVoters, version);
    scheduleFlush();
  }

  /** Hands over to the first caught-up voter that {@code isEligible} accepts, if there is one. */
  void transferLeadership(Predicate<Address> isEligible) {
    links.forEach(FollowerLink::sendPending);
    for (FollowerLink link : voterLinks) {
      if (link.isCaughtUp() && isEligible.test(link.getAddress())) {
        group.host.incrementCounter("replication.leadership_transfers");
        group.sendMessage(link.getAddress(), new Resignation(true));
        group.becomeLeaderless();
        return;
      }
    }
  }

  void onTick(boolean isSlowTick) {
    // An unanswered heartbeat restores the normal pace, so a lost majority is detected within 1 s.
    if (isIdle() && !isSlowTick && hasMajorityReplied()) {
      return;
    }
    inactiveTicks =
        confirmations.isEmpty() && log.getCommitIndex() == log.getLastIndex()
            ? inactiveTicks + 1
            : 0;
    links.forEach(FollowerLink::onTick);
    unhealthyDiskTicks =
        group.host.sharedLog().getHealth() == DiskHealth.HEALTHY ? 0 : unhealthyDiskTicks + 1;
    if (!log.getMembership().hasMajority(this::isAvailable)) {
      group.host.incrementCounter("replication.majorities_lost");
      resignLeadership();
    } else if (group.host.sharedLog().getHealth() != DiskHealth.HEALTHY) {
      handleUnhealthyDisk();
    } else if (membershipChange != null) {
      scheduleFlush();
    }
  }

  void handleReply(Address sender, RaftMessage reply) {
    FollowerLink link = findLink(sender);
    if (link != null) {
      if (!(reply instanceof AppendReply)) {
        inactiveTicks = 0;
      }
      link.handleReply(reply);
      if (link.canSendEntries() || membershipChange != null) {
        scheduleFlush();
      }
      advanceCommitIndex();
    }
  }

  void advanceCommitIndex() {
    long majorityIndex =
        computeMajorityValue(log.getDurableIndex(), FollowerLink::getAcknowledgedIndex);
    // An entry of an earlier term can be replaced even though a majority has it (Raft, 5.4.2).
    if (majorityIndex >= firstIndexOfTerm) {
      log.advanceCommitIndex(majorityIndex);
      group.applier.applyCommittedEntries();
      if (!isEstablished && !hasEnded) {
        isEstablished = true;
        group.applier.getStateMachine().onLeadershipAcquired(this, term);
      }
    }
    if (links.size() > voterLinks.size()) {
      scheduleFlush(); // Learners wait for the commit index.
    }
    completeConfirmations();
    evictReplicatedEntries();
  }

  /** Called by the group once it has dropped this role. */
  void endLeadership() {
    hasEnded = true;
    confirmations.clear();
    links.forEach(FollowerLink::endCatchUp);
    if (isEstablished) {
      group.applier.getStateMachine().onLeadershipLost();
    }
  }

  private void replicateEntry(Entry entry) {
    inactiveTicks = 0;
    log.putEntry(log.getLastIndex() + 1, entry);
    scheduleFlush();
  }

  private boolean hasMajorityReplied() {
    int count = 1;
    for (FollowerLink link : voterLinks) {
      count += link.hasRepliedSinceTick() ? 1 : 0;
    }
    return 2 * count > voterLinks.size() + 1;
  }

  private void handleUnhealthyDisk() {
    // This node cannot vote, so the others must be able to elect the successor by themselves.
    // Their disks must be faster too: between slow disks, a handover only costs more syncs.
    boolean hasFailed = group.host.sharedLog().getHealth() == DiskHealth.FAILED;
    if (!hasFailed && unhealthyDiskTicks <= Ticks.STALL_REPORT_DELAY) {
      return;
    }
    if (log.getMembership()
        .hasMajority(member ->
            isCaughtUp(member) && (hasFailed || !group.host.peers().hasStalledRecently(member)))) {
      group.host.incrementCounter("replication.disk_handovers");
      transferLeadership(_ -> true);
    } else if (hasFailed) {
      group.host.incrementCounter("replication.disk_resignations");
      resignLeadership();
    }
  }

  /** Tells the followers, which may still hear this node although it cannot hear them. */
  @Override
  public boolean isLogFull() {
    return group.host.sharedLog().isFull();
  }

  @Override
  public void resignLeadership() {
    links.forEach(link -> group.sendMessage(link.getAddress(), new Resignation(false)));
    group.becomeLeaderless();
  }

  private @Nullable FollowerLink findLink(Address member) {
    for (int index = 0; index < links.size(); index++) {
      FollowerLink link = links.get(index);
      if (link.getAddress().equals(member)) {
        return link;
      }
    }
    return null;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      group.host.environment().scheduler().runBeforeFlush(flushTask);
    }
  }

  private void flushPending() {
    isFlushScheduled = false;
    if (hasEnded) {
      return;
    }
    if (!confirmations.isEmpty()) {
      round = confirmations.getLast().round();
    }
    links.forEach(FollowerLink::sendPending);
    if (membershipChange != null && isEstablished && membershipChange.advanceChange()) {
      membershipChange = null;
    }
    if (voterLinks.isEmpty()) {
      completeConfirmations();
    }
  }

  private void completeConfirmations() {
    if (confirmations.isEmpty()) {
      return;
    }
    long confirmedRound = computeMajorityValue(round, FollowerLink::getAcknowledgedRound);
    while (!confirmations.isEmpty()
        && confirmations.getFirst().round() <= confirmedRound
        && confirmations.getFirst().lastIndex() <= group.applier.getAppliedIndex()) {
      confirmations.removeFirst().callback().run();
    }
  }

  /** Returns the highest value that a majority of the voters, including this one, has reached. */
  private long computeMajorityValue(long localValue, ToLongFunction<FollowerLink> getValue) {
    if (hasSiblingVoters) {
      return computeProcessMajorityValue(localValue, getValue);
    }
    if (voterValues.length != voterLinks.size() + 1) {
      voterValues = new long[voterLinks.size() + 1];
    }
    for (int index = 0; index < voterLinks.size(); index++) {
      voterValues[index] = getValue.applyAsLong(voterLinks.get(index));
    }
    voterValues[voterLinks.size()] = localValue;
    Arrays.sort(voterValues);
    return voterValues[(voterValues.length - 1) / 2];
  }

  /** The general case of {@link #computeMajorityValue}: a process has its voters' lowest value. */
  private long computeProcessMajorityValue(long localValue, ToLongFunction<FollowerLink> getValue) {
    Map<Address, Long> valuesByProcess = new TreeMap<>();
    valuesByProcess.put(group.host.getLocalAddress().getProcess(), localValue);
    for (FollowerLink link : voterLinks) {
      valuesByProcess.merge(link.getAddress().getProcess(), getValue.applyAsLong(link), Math::min);
    }
    List<Long> values = valuesByProcess.values().stream().sorted().toList();
    return values.get((values.size() - 1) / 2);
  }

  private void evictReplicatedEntries() {
    long replicatedIndex = log.getLastIndex();
    for (int index = 0; index < links.size(); index++) {
      replicatedIndex = Math.min(replicatedIndex, links.get(index).getMatchIndex());
    }
    group.applier.evictAppliedEntries(replicatedIndex);
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Generations;
import dev.tenure.core.replication.RaftMessage.AbsentLoopQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a replica whose disk may be empty, old or damaged, by asking the other members.
 *
 * <p>Such a replica may have forgotten votes and acknowledgments that others still count. A
 * <em>round</em> of queries bounds both: every term that it voted in is durable at that term's
 * candidate, and every entry that committed with its help is in the most up-to-date log among the
 * others, whose last position is the <em>floor</em>. The replica passes through three stages:
 *
 * <ol>
 *   <li>No floor: it accepts entries unless it is damaged, but does not vote, and its replies are
 *       not binding.
 *   <li>Below the floor: it has adopted the highest term and abstains in it. Its replies are
 *       binding, and it votes as if its log ended at the floor, so a group in which every replica
 *       is recovering can still elect the most up-to-date one.
 *   <li>Verified: its log has reached the floor, and it is an ordinary replica.
 * </ol>
 *
 * <p>A new group starts in the same way, since a founder cannot tell a first start from a wiped
 * disk. While damage may hide a committed entry, a round yields no floor, and {@link ReplicaRepair}
 * extends the best log instead. Nor does it while a majority is empty and another log is not.
 *
 * <p>A round counts only if its queries carry a new {@linkplain EpochTable epoch}, which the
 * members store before they reply.
 *
 * <p>If a member stays silent, a majority of other intact voters suffices once it is
 * <em>fenced</em>. A candidate's term is at most one above a term that is durable on a majority,
 * because of the pre-vote. So this replica abstains in the term after the highest reported, and the
 * others enter that term before they reply. No forgotten vote or acknowledgment then counts.
 *
 * <p>That proof reads nothing from the local disk, so it holds for an empty replica too, which may
 * have voted for or acknowledged anything. Of 2f + 1 voters, every majority has at least f of the
 * 2f others, and f + 1 of those reply. So one replier is in the majority of each pre-vote, which
 * bounds the forgotten terms; of each earlier commit, which the floor therefore covers; and of each
 * later commit below the fence, which it refuses.
 */
final class Recovery {
  private static final int REFRESH_INTERVAL_TICKS = 20;

  /**
   * A fence deposes the leader, whose majority normally serves meanwhile, so a round first waits
   * this long for every member.
   */
  private static final int FENCE_DELAY_TICKS = 50;

  private final RaftGroup group;
  private final Address self;
  private final long incarnation;
  private final Set<Address> contacts = new TreeSet<>();

  /** The last query of each sender whose answer waits for the {@link EpochTable}'s sync. */
  private final Map<Address, RecoveryQuery> deferredQueries = new TreeMap<>();

  private boolean isCreatedEmpty;
  private RecoveryRound round;
  private RecoveryRound previousRound;
  private int roundTicks;
  private long nonce;
  private long highestTerm;
  private long fenceTerm;

  /** The epoch that the queries of this round carry, or -1 until a round has shown the last one. */
  private long claimedEpoch = -1;

  private boolean isVoterInBestLog;
  private boolean isBlockedByDamage;
  private boolean isBlockedByEmptyMajority;
  private Set<Address> missingNodes = Set.of();
  private @Nullable LogPosition floor;

  Recovery(RaftGroup group) {
    this.group = group;
    self = group.host.getLocalAddress();
    incarnation = group.host.environment().random().nextLong() | 1;
    nonce = group.host.environment().random().nextLong();
    isCreatedEmpty = group.store.getTerm() == 0;
    round = new RecoveryRound(self);
    previousRound = new RecoveryRound(self);
  }

  /**
   * Call it once the log is replayed. Damage may have taken a term's record, and left its entries.
   */
  void onReplicaLoaded() {
    isCreatedEmpty = group.store.getTerm() == 0;
  }

  /** Returns whether the replica's term is at least any that it ever voted or acknowledged in. */
  boolean isTermKnown() {
    return group.store.isVerified() || floor != null;
  }

  boolean permitsVoteFor(LogPosition candidatePosition) {
    return group.store.isVerified() || (floor != null && candidatePosition.isAtLeast(floor));
  }

  /**
   * Returns whether this replica is unverified, and a voter in a log that may be ahead of its own.
   */
  boolean isAwaitedAsVoter() {
    return isVoterInBestLog && !group.store.isVerified();
  }

  /** Returns what keeps this replica from being verified, or null if only time does. */
  @Nullable String describeObstacle() {
    if (group.store.isVerified()) {
      return null;
    }
    if (isBlockedByDamage) {
      return "acknowledged entries are damaged or unreadable, and no intact copy has been found";
    }
    if (isBlockedByEmptyMajority) {
      return "a majority of the replicas is empty, so acknowledged entries may be missing";
    }
    return missingNodes.isEmpty()
        ? null
        : "its disk is unverified until " + missingNodes + " answer";
  }

  /**
   * Verifies the replica on an operator's word that it holds all that it ever acknowledged, unless
   * that is known to be false. Returns whether it is verified.
   */
  boolean declareIntact() {
    if (getTrust() == Trust.UNVERIFIED && !group.repair.isDamaged()) {
      group.host.incrementCounter("replication.verified_by_operator");
      claimNextEpoch();
      group.markVerified();
    }
    return group.store.isVerified();
  }

  /** Queries {@code addresses} too, which is how a replica without a membership finds its group. */
  void addContacts(Collection<Address> addresses) {
    if (group.store.isVerified()) {
      return;
    }
    for (Address address : addresses) {
      if (!address.equals(self) && contacts.add(address)) {
        group.sendMessage(address, new RecoveryQuery(nonce, fenceTerm));
      }
    }
  }

  void answerQuery(Address sender, RecoveryQuery query) {
    addContacts(List.of(sender));
    if (query.fenceTerm() > group.store.getTerm()) {
      group.enterTerm(query.fenceTerm(), null);
    }
    if (!group.store.epochs.isDurable()) {
      if (deferredQueries.put(sender, query) == null) {
        group.host.sharedLog().runWhenDurable(() -> answerDeferredQuery(sender));
      }
    } else if (query.fenceTerm() <= group.store.getDurableTerm()) {
      group.sendMessage(sender, describeReplica(query.nonce()));
    }
  }

  /** Leaves the deferred queries unanswered, because the replica has lost its state. */
  void discardQueries() {
    deferredQueries.clear();
  }

  void onTick() {
    verifyIfCaughtUp();
    if (!group.store.isVerified()) {
      roundTicks++;
      sendQueries();
      queryAbsentLoops();
      finishRoundIfComplete();
    }
  }

  void handleReply(Address sender, long senderTerm, RecoveryReply reply) {
    if (!group.store.isVerified() && reply.nonce() == nonce) {
      round.putReply(sender, reply);
      highestTerm = Math.max(highestTerm, senderTerm);
      finishRoundIfComplete();
    }
  }

  private void answerDeferredQuery(Address sender) {
    RecoveryQuery query = deferredQueries.remove(sender);
    if (query != null) {
      answerQuery(sender, query);
    }
  }

  private RecoveryReply describeReplica(long queryNonce) {
    ReplicaLog log = group.log;
    return new RecoveryReply(
        queryNonce,
        incarnation,
        getTrust(),
        log.getEntries().getLastPosition(),
        group.repair.getStoredPosition(),
        log.getMembership(),
        log.getMembershipAt(log.getCommitIndex()).voters().equals(log.getMembership().voters()),
        log.getRecentMembers(),
        group.host.directory().getHosts(group.id),
        group.store.epochs.getStoredEpochs());
  }

  private Trust getTrust() {
    // An empty replica's entries prove nothing, since they may be from a deposed leader.
    if (group.store.getTrust() != Trust.UNVERIFIED) {
      return group.store.getTrust();
    }
    // A verified founder may have lost power before its first term or entry.
    boolean isVerifiedFounder =
        group.store.epochs.wasEverVerified() && !group.log.getMembership().voters().isEmpty();
    return !isVerifiedFounder
            && (isCreatedEmpty || group.repair.getStoredPosition().equals(LogPosition.START))
        ? Trust.EMPTY
        : Trust.UNVERIFIED;
  }

  /** An overdue round also refreshes its replies, since a member may have caught up meanwhile. */
  private void sendQueries() {
    boolean isRefreshDue = roundTicks > 0 && roundTicks % REFRESH_INTERVAL_TICKS == 0;
    for (Address contact : contacts) {
      if (isRefreshDue || !round.hasReplicaReplied(contact)) {
        group.sendMessage(contact, new RecoveryQuery(nonce, fenceTerm));
      }
    }
  }

  /** A node that was replaced may run fewer loops than before, and answers for those it lacks. */
  private void queryAbsentLoops() {
    for (Address contact : contacts) {
      if (contact.loop() > 0 && roundTicks > 1 && !round.hasReplicaReplied(contact)) {
        group.sendMessage(contact.getProcess(), new AbsentLoopQuery(nonce, contact));
      }
    }
  }

  private void finishRoundIfComplete() {
    round.putReply(self, describeReplica(nonce));
    Map.Entry<Address, RecoveryReply> best = round.getBest();
    missingNodes = round.findMissingNodes(group.host.directory());
    addContacts(missingNodes);
    isVoterInBestLog = best.getValue().membership().voters().contains(self);
    if (best.getValue().membership().voters().isEmpty()) {
      isBlockedByDamage = group.repair.isDamaged();
      return;
    }
    boolean isComplete =
        missingNodes.isEmpty()
            || round.confirmsNonVoter()
            || (fenceTerm > 0 && round.hasIntactMajority());
    if (!isComplete) {
      fenceIfOverdue();
      return;
    }
    isBlockedByDamage = round.mayLackCommittedEntries();
    isBlockedByEmptyMajority = round.hasEmptyMajority();
    boolean isStable = round.isStableSince(previousRound);
    startRound();
    if (isBlockedByDamage) {
      group.repair.sendEntriesAfter(best.getValue().lastPosition(), best.getKey());
    } else if (isBlockedByEmptyMajority) {
      group.host.incrementCounter("replication.empty_majority_rounds");
    } else if (claimedEpoch != group.store.epochs.getLocalEpoch()) {
      claimNextEpoch();
      sendQueries();
    } else if (isStable && isInEarlierGeneration()) {
      enterLatestGeneration();
    } else if (isStable) {
      adoptFloor(best.getValue().lastPosition());
    } else {
      sendQueries();
    }
  }

  private void fenceIfOverdue() {
    if (fenceTerm == 0
        && roundTicks >= FENCE_DELAY_TICKS
        && (floor == null || group.getLeaderAddress() == null)
        && round.hasIntactMajority()) {
      if (isInEarlierGeneration()) {
        enterLatestGeneration();
        return;
      }
      group.host.incrementCounter("replication.recovery_fences");
      fenceTerm = Math.max(highestTerm, group.store.getTerm()) + 1;
      group.enterTerm(fenceTerm, self);
      startRound();
      sendQueries();
    }
  }

  /** Only a damaged replica stays in its generation after a message of a later one. */
  private boolean isInEarlierGeneration() {
    return Generations.getGeneration(highestTerm)
        > Generations.getGeneration(group.store.getTerm());
  }

  /** Empties the replica, which then starts another recovery. */
  private void enterLatestGeneration() {
    group.requireGeneration(Generations.getGeneration(highestTerm), List.copyOf(contacts));
  }

  private void claimNextEpoch() {
    claimedEpoch = group.store.epochs.getLocalEpoch() + 1;
    group.store.epochs.setLocalEpoch(claimedEpoch);
  }

  private void startRound() {
    previousRound = round;
    round = new RecoveryRound(self);
    roundTicks = 0;
    nonce++;
  }

  /**
   * A later round replaces the floor, which may have been an unsynced entry that no longer exists.
   */
  private void adoptFloor(LogPosition position) {
    if (floor == null) {
      // A vote for itself, without a campaign, is an abstention.
      if (highestTerm > group.store.getTerm()) {
        group.enterTerm(highestTerm, self);
      } else {
        group.store.saveTermAndVote(group.store.getTerm(), self);
      }
    }
    floor = position;
    verifyIfCaughtUp();
  }

  private void verifyIfCaughtUp() {
    if (!group.store.isVerified()
        && floor != null
        && !group.repair.isSnapshotUnloaded()
        && group.log.getEntries().getLastPosition().isAtLeast(floor)) {
      group.host.incrementCounter("replication.verified_by_peers");
      group.markVerified();
    }
  }
}

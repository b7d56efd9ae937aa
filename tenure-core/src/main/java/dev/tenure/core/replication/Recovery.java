package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.RecoveryQuery;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import java.util.Collections;
import java.util.Comparator;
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
 *   <li>No floor: it accepts entries, but does not vote, and its replies are not binding.
 *   <li>Below the floor: it has adopted the highest term and abstains in it. Its replies are
 *       binding, and it votes as if its log ended at the floor, so a group in which every replica
 *       is recovering can still elect the most up-to-date one.
 *   <li>Verified: its log has reached the floor, and it is an ordinary replica.
 * </ol>
 *
 * <p>A new group starts in the same way, since a founder cannot tell a first start from a wiped
 * disk.
 */
final class Recovery {
  private final RaftGroup group;
  private final long incarnation;
  private final Set<Address> contacts = new TreeSet<>();
  private final Map<Address, RecoveryReply> replies = new TreeMap<>();
  private Map<Address, RecoveryReply> previousReplies = Map.of();
  private long nonce;
  private long highestTerm;
  private @Nullable LogPosition floor;

  Recovery(RaftGroup group) {
    this.group = group;
    incarnation = group.host.environment().random().nextLong() | 1;
    nonce = group.host.environment().random().nextLong();
  }

  /** Returns whether the replica's term is at least any that it ever voted or acknowledged in. */
  boolean isTermKnown() {
    return group.store.isVerified() || floor != null;
  }

  boolean permitsVoteFor(LogPosition candidatePosition) {
    return group.store.isVerified() || (floor != null && candidatePosition.isAtLeast(floor));
  }

  /** Queries {@code addresses} too, which is how a replica without a membership finds its group. */
  void addContacts(List<Address> addresses) {
    if (group.store.isVerified()) {
      return;
    }
    for (Address address : addresses) {
      if (!address.equals(group.host.getLocalAddress()) && contacts.add(address)) {
        group.sendMessage(address, new RecoveryQuery(nonce));
      }
    }
  }

  RecoveryReply answerQuery(Address sender, RecoveryQuery query) {
    addContacts(List.of(sender));
    return describeReplica(query.nonce());
  }

  void onTick() {
    verifyIfCaughtUp();
    if (!group.store.isVerified()) {
      sendQueries();
      finishRoundIfComplete();
    }
  }

  void handleReply(Address sender, long senderTerm, RecoveryReply reply) {
    if (!group.store.isVerified() && reply.nonce() == nonce && !hasReplicaReplied(sender)) {
      replies.put(sender, reply);
      highestTerm = Math.max(highestTerm, senderTerm);
      finishRoundIfComplete();
    }
  }

  private RecoveryReply describeReplica(long queryNonce) {
    return new RecoveryReply(
        queryNonce,
        incarnation,
        group.log.getEntries().getLastPosition(),
        group.log.getMembership(),
        group.log.getRecentMembers());
  }

  private void sendQueries() {
    for (Address contact : contacts) {
      if (!hasReplicaReplied(contact)) {
        group.sendMessage(contact, new RecoveryQuery(nonce));
      }
    }
  }

  private boolean hasReplicaReplied(Address member) {
    RecoveryReply reply = replies.get(member);
    return reply != null && reply.hasReplica();
  }

  private void finishRoundIfComplete() {
    replies.put(group.host.getLocalAddress(), describeReplica(nonce));
    RecoveryReply best =
        Collections.max(
            replies.values(),
            Comparator.comparing(RecoveryReply::lastPosition)
                .thenComparingInt(reply -> reply.recentMembers().size()));
    addContacts(best.recentMembers());
    if (!haveAllMembersReplied(best) && !isConfirmedNonVoter(best)) {
      return;
    }
    boolean isStable = isRoundStable(best);
    previousReplies = new TreeMap<>(replies);
    replies.clear();
    nonce++;
    if (isStable) {
      adoptFloor(best.lastPosition());
    } else {
      sendQueries();
    }
  }

  /**
   * A majority is not enough: the one member left out may be a candidate that holds this replica's
   * forgotten vote. A voter without a replica does not count, since the group may have moved on.
   */
  private boolean haveAllMembersReplied(RecoveryReply best) {
    List<Address> voters = best.membership().voters();
    return !voters.isEmpty()
        && voters.stream().allMatch(this::hasReplicaReplied)
        && replies.keySet().containsAll(best.recentMembers());
  }

  /**
   * Lets a new member replace a dead one. Even if an uncommitted membership made this replica a
   * voter, each majority of that membership includes a majority of the odd number of other voters.
   */
  private boolean isConfirmedNonVoter(RecoveryReply best) {
    List<Address> voters = best.membership().voters();
    return voters.size() % 2 == 1
        && !voters.contains(group.host.getLocalAddress())
        && best.membership().hasMajority(this::hasReplicaReplied);
  }

  /**
   * A round is not atomic: between two replies, a leader can commit an entry with this replica's
   * forgotten acknowledgment, and then crash before its own sync. So a round counts only if no
   * member has restarted since the round before it.
   */
  private boolean isRoundStable(RecoveryReply best) {
    for (Address member : best.recentMembers()) {
      RecoveryReply current = replies.get(member);
      RecoveryReply previous = previousReplies.get(member);
      if (current != null
          && (previous == null || previous.incarnation() != current.incarnation())) {
        return false;
      }
    }
    return true;
  }

  /**
   * A later round replaces the floor, which may have been an unsynced entry that no longer exists.
   */
  private void adoptFloor(LogPosition position) {
    if (floor == null) {
      // A vote for itself, without a campaign, is an abstention.
      if (highestTerm > group.store.getTerm()) {
        group.enterTerm(highestTerm, group.host.getLocalAddress());
      } else {
        group.store.saveTermAndVote(group.store.getTerm(), group.host.getLocalAddress());
      }
    }
    floor = position;
    verifyIfCaughtUp();
  }

  private void verifyIfCaughtUp() {
    if (!group.store.isVerified()
        && floor != null
        && group.log.getEntries().getLastPosition().isAtLeast(floor)) {
      group.host.incrementCounter("replication.verified_by_peers");
      group.store.saveVerified(true);
    }
  }
}

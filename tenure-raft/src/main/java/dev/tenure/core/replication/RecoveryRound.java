package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.replication.RaftMessage.RecoveryReply;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The replies to one round of {@link Recovery} queries, the local one included, and their proof.
 */
final class RecoveryRound {
  private final Address self;
  private final Map<Address, RecoveryReply> replies = new TreeMap<>();

  RecoveryRound(Address self) {
    this.self = self;
  }

  void putReply(Address sender, RecoveryReply reply) {
    replies.put(sender, reply);
  }

  boolean hasReplicaReplied(Address member) {
    return testReplica(member, _ -> true);
  }

  /** Returns the node with the most up-to-date log, and its reply. */
  Map.Entry<Address, RecoveryReply> getBest() {
    return Collections.max(
        replies.entrySet(),
        Map.Entry.comparingByValue(
            Comparator.comparing(RecoveryReply::lastPosition)
                .thenComparingInt(reply -> reply.recentMembers().size())));
  }

  /**
   * Returns the nodes whose replies would complete the round. A majority is not enough: the one
   * member left out may be a candidate that holds this replica's forgotten vote. A voter without a
   * replica does not count, since the group may have moved on.
   *
   * <p>The best membership may itself be rolled back, unless a verified replica confirms it. So the
   * hosts in this node's map are awaited too. Voters that are so few that all may be old copies
   * have no witness, and their maps may be as old as their logs. They also await the seeds, and the
   * hosts in the seeds' maps.
   */
  Set<Address> findMissingNodes(GroupDirectory directory) {
    RecoveryReply best = getBest().getValue();
    List<Address> voters = best.membership().voters();
    Set<Address> missingNodes = new TreeSet<>(best.recentMembers());
    boolean isUnconfirmed = voters.stream().noneMatch(this::isVerified);
    if (isUnconfirmed
        && voters.contains(self)
        && voters.size() <= directory.getToleratedFaultCount()) {
      missingNodes.addAll(directory.getSeeds());
      replies.values().forEach(reply -> missingNodes.addAll(reply.mappedHosts()));
    } else if (isUnconfirmed) {
      missingNodes.addAll(Objects.requireNonNull(replies.get(self)).mappedHosts());
    }
    missingNodes.removeAll(replies.keySet());
    voters.stream().filter(voter -> !hasReplicaReplied(voter)).forEach(missingNodes::add);
    return missingNodes;
  }

  /**
   * Lets a new member replace a dead one. Even if an uncommitted membership made this replica a
   * voter, each majority of that membership includes a majority of the odd number of other voters.
   */
  boolean confirmsNonVoter() {
    Membership membership = getBest().getValue().membership();
    return !membership.voters().contains(self) && hasIntactMajority(membership);
  }

  /**
   * Returns whether a majority of the voters has lost its disks since the group started. The best
   * log may then be that of a member that left long ago, with a membership that is as old.
   */
  boolean hasEmptyMajority() {
    RecoveryReply best = getBest().getValue();
    return !best.lastPosition().equals(LogPosition.START)
        && best.membership()
            .hasMajority(voter -> testReplica(voter, reply -> reply.trust() == Trust.EMPTY));
  }

  /** Returns whether other voters can stand in for the silent members, once they are fenced. */
  boolean hasIntactMajority() {
    RecoveryReply best = getBest().getValue();
    return best.isMembershipCommitted() && hasIntactMajority(best.membership());
  }

  /**
   * Returns whether a majority may have acknowledged an entry that the best log lacks. An empty
   * replica may have held whatever a damaged one did.
   */
  boolean mayLackCommittedEntries() {
    RecoveryReply best = getBest().getValue();
    Predicate<RecoveryReply> hasLostMore =
        reply -> !best.lastPosition().isAtLeast(reply.storedPosition());
    List<Address> voters = best.membership().voters();
    return voters.stream().anyMatch(voter -> testReplica(voter, hasLostMore))
        && best.membership()
            .hasMajority(
                voter -> testReplica(voter, hasLostMore.or(reply -> reply.trust() == Trust.EMPTY)));
  }

  /**
   * A round is not atomic: between two replies, a leader can commit an entry with this replica's
   * forgotten acknowledgment, and then crash before its own sync. So a round counts only if no
   * member has restarted since the round before it.
   */
  boolean isStableSince(RecoveryRound previousRound) {
    for (Address member : getBest().getValue().recentMembers()) {
      RecoveryReply current = replies.get(member);
      RecoveryReply previous = previousRound.replies.get(member);
      if (current != null
          && (previous == null || previous.incarnation() != current.incarnation())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether other intact voters are a majority. With an odd number of voters, one of them
   * is then in every majority of {@code membership} and of the next.
   *
   * <p>While a voter is silent, only verified ones are intact. Another may be a second old copy,
   * and lack an entry that it and this replica acknowledged to the silent one. If all voters have
   * replied, every majority includes one that is no old copy, since those are a minority.
   */
  private boolean hasIntactMajority(Membership membership) {
    Predicate<RecoveryReply> isIntact =
        membership.voters().stream().allMatch(this::hasReplicaReplied)
            ? reply -> !reply.isDamaged() && reply.trust() != Trust.EMPTY
            : reply -> reply.trust() == Trust.VERIFIED;
    return membership.voters().size() % 2 == 1
        && membership.hasMajority(voter -> !voter.equals(self) && testReplica(voter, isIntact));
  }

  private boolean isVerified(Address member) {
    return testReplica(member, reply -> reply.trust() == Trust.VERIFIED);
  }

  private boolean testReplica(Address member, Predicate<RecoveryReply> condition) {
    RecoveryReply reply = replies.get(member);
    return reply != null && reply.hasReplica() && condition.test(reply);
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves a group to a target set of voters. Each step changes one member, and starts only when the
 * step before it has committed, so the majorities of any two memberships in use overlap.
 *
 * <p>Each step records the goal's version in the log, and a goal that needs no step is recorded
 * too. No later leader then pursues an older goal.
 */
final class MembershipChange {
  private final RaftGroup group;
  private final Leader leader;
  private final List<Address> targetVoters;
  private final long version;

  MembershipChange(RaftGroup group, Leader leader, List<Address> targetVoters, long version) {
    this.group = group;
    this.leader = leader;
    this.targetVoters = List.copyOf(targetVoters);
    this.version = version;
  }

  /**
   * Takes the next step if one is possible now. Returns whether the goal is reached or obsolete.
   */
  boolean advanceChange() {
    ReplicaLog log = group.log;
    if (getMembershipIndex() > log.getCommitIndex()) {
      return false;
    }
    Membership current = log.getMembership();
    if (current.version() > version) {
      group.host.incrementCounter("replication.stale_goals_ignored");
      return true;
    }
    Membership next = planStep(current);
    if (next != null) {
      if (next.hasMajority(leader::isAvailable)) {
        group.host.incrementCounter("replication.membership_steps");
        leader.appendMembership(next.withVersion(version));
      }
      return false;
    }
    if (!current.voters().containsAll(targetVoters)) {
      return false;
    }
    if (targetVoters.contains(group.host.getLocalAddress())) {
      return true;
    }
    // The first voter is the preferred leader, so any other successor would hand over again.
    Address preferred = targetVoters.getFirst();
    leader.transferLeadership(
        leader.isCaughtUp(preferred) ? preferred::equals : targetVoters::contains);
    return false;
  }

  private @Nullable Membership planStep(Membership current) {
    for (Address learner : current.learners()) {
      if (!targetVoters.contains(learner)) {
        return current.removeMember(learner);
      }
    }
    Address leavingVoter = findLeavingVoter(current);
    if (leavingVoter != null && shouldRemoveNow(current, leavingVoter)) {
      return current.removeMember(leavingVoter);
    }
    for (Address target : targetVoters) {
      if (!current.getMembers().contains(target)) {
        return current.addLearner(target);
      }
      if (current.learners().contains(target) && canPromote(target)) {
        return current.promoteLearner(target);
      }
    }
    return current.version() < version ? current : null;
  }

  /**
   * A learner must have stored a membership that names it. Until then its node may delete it, on an
   * order that predates its admission.
   */
  private boolean canPromote(Address learner) {
    return leader.isCaughtUp(learner) && leader.hasStored(learner, getMembershipIndex());
  }

  private long getMembershipIndex() {
    return group.log.getMembershipIndexAt(group.log.getLastIndex());
  }

  /**
   * Returns another voter that is not in the target, preferring one that has been replaced within
   * its process, and then an unavailable one.
   */
  private @Nullable Address findLeavingVoter(Membership current) {
    return current.voters().stream()
        .filter(
            voter -> !targetVoters.contains(voter) && !voter.equals(group.host.getLocalAddress()))
        .min(
            Comparator.<Address, Boolean>comparing(voter -> !current.hasSibling(voter))
                .thenComparing(leader::isAvailable))
        .orElse(null);
  }

  /**
   * A voter normally leaves once its replacement votes. With an even number of voters, a dead one
   * leaves first: that costs no fault tolerance, and {@link Recovery} of the learner would wait for
   * it.
   */
  private boolean shouldRemoveNow(Membership current, Address voter) {
    int voterCount = current.countProcesses();
    return current.hasSibling(voter)
        || voterCount > targetVoters.size()
        || (voterCount % 2 == 0 && !leader.isAvailable(voter));
  }
}

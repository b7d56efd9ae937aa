package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The members of a group. Learners receive the log but count toward no majority. A membership takes
 * effect when it is appended, and differs from its predecessor by at most one voter.
 *
 * <p>A majority is one of processes. Two voters share a process only while a replica moves between
 * its loops. They then have one vote, which takes both, so each majority is also one of the
 * memberships before and after the move, and the loss of any one process still leaves a majority.
 *
 * @param version that of the goal toward which this membership is a step, or 0 before the first
 *     goal. It never decreases along a log
 */
record Membership(List<Address> voters, List<Address> learners, long version) implements Message {
  /** The membership of a replica that has yet to receive anything. */
  static final Membership UNKNOWN = new Membership(List.of(), List.of(), 0);

  Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  static Membership readFrom(ByteReader reader) {
    return new Membership(
        reader.readList(Address::readFrom),
        reader.readList(Address::readFrom),
        reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeList(voters, Address::writeTo)
        .writeList(learners, Address::writeTo)
        .writeVarLong(version);
  }

  List<Address> getMembers() {
    List<Address> members = new ArrayList<>(voters);
    members.addAll(learners);
    return members;
  }

  /** Returns whether all voters of a majority of the processes satisfy {@code condition}. */
  boolean hasMajority(Predicate<Address> condition) {
    int failedCount = countProcesses(voter -> !condition.test(voter));
    return 2 * failedCount < countProcesses();
  }

  int countProcesses() {
    return countProcesses(_ -> true);
  }

  /** Returns whether another voter is in the process of {@code voter}. */
  boolean hasSibling(Address voter) {
    return voters.stream()
        .anyMatch(other -> !other.equals(voter) && other.sharesProcessWith(voter));
  }

  Membership addLearner(Address member) {
    return new Membership(voters, copyWith(learners, member), version);
  }

  Membership promoteLearner(Address member) {
    return new Membership(copyWith(voters, member), copyWithout(learners, member), version);
  }

  Membership removeMember(Address member) {
    return new Membership(copyWithout(voters, member), copyWithout(learners, member), version);
  }

  Membership withVersion(long newVersion) {
    return new Membership(voters, learners, newVersion);
  }

  /** Returns the number of processes that have a voter for which {@code condition} holds. */
  private int countProcesses(Predicate<Address> condition) {
    int count = 0;
    for (int index = 0; index < voters.size(); index++) {
      Address voter = voters.get(index);
      boolean isNewProcess = condition.test(voter);
      for (int earlier = 0; earlier < index && isNewProcess; earlier++) {
        isNewProcess =
            !(voters.get(earlier).sharesProcessWith(voter) && condition.test(voters.get(earlier)));
      }
      count += isNewProcess ? 1 : 0;
    }
    return count;
  }

  private static List<Address> copyWith(List<Address> members, Address member) {
    List<Address> copy = new ArrayList<>(members);
    copy.add(member);
    return copy;
  }

  private static List<Address> copyWithout(List<Address> members, Address member) {
    return members.stream().filter(other -> !other.equals(member)).toList();
  }
}

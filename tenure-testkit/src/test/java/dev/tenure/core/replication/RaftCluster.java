package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.testkit.simulation.Packet;
import dev.tenure.testkit.simulation.PacketFilter;
import dev.tenure.testkit.simulation.SimulatedNetwork;
import dev.tenure.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Simulated {@link RaftNode}s, and what their groups have committed. */
final class RaftCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Simulation simulation;
  final SimulatedNetwork network;
  final Counters counters = new Counters();
  final List<RaftNode> nodes = new ArrayList<>();

  private final Map<Integer, CheckedStateMachine.History> histories = new HashMap<>();
  private final Map<Integer, GroupStatus> latestStatuses = new HashMap<>();
  private long nextValue = 1;

  RaftCluster(long seed, int nodeCount) {
    simulation = new Simulation(seed);
    network = new SimulatedNetwork(simulation);
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new RaftNode(this, new Address("node", index)));
    }
    nodes.forEach(RaftNode::restartProcess);
  }

  static List<Address> getAddresses(List<RaftNode> members) {
    return members.stream().map(node -> node.address).toList();
  }

  CheckedStateMachine.History getHistory(int group) {
    return histories.computeIfAbsent(group, _ -> new CheckedStateMachine.History());
  }

  long getCount(String counter) {
    return counters.getCounter(counter).getValue();
  }

  void recordStatus(GroupStatus status) {
    latestStatuses.merge(
        status.group(),
        status,
        (known, _) -> status.membershipIndex() > known.membershipIndex() ? status : known);
  }

  /** Returns the latest membership that any replica has reported as committed. */
  Membership getMembership(int group) {
    GroupStatus status = latestStatuses.get(group);
    return new Membership(status.voters(), status.learners(), status.committedGoalVersion());
  }

  void createGroup(int group, List<RaftNode> founders) {
    founders.forEach(node -> node.host.createGroup(group, getAddresses(founders)));
    awaitConvergence(group);
  }

  void isolateNode(RaftNode node) {
    network.partition(List.of(node.address), getAddresses(nodes));
  }

  /** Withholds the messages of {@code type} from {@code sender} to {@code destination}. */
  PacketFilter holdMessages(
      RaftNode sender, RaftNode destination, Class<? extends RaftMessage> type) {
    return holdMessages(sender, destination, type::isInstance);
  }

  PacketFilter holdMessages(
      RaftNode sender, RaftNode destination, Predicate<RaftMessage> condition) {
    return network.holdPackets(packet ->
        packet.sender().equals(sender.address)
            && packet.destination().equals(destination.address)
            && condition.test(Envelope.readFrom(packet.openPayload()).body()));
  }

  /** Delivers {@code message} as if {@code sender} had sent it, in the epoch of its first disk. */
  void injectMessage(RaftNode sender, RaftNode destination, Envelope message) {
    Envelope envelope = new Envelope(message.group(), message.term(), 1, message.body());
    network.injectPacket(
        new Packet(sender.address, destination.address, Channel.REPLICATION, envelope.encode()));
  }

  void runForMs(long durationMs) {
    simulation.runFor(Duration.ofMillis(durationMs));
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, TIMEOUT))
        .as(() -> "condition holds within " + TIMEOUT + ":\n" + nodes)
        .isTrue();
  }

  RaftNode awaitLeader(int group) {
    runUntil(() -> findLeader(group).isPresent());
    return findLeader(group).orElseThrow();
  }

  Optional<RaftNode> findLeader(int group) {
    return nodes.stream()
        .filter(node -> node.isLeader(group))
        .max(Comparator.comparingLong(node -> node.host.getStatus(group).term()));
  }

  void setNextValue(long value) {
    nextValue = value;
  }

  long proposeValue(RaftNode leader, int group, int paddingBytes) {
    leader.getStateMachine(group).proposeValue(nextValue, paddingBytes);
    return nextValue++;
  }

  /** Proposes values to the leader until one commits. */
  void commitValue(int group) {
    List<Long> values = getHistory(group).values;
    for (int attempt = 0; attempt < 20; attempt++) {
      RaftNode leader = awaitLeader(group);
      long value = proposeValue(leader, group, 200);
      runUntil(() -> (!values.isEmpty() && values.getLast() == value) || !leader.isLeader(group));
      if (leader.isLeader(group)) {
        return;
      }
    }
    throw new AssertionError("20 successive leaders committed nothing:\n" + nodes);
  }

  /** Commits a value, and waits until every voter is verified and has the exact, latest state. */
  void awaitConvergence(int group) {
    commitValue(group);
    List<RaftNode> voters =
        nodes.stream()
            .filter(node -> getMembership(group).voters().contains(node.address))
            .toList();
    for (RaftNode node : voters) {
      runUntil(() ->
          node.getStateMachine(group).getAppliedCount() == getHistory(group).values.size()
              && !node.host.getStatus(group).isRecovering());
      node.getStateMachine(group).assertStateIsExact();
    }
  }
}

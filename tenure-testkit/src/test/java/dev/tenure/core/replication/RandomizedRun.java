package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.testkit.simulation.NetworkConditions;
import dev.tenure.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One seeded run: phases of load under random faults, each followed by healing, after which every
 * group must converge. In each phase one node, the victim, may lose or corrupt synced data.
 */
final class RandomizedRun {
  private static final int NODE_COUNT = 6;
  private static final int GROUP_COUNT = 3;
  private static final int PHASE_COUNT = 3;
  private static final int STEPS_PER_PHASE = 300;

  private final RaftCluster cluster;
  private final RandomGenerator random;
  private final Map<Integer, List<Address>> targetVoters = new TreeMap<>();
  private long goalVersion;
  private RaftNode victim;
  private SimulatedDisk.Image victimImage;

  RandomizedRun(long seed) {
    cluster = new RaftCluster(seed, NODE_COUNT);
    random = cluster.simulation.splitRandom();
  }

  RaftCluster executeRun() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      List<RaftNode> founders = drawNodes(random.nextInt(4) == 0 ? 5 : 3);
      targetVoters.put(group, RaftCluster.getAddresses(founders));
      cluster.createGroup(group, founders);
    }
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      runFaultPhase();
      healFaults();
      awaitConvergence();
    }
    return cluster;
  }

  private void runFaultPhase() {
    victim = drawNode();
    victimImage = victim.disk.copyImage();
    double probability = random.nextBoolean() ? 0.01 : random.nextDouble(0.2);
    cluster.network.setConditions(
        new NetworkConditions(
            Duration.ofMillis(random.nextInt(1, 8)),
            probability,
            probability,
            probability,
            Duration.ofSeconds(2)));
    int stepsPerFault = random.nextInt(3, 20);
    int idleFromStep = random.nextInt(4) == 0 ? 30 : STEPS_PER_PHASE;
    for (int step = 0; step < STEPS_PER_PHASE; step++) {
      if (step < idleFromStep || step % 120 == 0) {
        submitLoad();
      }
      cluster.runForMs(random.nextInt(4));
      if (random.nextInt(stepsPerFault) == 0) {
        injectFault(drawNode());
      }
      if (step % 10 == 0) {
        reconcileMembers();
      }
      cluster.runForMs(random.nextInt(40));
    }
  }

  private void submitLoad() {
    // The last group is mostly idle, so that it would retain old segments if it could.
    int activeGroupCount = random.nextInt(100) == 0 ? GROUP_COUNT : GROUP_COUNT - 1;
    for (int group = 0; group < activeGroupCount; group++) {
      for (RaftNode node : cluster.nodes) {
        while (node.isLeader(group) && random.nextBoolean()) {
          cluster.proposeValue(
              node, group, random.nextInt(random.nextInt(100) == 0 ? 12_000 : 400));
        }
        if (node.isLeader(group) && random.nextBoolean()) {
          node.getStateMachine(group).startRead();
        }
      }
    }
  }

  private void injectFault(RaftNode node) {
    int group = random.nextInt(GROUP_COUNT);
    switch (random.nextInt(19)) {
      case 0 -> node.process.crash();
      case 1 -> node.losePower();
      case 2 -> node.restartProcess();
      case 3 -> node.process.pause();
      case 4 -> cluster.isolateNode(node);
      case 5 ->
          cluster.network.partitionOneWay(
              RaftCluster.getAddresses(drawNodes(2)), RaftCluster.getAddresses(drawNodes(3)));
      case 6 ->
          node.disk.setHealth(
              SimulatedDisk.Health.values()[random.nextInt(SimulatedDisk.Health.values().length)]);
      case 7, 8 -> damageVictim();
      case 9 -> victimImage = victim.disk.copyImage();
      case 10 -> {
        goalVersion++;
        targetVoters.put(group, RaftCluster.getAddresses(drawNodes(random.nextInt(3, 6))));
      }
      case 11 ->
          cluster
              .findLeader(group)
              .ifPresent(leader -> leader.host.transferLeadership(group, node.address));
      case 12 -> {
        cluster.nodes.forEach(RaftNode::losePower);
        healFaults();
      }
      case 13, 14 -> healNode(node);
      case 15 ->
          cluster.nodes.stream()
              .filter(RaftNode::isRunning)
              .forEach(running -> running.host.suspectLeader(group));
      default -> healFaults();
    }
  }

  private void damageVictim() {
    victim.process.crash();
    switch (random.nextInt(3)) {
      case 0 -> victim.disk.eraseFiles();
      case 1 -> victim.disk.restoreImage(victimImage);
      default -> victim.disk.corruptFiles();
    }
    victim.restartProcess();
    reconcileMembers();
  }

  private void healFaults() {
    cluster.network.healPartitions();
    cluster.nodes.forEach(RandomizedRun::healNode);
  }

  private static void healNode(RaftNode node) {
    node.disk.setHealth(SimulatedDisk.Health.WORKING);
    if (node.process.isCrashed()) {
      node.restartProcess();
    } else {
      node.process.resume();
    }
  }

  /** Does what placement does: hosts the members, deletes other replicas, and repeats the goal. */
  private void reconcileMembers() {
    targetVoters.forEach((group, voters) -> {
      List<Address> members = cluster.getMembership(group).getMembers();
      for (RaftNode node : cluster.nodes.stream().filter(RaftNode::isRunning).toList()) {
        if (voters.contains(node.address) || members.contains(node.address)) {
          node.host.joinGroup(group, members);
          node.host.changeMembers(group, voters, goalVersion);
        } else if (random.nextInt(4) == 0) {
          node.host.removeGroup(group);
        }
      }
    });
  }

  private void awaitConvergence() {
    cluster.network.setConditions(NetworkConditions.RELIABLE);
    int stableRoundCount = 0;
    for (int round = 0; stableRoundCount < 2; round++) {
      assertThat(round)
          .as(() -> "rounds to reach " + targetVoters + ":\n" + cluster.nodes)
          .isLessThan(50);
      reconcileMembers();
      targetVoters.keySet().forEach(cluster::commitValue);
      cluster.runForMs(200);
      stableRoundCount =
          targetVoters.keySet().stream().allMatch(this::hasTargetMembership)
              ? stableRoundCount + 1
              : 0;
    }
    targetVoters.keySet().forEach(cluster::awaitConvergence);
    cluster.runForMs(100);
  }

  private boolean hasTargetMembership(int group) {
    Membership membership = cluster.getMembership(group);
    return membership.learners().isEmpty()
        && new HashSet<>(membership.voters()).equals(new HashSet<>(targetVoters.get(group)));
  }

  private RaftNode drawNode() {
    return cluster.nodes.get(random.nextInt(NODE_COUNT));
  }

  private List<RaftNode> drawNodes(int count) {
    List<RaftNode> shuffled = new ArrayList<>(cluster.nodes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }
}

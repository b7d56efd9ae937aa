package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import java.util.List;

/** One converged group of three voters, led by {@code leader}, and two nodes that host nothing. */
abstract class ThreeVoterScenario {
  static final int GROUP = 0;

  final RaftCluster cluster = new RaftCluster(1, 5);
  final RaftNode leader = cluster.nodes.get(0);
  final RaftNode second = cluster.nodes.get(1);
  final RaftNode third = cluster.nodes.get(2);
  final RaftNode spare = cluster.nodes.get(3);
  final List<RaftNode> voters = List.of(leader, second, third);
  long goalVersion;

  ThreeVoterScenario() {
    cluster.createGroup(GROUP, voters);
  }

  final List<Long> getCommittedValues() {
    return cluster.getHistory(GROUP).values;
  }

  static GroupStatus getStatus(RaftNode node) {
    return node.host.getStatus(GROUP);
  }

  final void restartWithEmptyDisk(RaftNode node) {
    node.process.crash();
    node.disk.eraseFiles();
    node.restartProcess();
    node.host.joinGroup(GROUP, RaftCluster.getAddresses(voters));
  }

  final void assertNoNewLeader() {
    long electionCount = cluster.getCount("replication.elections_won");
    cluster.runForMs(5_000);
    assertThat(cluster.getCount("replication.elections_won"))
        .as("elections won")
        .isEqualTo(electionCount);
  }

  final void changeVoters(List<RaftNode> targetNodes) {
    List<Address> target = RaftCluster.getAddresses(targetNodes);
    targetNodes.forEach(node -> node.host.joinGroup(GROUP, target));
    for (int attempt = 0; attempt < 5; attempt++) {
      cluster.awaitLeader(GROUP).host.changeMembers(GROUP, target, ++goalVersion);
      cluster.runForMs(1_000);
    }
    assertThat(cluster.getMembership(GROUP).voters()).containsExactlyInAnyOrderElementsOf(target);
  }
}

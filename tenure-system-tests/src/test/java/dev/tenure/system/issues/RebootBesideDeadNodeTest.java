package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.environment.Address;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.system.Vertex;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A rebooted node cannot prove that its directory is not an old copy. */
class RebootBesideDeadNodeTest {
  @Test
  @ExpectedFailure(message = "no majority")
  void twoIntactNodesServeAfterAPlannedReboot() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class)).start();
    Ref<Vertex> vertex = cluster.getClient().create(Vertex::new, "v");
    cluster.getNodes().getFirst().crash();
    SimulatedNode node = cluster.getNodes().getLast();
    node.execute(() -> node.getNode().handOverLeadership(() -> {}));
    cluster.runFor(Duration.ofSeconds(5));

    node.losePower();
    node.restart();
    cluster.runFor(Duration.ofSeconds(30));

    cluster.awaitOutcome(cluster.getClient().submit(vertex, Vertex::getValue)).getOrThrow();
  }

  /** The uncommitted membership has four voters, of which two are verified. */
  @Test
  @ExpectedFailure(message = "no majority")
  void shardServesAfterTheDestinationOfAMoveRebootsBesideItsDeadSource() {
    readAfterInterruptedMove(_ -> {});
  }

  /**
   * The operator acts only if the verified voters are no majority of the committed ones. That of
   * the seeded simulations also counts a learner that reports its promotion.
   */
  @Test
  @ExpectedFailure(message = "no majority")
  void shardServesWithAnOperatorThatCountsOnlyCommittedVoters() {
    readAfterInterruptedMove(cluster -> declareDisksIntactIfNeeded(cluster, 0));
  }

  @Test
  void shardServesWithAnOperatorThatCountsThePromotedLearner() {
    readAfterInterruptedMove(cluster -> declareDisksIntactIfNeeded(cluster, 1));
  }

  private static void declareDisksIntactIfNeeded(
      SimulatedCluster cluster, int uncommittedVoterCount) {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    List<Address> voters = nodes.getFirst().getReplicaStatus(0).voters();
    long verifiedCount =
        nodes.stream()
            .filter(node ->
                voters.contains(node.getAddress()) && !node.getReplicaStatus(0).isRecovering())
            .count();
    if (2 * verifiedCount <= voters.size() + uncommittedVoterCount) {
      for (SimulatedNode node : nodes) {
        node.execute(() -> node.getNode().getReplicationHost().declareIntact(0));
      }
      cluster.runFor(Duration.ofSeconds(10));
    }
  }

  private static void readAfterInterruptedMove(Consumer<SimulatedCluster> operator) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Vertex.class))
            .configureNodes(config -> config.setShardCount(1).setBalancerEnabled(false))
            .start();
    Ref<Vertex> vertex = cluster.getClient().create(Vertex::new, "v");
    SimulatedNode destination = cluster.addNode();
    cluster.runFor(Duration.ofSeconds(5));
    SimulatedNode leader = cluster.awaitLeader(0);
    SimulatedNode source =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    MapEditCommands.commitEdit(
        cluster, new MapEditRequest.MoveReplica(0, source.getAddress(), destination.getAddress()));
    cluster.runUntil(
        () -> !leader.getReplicaStatus(0).learners().isEmpty(), "the learner is added");
    long lastIndex = leader.getReplicaStatus(0).lastIndex();
    cluster.runUntil(
        () -> leader.getReplicaStatus(0).lastIndex() > lastIndex, "the promotion is appended");

    source.crash();
    destination.losePower();
    cluster.runFor(Duration.ofSeconds(3));
    destination.restart();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(destination.getReplicaStatus(0).problem())
        .contains("unverified until [" + source.getAddress() + "]");
    operator.accept(cluster);

    cluster.awaitOutcome(cluster.getClient().submit(vertex, Vertex::getValue)).getOrThrow();
  }
}

package dev.tenure.server.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.LatencyHistogram;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeStatus;
import dev.tenure.core.placement.ReplicaReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leaderless shard has the replicas 1 to 3, and the retiring replicas 4 and 5. */
class RecoveryPlanTest {
  @Test
  void removedReplicasMakeNoMajority() {
    assertThat(RecoveryPlan.of(createStatus(1, 4, 5), 0, null).lostNodes())
        .isEqualTo(createAddresses(2, 3));
  }

  @Test
  void shardWithAMajorityIsRefused() {
    assertThatThrownBy(() -> RecoveryPlan.of(createStatus(1, 2, 4), 0, null))
        .hasMessageContaining("has not lost its majority");
  }

  @Test
  void requestedSurvivorMustAnswerAndBeMostRecent() {
    ClusterStatus status = createStatus(1, 4);
    Address mostRecent = createAddresses(4).getFirst();

    assertThat(RecoveryPlan.of(status, 0, null).survivor().node()).isEqualTo(mostRecent);
    assertThat(RecoveryPlan.of(status, 0, mostRecent).survivor().node()).isEqualTo(mostRecent);
    for (Address node : createAddresses(1, 2)) {
      assertThatThrownBy(() -> RecoveryPlan.of(status, 0, node))
          .hasMessageContaining("nothing was changed");
    }
  }

  /** A replica that holds parts of events reports an empty log, and refuses to be the survivor. */
  @Test
  void eachOfEquallyRecentReplicasCanBeRequested() {
    ClusterStatus status = createStatus(_ -> 0, 1, 4);

    for (Address node : createAddresses(1, 4)) {
      RecoveryPlan plan = RecoveryPlan.of(status, 0, node);
      assertThat(plan.survivor().node()).isEqualTo(node);
      assertThat(plan.resetNodes()).hasSize(1).doesNotContain(node);
    }
  }

  @Test
  void unconfirmedPlanDiscardsNoUnreachableReplica() {
    for (ClusterStatus status : List.of(createStatus(1), createStatus(_ -> 0, 1))) {
      assertThatThrownBy(RecoveryPlan.of(status, 0, null)::requireNoLostNodes)
          .hasMessageContainingAll("nothing was changed", "pass --survivor localhost:1");
    }
  }

  /** Each replica's last index is the port of its node. */
  private static ClusterStatus createStatus(Integer... reachablePorts) {
    return createStatus(Address::port, reachablePorts);
  }

  private static ClusterStatus createStatus(
      ToLongFunction<Address> lastIndexByNode, Integer... reachablePorts) {
    Assignment assignment =
        new Assignment(createAddresses(1, 2, 3), createAddresses(4, 5), 2, 2, 0);
    return new ClusterStatus(
        new ClusterMap(
            1, 2, PlacementPolicy.OWNERSHIP, 3, List.of(), List.of(assignment, assignment)),
        createAddresses(reachablePorts).stream()
            .collect(
                Collectors.toMap(
                    node -> node,
                    node -> createNodeStatus(node, lastIndexByNode.applyAsLong(node)))),
        Map.of());
  }

  private static NodeStatus createNodeStatus(Address node, long lastIndex) {
    ReplicaReport replica =
        new ReplicaReport(
            node,
            0,
            ReplicaReport.Role.LEADERLESS,
            1,
            1,
            lastIndex,
            1,
            2,
            false,
            0,
            0,
            0,
            new TreeMap<>());
    return new NodeStatus(
        node,
        "",
        "",
        "",
        1,
        2,
        List.of(replica),
        new TreeMap<>(),
        new TreeMap<>(),
        new LatencyHistogram().takeSnapshot());
  }

  private static List<Address> createAddresses(Integer... ports) {
    return Stream.of(ports).map(port -> new Address("localhost", port)).toList();
  }
}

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
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leaderless shard has the replicas 1 to 3, and the retiring replicas 4 and 5. */
class RecoveryPlanTest {
  @Test
  void removedReplicasMakeNoMajority() {
    assertThat(RecoveryPlan.of(createStatus(1, 4, 5), 0).lostNodes())
        .isEqualTo(createAddresses(2, 3));
  }

  @Test
  void shardWithAMajorityIsRefused() {
    assertThatThrownBy(() -> RecoveryPlan.of(createStatus(1, 2, 4), 0))
        .hasMessageContaining("has not lost its majority");
  }

  @Test
  void planWithAnotherSurvivorIsRefused() {
    RecoveryPlan plan = RecoveryPlan.of(createStatus(1), 0);

    plan.requireSurvivor(null);
    plan.requireSurvivor(plan.survivor().node());
    assertThatThrownBy(() -> plan.requireSurvivor(plan.lostNodes().getFirst()))
        .hasMessageContaining("nothing was changed");
  }

  @Test
  void emptySurvivorMustBeNamedWhileAHostIsSilent() {
    Address node = createAddresses(1).getFirst();
    ReplicaReport empty =
        new ReplicaReport(
            node,
            0,
            ReplicaReport.Role.CATCHING_UP,
            0,
            0,
            0,
            0,
            0,
            false,
            0,
            0,
            0,
            new TreeMap<>());
    RecoveryPlan plan = new RecoveryPlan(empty, createAddresses(2), createAddresses(3));

    assertThatThrownBy(() -> plan.requireSurvivor(null)).hasMessageContaining("may have data");
    plan.requireSurvivor(node);
    new RecoveryPlan(empty, createAddresses(2, 3), List.of()).requireSurvivor(null);
  }

  @Test
  void pausedHostWithALongerLogBecomesTheSurvivor() throws IOException {
    ClusterStatus status =
        RecoveryPlan.awaitSilentHosts(
            createStatus(1), 0, () -> createStatus(1, 4), Duration.ofSeconds(1));

    assertThat(RecoveryPlan.of(status, 0).survivor().node())
        .isEqualTo(createAddresses(4).getFirst());
  }

  @Test
  void survivorThatPausesDuringTheWaitIsNotReplaced() {
    Iterator<ClusterStatus> statuses = List.of(createStatus(1, 4), createStatus(1)).iterator();

    assertThatThrownBy(() ->
            RecoveryPlan.awaitSilentHosts(
                createStatus(1), 0, statuses::next, Duration.ofMinutes(1)))
        .hasMessageContaining("has stopped answering");
  }

  private static ClusterStatus createStatus(Integer... reachablePorts) {
    Assignment assignment =
        new Assignment(createAddresses(1, 2, 3), createAddresses(4, 5), 2, 2, 0);
    return new ClusterStatus(
        new ClusterMap(
            1, 2, PlacementPolicy.OWNERSHIP, 3, List.of(), List.of(assignment, assignment)),
        createAddresses(reachablePorts).stream()
            .collect(Collectors.toMap(node -> node, RecoveryPlanTest::createNodeStatus)),
        Map.of());
  }

  /** The replica's last index is the port of {@code node}. */
  private static NodeStatus createNodeStatus(Address node) {
    ReplicaReport replica =
        new ReplicaReport(
            node,
            0,
            ReplicaReport.Role.LEADERLESS,
            1,
            1,
            node.port(),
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

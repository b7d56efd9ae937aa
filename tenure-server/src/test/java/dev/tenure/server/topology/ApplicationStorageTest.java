package dev.tenure.server.topology;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeStatus;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One node with ten shards, and a storage limit of 80 MiB. */
class ApplicationStorageTest {
  private static final Address NODE = new Address("node", 1);
  private static final long MEBIBYTE = 1 << 20;

  @Test
  void deploymentNeedsFreeStorageOrFitsTheReserve() {
    assertThatCode(
            () -> {
              ApplicationStorage.requireRoomForDeployment(createStatus(50), 3 * MEBIBYTE);
              ApplicationStorage.requireRoomForDeployment(createStatus(100), MEBIBYTE);
            })
        .doesNotThrowAnyException();
    assertThatThrownBy(
            () -> ApplicationStorage.requireRoomForDeployment(createStatus(51), 3 * MEBIBYTE))
        .hasMessageContainingAll("not deployed", "storage full", "node:1", "each of 10 replicas");
  }

  @Test
  void addedShardsUseTheReserveOnlyOnce() {
    assertThatCode(
            () -> {
              ApplicationStorage.requireRoomForShards(createStatus(20), createMap(70), MEBIBYTE);
              ApplicationStorage.requireRoomForShards(createStatus(80), createMap(20), MEBIBYTE);
            })
        .doesNotThrowAnyException();
    assertThatThrownBy(() ->
            ApplicationStorage.requireRoomForShards(createStatus(20), createMap(71), MEBIBYTE))
        .hasMessageContainingAll("no shard was added", "each of 61 replicas");
    assertThatThrownBy(() ->
            ApplicationStorage.requireRoomForShards(createStatus(90), createMap(11), MEBIBYTE))
        .hasMessageContaining("no shard was added");
  }

  private static ClusterStatus createStatus(long usedMebibytes) {
    NodeStatus node = NodeStatus.ofProblem(NODE, "");
    node.gauges().put("store.used_bytes", usedMebibytes * MEBIBYTE);
    node.gauges().put("store.limit_bytes", 80 * MEBIBYTE);
    return new ClusterStatus(createMap(10), Map.of(NODE, node), Map.of());
  }

  private static ClusterMap createMap(int shardCount) {
    Assignment assignment = new Assignment(List.of(NODE), List.of(), 2, 2, 0);
    return new ClusterMap(
        1,
        2,
        PlacementPolicy.OWNERSHIP,
        1,
        List.of(),
        Collections.nCopies(shardCount + 1, assignment));
  }
}

package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import dev.tenure.core.unit.ShardLayout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthPlannerTest {
  @ParameterizedTest
  @CsvSource({"39, 1, 2", "39, 2, 2", "40, 2, 3", "38, 2, 3", "12, 10, 2"})
  void threeNodesGrowInCellsWithoutMovingAReplica(int nodeCount, int loopCount, int maxPeerCount) {
    ClusterModel model = new ClusterModel(createLoops(0, 3, loopCount), 6 * loopCount, 3);
    model.sweepUntilStable();

    model.addMembers(createLoops(3, nodeCount, loopCount));
    model.sweepUntilStable();

    int shardCount = 2 * nodeCount * loopCount;
    assertThat(model.map.shardLayout())
        .isEqualTo(new ShardLayout(6 * loopCount, shardCount, shardCount));
    assertThat(model.countPerNode(model::getLedShards)).containsOnly(2);
    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(6);
    assertThat(model.getCount("replicas_balanced")).isZero();
    assertThat(model.map.getProcesses())
        .allMatch(node -> countPeerProcesses(model.map, node) <= maxPeerCount);
  }

  @Test
  void addedShardsSpanTheZones() {
    List<Member> members =
        IntStream.range(0, 40)
            .mapToObj(index -> ClusterModel.createMember(index, "zone" + index % 3, "m" + index))
            .toList();
    ClusterModel model = new ClusterModel(members.subList(0, 3), 6, 3);
    model.sweepUntilStable();

    model.addMembers(members.subList(3, 40));
    model.sweepUntilStable();

    for (int shard : model.map.getShardIds()) {
      assertThat(model.getReplicas(shard)).extracting(Member::zone).doesNotHaveDuplicates();
    }
    assertThat(model.countPerNode(model::getLedShards)).hasSize(40).containsOnly(2);
    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(5, 6, 7);
  }

  @Test
  void nodesThatJoinOneByOneLeaveNoLoopIdleForLong() {
    ClusterModel model = ClusterModel.createSettled(3);
    for (int index = 3; index < 40; index++) {
      model.addMembers(ClusterModel.createMembers(index, index + 1));
      model.sweepUntilStable();
      assertThat(model.map.getShardCount()).isGreaterThanOrEqualTo(index + 1 - 2);
    }
    assertThat(model.countPerNode(model::getLedShards)).containsOnly(1, 2);
  }

  @Test
  void emptyAddedShardsAttractNoReplicaAsTheyOpen() {
    ClusterModel model = ClusterModel.createSettled(3);
    IntStream.range(0, 6).forEach(shard -> model.sizesBytes.put(shard, 50L << 20));
    model.addMembers(ClusterModel.createMembers(3, 9));

    while (model.map.shardLayout().openShardCount() < 18) {
      assertThat(model.runSweep()).isTrue();
    }

    assertThat(model.getCount("replicas_balanced")).isZero();
  }

  @Test
  void replacingTwoNodesAddsNoShard() {
    ClusterModel model = ClusterModel.createSettled(3);

    model.addMembers(ClusterModel.createMembers(3, 5));
    model.sweepUntilStable();

    assertThat(model.map.shardLayout()).isEqualTo(ShardLayout.of(6));
  }

  @Test
  void shardsOpenOnlyOnceEveryMemberHasThemOrHasTimedOut() {
    ClusterModel model = ClusterModel.createSettled(9);
    model.editMap(map -> MapEdits.addShards(map, 19));
    Address silentNode = ClusterModel.getAddress(8);
    assertThat(model.map.getAssignment(18).isHostedBy(silentNode)).isFalse();

    model.silentNodes.add(silentNode);
    model.sweepUntilStable();
    assertThat(model.map.getAssignment(18).isFounding()).isTrue();

    model.silentNodes.clear();
    model.runSweep();
    model.silentNodes.add(silentNode);
    model.sweepUntilStable();
    assertThat(model.map.getAssignment(18).isFounding()).isFalse();
    assertThat(model.map.shardLayout().openShardCount()).isEqualTo(18);

    model.failNode(silentNode);
    model.sweepUntilStable();
    assertThat(model.map.shardLayout().openShardCount()).isEqualTo(19);
  }

  @Test
  void noShardIsAddedWhileNoNodeIsActive() {
    ClusterMap map = ClusterModel.createSettled(3).map;
    ClusterMap failed =
        map.withMembers(
            map.members().stream().map(member -> member.withState(Member.State.FAILED)).toList());

    assertThatThrownBy(() -> MapEdits.addShards(failed, 8))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("no node is active");
  }

  @Test
  void recoveredMapReusesNoShardIdAndReplacesNoMapWithStartedShards() {
    ClusterModel model = ClusterModel.createSettled(3);
    ClusterMap recovered =
        model.map.withRecovery(ClusterMap.METADATA_SHARD, 5, ClusterModel.getAddress(0));

    model.editMap(map -> MapEdits.addShards(map, 8));
    assertThat(recovered.isSuccessorOf(model.map)).isTrue();
    model.sweepUntilStable();
    assertThat(recovered.isSuccessorOf(model.map)).isFalse();

    assertThatThrownBy(() -> MapEdits.addShards(recovered, 8))
        .hasMessageContaining("forced recovery");
    model.map = recovered;
    model.addMembers(ClusterModel.createMembers(3, 12));
    model.sweepUntilStable();
    assertThat(model.map.getShardCount()).isEqualTo(6);
  }

  private static List<Member> createLoops(int fromIndex, int toIndex, int loopCount) {
    return ClusterModel.createMembers(fromIndex, toIndex).stream()
        .flatMap(member -> member.createLoops(loopCount).stream())
        .toList();
  }

  private static long countPeerProcesses(ClusterMap map, Address node) {
    return map.getLoops(node).stream()
        .flatMap(loop -> map.getPeers(loop.address()).stream())
        .map(Address::getProcess)
        .distinct()
        .count();
  }
}

package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.map.Member;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellLayoutTest {
  @ParameterizedTest
  @CsvSource({
    "1, 3, 0",
    "2, 3, 1",
    "3, 3, 2",
    "5, 3, 4",
    "39, 3, 2",
    "40, 3, 3",
    "400, 3, 3",
    "40, 5, 4"
  })
  void givesEveryNodeAnEqualShareAndFewPeers(
      int nodeCount, int replicationFactor, int maxPeerCount) {
    ClusterModel model =
        new ClusterModel(
            ClusterModel.createMembers(0, nodeCount), 2 * nodeCount, replicationFactor);

    assertThat(model.countPerNode(model::getLedShards)).containsOnly(2);
    assertThat(model.countPerNode(model::getHostedShards))
        .containsOnly(2 * Math.min(nodeCount, replicationFactor));
    assertThat(Collections.max(model.countPerNode(model.map::getPeers))).isEqualTo(maxPeerCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 6", "7, 14", "40, 80", "40, 40", "40, 20", "40, 50", "10, 1"})
  void leavesTheBalancerNothingToDo(int nodeCount, int shardCount) {
    ClusterModel model = new ClusterModel(ClusterModel.createMembers(0, nodeCount), shardCount, 3);

    model.sweepUntilStable();

    assertThat(model.counters.getValues()).containsOnlyKeys("placement.shards_founded");
  }

  @Test
  void putsReplicasInDifferentZonesEvenIfZonesAreUnequal() {
    List<Member> members =
        IntStream.range(0, 16)
            .mapToObj(index ->
                ClusterModel.createMember(
                    index, "zone" + Math.min(2, index / 4), "machine" + index))
            .toList();
    ClusterModel model = new ClusterModel(members, 32, 3);

    for (int shard : model.map.getShardIds()) {
      assertThat(model.getReplicas(shard)).extracting(Member::zone).doesNotHaveDuplicates();
    }
  }

  @Test
  void putsReplicasOnDifferentMachines() {
    List<Member> members =
        IntStream.range(0, 40)
            .mapToObj(index -> ClusterModel.createMember(index, "", "machine" + index / 4))
            .toList();
    ClusterModel model = new ClusterModel(members, 80, 3);

    for (int shard : model.map.getShardIds()) {
      assertThat(model.getReplicas(shard)).extracting(Member::machine).doesNotHaveDuplicates();
    }
    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(6);
  }
}

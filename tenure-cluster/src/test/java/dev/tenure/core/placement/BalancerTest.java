package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Member;
import dev.tenure.core.placement.ClusterMessage.Split;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerTest {
  private static final long MIB = 1 << 20;

  @Test
  void growsFromTwentyToFortyNodesWithTheFewestMovesAndDrainsToThirty() {
    ClusterModel model = ClusterModel.createSettled(20);
    model.addMembers(ClusterModel.createMembers(20, 40));
    model.sweepUntilStable();

    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(3);
    assertThat(model.countPerNode(model::getLedShards)).containsOnly(1);
    assertThat(model.getCount("replicas_balanced")).isEqualTo(20 * 3);

    IntStream.range(30, 40)
        .forEach(
            index -> model.editMap(map -> MapEdits.drainNode(map, ClusterModel.getAddress(index))));
    model.sweepUntilStable();

    assertThat(model.map.members()).hasSize(30);
    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(4);
    assertThat(model.countPerNode(model::getLedShards)).containsOnly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 176, 300})
  void smallerNodeNeverFillsBeforeTheOthers(int limitMib) {
    ClusterModel model = ClusterModel.createSettled(3);
    IntStream.range(0, 3)
        .forEach(index -> model.storageLimitsBytes.put(ClusterModel.getAddress(index), 500 * MIB));
    Address smallerNode = ClusterModel.getAddress(3);
    model.storageLimitsBytes.put(smallerNode, limitMib * MIB);
    model.addMembers(ClusterModel.createMembers(3, 4));
    model.sweepUntilStable();
    int initialShardCount = model.getHostedShards(smallerNode).size();
    assertThat(initialShardCount).isGreaterThanOrEqualTo(4);

    // The first three nodes alone would hold six shards of 83 MiB.
    for (long sizeMib = 1; sizeMib <= 83; sizeMib++) {
      for (int shard = 0; shard < 6; shard++) {
        model.sizesBytes.put(shard, sizeMib * MIB);
      }
      for (Address node : model.storageLimitsBytes.keySet()) {
        assertThat(model.getStorageUsage(node).getFreeBytes())
            .as("%s with shards of %d MiB", node, sizeMib)
            .isPositive();
      }
      model.sweepUntilStable();
    }
    assertThat(model.getCount("replicas_moved_for_storage")).isLessThanOrEqualTo(initialShardCount);
  }

  @Test
  void keepsTheLeaderOfAHotShardWhileGrowing() {
    for (int hotShard = 0; hotShard < 40; hotShard++) {
      ClusterModel model = ClusterModel.createSettled(20);
      model.eventRates.replaceAll((_, _) -> 360.0);
      model.eventRates.put(hotShard, 6000.0);
      Address leader = model.map.getAssignment(hotShard).getPreferredLeader();
      model.addMembers(ClusterModel.createMembers(20, 40));

      model.sweepUntilStable();

      assertThat(model.getLedShards(leader)).containsExactly(hotShard);
    }
  }

  @Test
  void spreadsReplicasOverZonesThatJoinLater() {
    List<Member> members =
        IntStream.range(0, 9)
            .mapToObj(
                index -> ClusterModel.createMember(index, "zone" + index / 3, "machine" + index))
            .toList();
    ClusterModel model = new ClusterModel(members.subList(0, 3), 9, 3);
    model.sweepUntilStable();
    model.addMembers(members.subList(3, 9));

    model.sweepUntilStable();

    for (int shard : model.map.getShardIds()) {
      assertThat(model.getReplicas(shard)).extracting(Member::zone).doesNotHaveDuplicates();
    }
    assertThat(model.countPerNode(model::getHostedShards)).containsOnly(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 30, 40})
  void doesNotFlapWhenRatesVaryByAFifth(int nodeCount) {
    ClusterModel model = ClusterModel.createSettled(20);
    model.addMembers(ClusterModel.createMembers(20, nodeCount));
    IntToDoubleFunction meanRates = shard -> shard == 5 ? 6000.0 : 360.0;
    model.eventRates.replaceAll((shard, _) -> meanRates.applyAsDouble(shard));
    model.sweepUntilStable();
    SplittableRandom random = new SplittableRandom(1);

    for (int sweep = 0; sweep < 200; sweep++) {
      model.eventRates.replaceAll(
          (shard, _) -> meanRates.applyAsDouble(shard) * random.nextDouble(0.8, 1.2));
      assertThat(model.runSweep()).as("sweep %d changed the map", sweep).isFalse();
    }
  }

  @Test
  void movesOtherReplicasOffTheNodesOfALargeShardAndSplitsIt() {
    ClusterModel model = ClusterModel.createSettled(9);
    IntStream.range(0, 18).forEach(shard -> model.sizesBytes.put(shard, 100 * MIB));
    model.sizesBytes.put(4, 1000 * MIB);
    model.sizesBytes.put(7, 40 * MIB);

    model.sweepUntilStable();

    for (Address node : model.map.getAssignment(4).replicas()) {
      assertThat(model.getHostedShards(node)).hasSizeLessThan(6);
    }
    assertThat(model.splits).containsOnly(new Split(4, 7, 240 * MIB));
  }

  @Test
  void splitsNoShardBelowTheThreshold() {
    ClusterModel model = ClusterModel.createSettled(3);
    model.sizesBytes.put(0, ClusterModel.OPTIONS.splitThresholdBytes());

    model.sweepUntilStable();

    assertThat(model.splits).isEmpty();
  }

  @Test
  void ignoresABurstButNotASustainedRate() {
    RateEstimator estimator = new RateEstimator();
    long eventCount = 0;
    for (int second = 0; second <= 60; second++) {
      eventCount += second > 30 ? 5000 : 100;
      estimator.recordCount(1, eventCount, TimeUnit.SECONDS.toNanos(second));
      if (second == 45) {
        assertThat(estimator.getRate()).hasValue(100);
      }
    }

    assertThat(estimator.getRate()).hasValue(5000);
  }
}

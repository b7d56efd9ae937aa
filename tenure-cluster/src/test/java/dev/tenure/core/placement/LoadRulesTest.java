package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.placement.LoopLoad.ShardLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoadRulesTest {
  @Test
  void noHandoverIsUndoneWhileTheLoadsStandStill() {
    SplittableRandom random = new SplittableRandom(1);
    int handoverCount = 0;
    for (int trial = 0; trial < 50_000; trial++) {
      int sourceCostNs = random.nextInt(10_000, 60_000);
      int destinationCostNs = random.nextInt(10_000, 60_000);
      List<ShardLoad> sourceShards = drawShards(0, random);
      List<ShardLoad> destinationShards = drawShards(10, random);
      ShardLoad shard = sourceShards.getFirst();
      LoopLoad source = createLoad(sourceShards, sourceCostNs);
      LoopLoad destination = createLoad(destinationShards, destinationCostNs);
      destinationShards.add(sourceShards.removeFirst());
      LoopLoad relieved = createLoad(sourceShards, sourceCostNs);
      LoopLoad successor = createLoad(destinationShards, destinationCostNs);

      if (LoadRules.shouldShed(shard, /* isDisplaced= */ false, source, destination)) {
        handoverCount++;
        assertThat(
                LoadRules.shouldReturn(shard, successor, relieved)
                    || LoadRules.shouldShed(shard, /* isDisplaced= */ true, successor, relieved))
            .as("%s from %s to %s", shard, source, destination)
            .isFalse();
      }
      if (LoadRules.shouldReturn(shard, source, destination)) {
        assertThat(LoadRules.shouldShed(shard, /* isDisplaced= */ false, successor, relieved))
            .as("return of %s from %s to %s", shard, source, destination)
            .isFalse();
      }
    }
    assertThat(handoverCount).isGreaterThan(1_000);
  }

  @Test
  void saturatedLoopShedsALightShardAndKeepsItsHeaviest() {
    ShardLoad heaviest = new ShardLoad(0, 900);
    ShardLoad light = new ShardLoad(1, 600);
    LoopLoad source = createLoad(List.of(heaviest, light), 600_000);
    LoopLoad destination = createLoad(List.of(new ShardLoad(2, 5_000)), 50_000);

    assertThat(LoadRules.shouldShed(light, /* isDisplaced= */ false, source, destination)).isTrue();
    assertThat(LoadRules.shouldShed(heaviest, /* isDisplaced= */ false, source, destination))
        .isFalse();
  }

  private static List<ShardLoad> drawShards(int firstShard, SplittableRandom random) {
    List<ShardLoad> shards = new ArrayList<>();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      shards.add(new ShardLoad(firstShard + count, (int) Math.pow(10, random.nextDouble(1, 4.3))));
    }
    return shards;
  }

  private static LoopLoad createLoad(List<ShardLoad> shards, int costNs) {
    long rate = shards.stream().mapToLong(ShardLoad::messageRate).sum();
    return new LoopLoad(List.copyOf(shards), (int) (rate * costNs / 10_000_000), costNs, 100);
  }
}

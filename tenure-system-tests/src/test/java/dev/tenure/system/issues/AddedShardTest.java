package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.node.MapEditRequest;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster with three shards grows by three nodes, which found a fourth shard. */
class AddedShardTest {
  private static final int ADDED_SHARD = 3;
  private static final int UNFINALIZED_VERSION = 7;
  private static final ApplicationCode CODE =
      ApplicationLoader.loadClasses(IncreasedRoundTripTest.Counter.class);

  @Test
  void shardOpensAlthoughAFounderIsLost() {
    addShardWithoutAFounder(ClusterVersion.LATEST);
  }

  @Test
  @ExpectedFailure(message = "the added shard is open")
  void shardOpensAlthoughAFounderIsLostBeforeFinalization() {
    addShardWithoutAFounder(UNFINALIZED_VERSION);
  }

  @Test
  void shardOpensBeforeFinalization() {
    addShard(startCluster(UNFINALIZED_VERSION));
  }

  @Test
  void initialShardHoldsDirectoryEntries() {
    assertHoldsDirectoryEntries(ADDED_SHARD - 1);
  }

  @Test
  @ExpectedFailure(message = "hash shards of 1,000 contexts")
  void addedShardHoldsDirectoryEntries() {
    assertHoldsDirectoryEntries(ADDED_SHARD);
  }

  /** A context's directory entry is on its hash shard. */
  private static void assertHoldsDirectoryEntries(int shard) {
    SimulatedCluster cluster = startCluster(ClusterVersion.LATEST);
    addShard(cluster);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(
            IntStream.range(0, 1_000)
                .mapToObj(index -> Ref.of(IncreasedRoundTripTest.Counter.class, "counter" + index))
                .map(StoredNames::getContextKey)
                .map(cluster.getShardLayout()::getHashShard)
                .distinct())
        .as("hash shards of 1,000 contexts")
        .contains(shard);
  }

  private static void addShardWithoutAFounder(int clusterVersion) {
    SimulatedCluster cluster = startCluster(clusterVersion);
    cluster.getNodes().getLast().losePower();
    addShard(cluster);
  }

  private static SimulatedCluster startCluster(int clusterVersion) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(CODE)
            .configureNodes(config ->
                config
                    .setShardCount(ADDED_SHARD)
                    .setBalancerEnabled(false)
                    .setFailureTimeout(Duration.ofSeconds(8))
                    .setFoundingVersion(clusterVersion))
            .start();
    for (int index = 0; index < 3; index++) {
      cluster.addNode();
    }
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static void addShard(SimulatedCluster cluster) {
    MapEditCommands.commitEdit(cluster, new MapEditRequest.AddShards(ADDED_SHARD + 1));
    cluster.runUntil(
        () -> cluster.getShardLayout().openShardCount() > ADDED_SHARD, "the added shard is open");
  }
}

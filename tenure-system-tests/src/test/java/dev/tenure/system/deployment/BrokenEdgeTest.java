package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.recovery.Damage;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.AdminConnection;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.workload.GraphWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A recovery loses random changes of an ownership graph, and is compared with the checker. */
class BrokenEdgeTest {
  private static final int SEED_COUNT = 60;

  @Test
  void recoveryReportsABrokenEdgeExactlyIfThereIsOne() {
    int brokenCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      GraphWorkload workload = new GraphWorkload();
      SimulatedCluster cluster = startCluster(workload, seed);
      SplittableRandom random = new SplittableRandom(seed);
      workload.createContexts(cluster.getClient(), random);
      Runnable events =
          () -> {
            for (int count = 0; count < 30; count++) {
              cluster.await(
                  workload.submitCommand(cluster.getClient(), workload.generateCommand(random)));
            }
          };
      events.run();

      Map<ContextKey, Damage> damages =
          ForcedRecoveries.recoverWithout(cluster, seed / 2 % 2, seed % 7 == 0, events);

      String violation = String.valueOf(catchThrowable(cluster::checkInvariants));
      if (violation.contains("ownership edges")) {
        brokenCount++;
        assertThat(damages).as("seed %d: %s", seed, violation).containsValue(Damage.BROKEN_EDGE);
      } else if (violation.equals("null")) {
        assertThat(damages).as("seed %d", seed).doesNotContainValue(Damage.BROKEN_EDGE);
      }
    }
    assertThat(brokenCount).isBetween(1, SEED_COUNT - 1);
  }

  /** After a recovery, each deletion of an owned context is verified against its owners' fields. */
  @Test
  void concurrentDeletionsAfterALosslessRecoveryKeepTheGraphIntact() {
    for (int seed = 0; seed < 10; seed++) {
      GraphWorkload workload = new GraphWorkload();
      SimulatedCluster cluster = startCluster(workload, seed);
      SplittableRandom random = new SplittableRandom(seed);
      workload.createContexts(cluster.getClient(), random);
      ForcedRecoveries.recoverWithout(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});

      for (int round = 0; round < 100; round++) {
        Stream.generate(
                () -> workload.submitCommand(cluster.getClient(), workload.generateCommand(random)))
            .limit(8)
            .toList()
            .forEach(cluster::await);
      }

      cluster.runUntilSettled();
      cluster.checkInvariants();
    }
  }

  private static SimulatedCluster startCluster(GraphWorkload workload, int seed) {
    PlacementPolicy placement = seed % 2 == 0 ? PlacementPolicy.SCATTER : PlacementPolicy.OWNERSHIP;
    return SimulatedCluster.builder(ApplicationLoader.loadClasses(workload.getApplicationClass()))
        .setSeed(seed)
        .setNodeCount(6)
        .configureNodes(
            config -> config.setShardCount(2).setBalancerEnabled(false).setPlacement(placement))
        .start();
  }

  /** The audit scans the shards in the order 1, 2, 0, so it never sees the owner. */
  @Test
  void edgeOfAnOwnerThatMovesDuringTheAuditIsKept() {
    SimulatedCluster cluster = PartialEventTest.createBuilder(3).setNodeCount(9).start();
    PartialEventTest.createChain(cluster.getClient());
    ContextKey owner = PartialEventTest.createKey(PartialEventTest.findChainId(0));
    ForcedRecoveries.rollBackShard(cluster, 1, /* isSurvivorEmpty= */ false, () -> {});
    AdminConnection connection =
        new AdminConnection(cluster) {
          @Override
          public SortedMap<Integer, AdminResult> runCommand(
              String name, SortedMap<Integer, Message> commands) {
            if (name.equals(RecoveryTarget.SCAN_EDGES) && commands.containsKey(0)) {
              ForcedRecoveries.moveContext(cluster, owner, 2);
              cluster.runFor(Duration.ofSeconds(1));
            }
            return super.runCommand(name, commands);
          }
        };

    assertThat(connection.reconcileShards()).doesNotContainValue(Damage.STALE_EDGE);

    cluster.checkInvariants();
  }

  @Test
  void eachPairOfContextsHasALine() {
    assertThat(Damage.BROKEN_EDGE.describe(List.of("A/1", "B/1", "A/2", "B/2"), 7, 0))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("A/1 and B/1 disagree"),
            line -> assertThat(line).startsWith("A/2 and B/2 disagree"));
    assertThat(Damage.LOST.describe(List.of("A/1"), 7, 0))
        .singleElement()
        .asString()
        .startsWith("A/1 is lost")
        .contains("shard 7");
  }
}

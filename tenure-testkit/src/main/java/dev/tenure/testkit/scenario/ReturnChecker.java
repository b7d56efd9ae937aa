package dev.tenure.testkit.scenario;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.execution.Displacement;
import dev.tenure.core.relocation.ResidentTree;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.history.Violation;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Checks that every automatic move is undone once the load has ended. */
public final class ReturnChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private ReturnChecker() {}

  /** Runs {@code cluster} until its displaced contexts have returned, and returns their count. */
  public static int checkReturns(SimulatedCluster cluster, ProtocolOptions options) {
    if (!options.relocatesContexts()) {
      return 0;
    }
    cluster.runUntilSettled();
    Map<ContextKey, Integer> origins = readOrigins(cluster);
    origins.keySet().removeIf(context -> !isDisplaced(cluster, context));
    long deadlineNs =
        cluster.getSimulation().getNowNs() + 2 * options.returnPeriodNs() + TIMEOUT.toNanos();
    while (!readOrigins(cluster).isEmpty()) {
      if (cluster.getSimulation().getNowNs() >= deadlineNs) {
        throw new Violation("placement", "contexts have not returned: " + readOrigins(cluster));
      }
      cluster.runFor(Duration.ofNanos(options.returnPeriodNs()));
      cluster.runUntilSettled();
    }
    origins.forEach((context, origin) -> {
      int shard = findResidence(cluster, context);
      // Once it has returned, added shards can open and take it.
      ShardLayout layout = cluster.getShardLayout();
      boolean wasRedistributed =
          shard >= layout.hashShardCount()
              && shard == layout.getDefaultShard(context)
              && layout.wasDefaultShard(context, origin);
      // A member that has returned first follows its only owner, if that leaves the same shard.
      if (shard != origin
          && !wasRedistributed
          && (shard < 0
              || new ResidentTree(getStore(cluster, shard)).findParent(context) == null)) {
        throw new Violation(
            "placement", context + " has returned to shard " + shard + ", expected " + origin);
      }
    });
    return origins.size();
  }

  private static Map<ContextKey, Integer> readOrigins(SimulatedCluster cluster) {
    Map<ContextKey, Integer> origins = new TreeMap<>();
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      for (Unit unit : getStore(cluster, shard).getAllUnits(SystemContexts.DISPLACEMENTS)) {
        origins.put(
            ContextKey.readFrom(new ByteReader(unit.key())),
            Displacement.decode(unit.value()).originShard());
      }
    }
    return origins;
  }

  /** A record outlives a deleted context, whose id may since have been used on another shard. */
  private static boolean isDisplaced(SimulatedCluster cluster, ContextKey context) {
    int shard = findResidence(cluster, context);
    return shard >= 0
        && new ResidentTree(getStore(cluster, shard)).findDisplacement(context) != null;
  }

  /** Returns the shard on which {@code context} lives, or -1. */
  private static int findResidence(SimulatedCluster cluster, ContextKey context) {
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      if (new ResidentTree(getStore(cluster, shard)).isResident(context)) {
        return shard;
      }
    }
    return -1;
  }

  private static UnitStore getStore(SimulatedCluster cluster, int shard) {
    return Objects.requireNonNull(
        cluster.findLeaderLoop(shard).orElseThrow().getShardHost().getStore(shard));
  }
}

package dev.tenure.testkit.scenario;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.core.store.StoreLayout;
import dev.tenure.testkit.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The configuration of one seed. Each seed enables only some faults and shrinks only some limits,
 * because a state that needs the same fault several times is rarely reached when all are mixed.
 *
 * @param maxSessionCount the most requests in flight at once
 * @param exclusiveShare the share of requests that ask for exclusive admission
 * @param growthBurst the first burst before which the operator adds shards, or -1
 */
record ScenarioSettings(
    int nodeCount,
    int shardCount,
    int replicationFactor,
    PlacementPolicy placement,
    ProtocolOptions protocol,
    Duration failureTimeout,
    int maxSessionCount,
    double exclusiveShare,
    List<Fault> faults,
    int maxFaultsPerBurst,
    Duration maxFaultDuration,
    int loopCount,
    int growthBurst) {
  /** The most with which the search of {@code SerialModelChecker} stays fast. */
  private static final int MAX_SESSION_COUNT = 10;

  /** Added shards open seconds later, and should still meet bursts. */
  private static final int MAX_GROWTH_BURST = 4;

  /** The default is the heap of this JVM, with which a seed would not replay under another. */
  private static final long NODE_HEAP_BYTES = 4L << 30;

  static ScenarioSettings drawSettings(RandomGenerator random) {
    int nodeCount = random.nextInt(3, 7);
    return new ScenarioSettings(
        nodeCount,
        random.nextInt(2, 7),
        nodeCount >= 5 && random.nextInt(5) == 0 ? 5 : 3,
        random.nextBoolean() ? PlacementPolicy.OWNERSHIP : PlacementPolicy.SCATTER,
        drawProtocolOptions(random),
        random.nextBoolean() ? Duration.ofSeconds(2) : NodeConfig.DEFAULT_FAILURE_TIMEOUT,
        random.nextInt(2, MAX_SESSION_COUNT + 1),
        random.nextBoolean() ? 0 : random.nextDouble(0.5),
        drawFaults(random),
        1 << random.nextInt(4),
        Duration.ofSeconds(random.nextInt(4) == 0 ? 30 : 3),
        random.nextBoolean() ? 1 : random.nextInt(2, 4),
        random.nextInt(4) == 0 ? random.nextInt(MAX_GROWTH_BURST) : -1);
  }

  void configureNode(NodeConfig.Builder config) {
    config
        .setShardCount(shardCount)
        .setReplicationFactor(replicationFactor)
        .setPlacement(placement)
        .setProtocolOptions(protocol)
        .setFailureTimeout(failureTimeout);
  }

  private static ProtocolOptions drawProtocolOptions(RandomGenerator random) {
    Set<ProtocolOptions.Feature> disabledFeatures = EnumSet.allOf(ProtocolOptions.Feature.class);
    disabledFeatures.removeIf(_ -> random.nextInt(16) != 0);
    return new ProtocolOptions(
        disabledFeatures,
        ProtocolOptions.DEFAULT.outcomeEpochNs(),
        /* standingReadThreshold= */ 1 << random.nextInt(1, 6),
        /* cacheCapacityBytes= */ random.nextInt(4) == 0 ? 4 << 10 : 16 << 20,
        NODE_HEAP_BYTES,
        /* returnPeriodNs= */ Duration.ofMillis(20L << random.nextInt(8)).toNanos(),
        StoreLayout.SMALL,
        /* onePhaseBusyPercent= */ random.nextBoolean()
            ? 0
            : ProtocolOptions.DEFAULT.onePhaseBusyPercent());
  }

  private static List<Fault> drawFaults(RandomGenerator random) {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    faults.subList(random.nextInt(1, 6), faults.size()).clear();
    // Most of the commit protocol's rules concern a change of leader.
    Stream.of(Fault.LEADER_CHANGE, Fault.STALE_LEADER)
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(faults::add);
    return faults;
  }
}

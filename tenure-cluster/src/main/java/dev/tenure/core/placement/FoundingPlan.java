package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How a node with an empty disk finds or founds its cluster. All initial nodes must have equal
 * plans.
 *
 * @param seeds the nodes to ask for the map, of which the first founds the cluster
 * @param areSeedsManaged whether whatever starts the node passes the current members as seeds
 * @param nodeCount the number of initial nodes; 0 on a node that only joins an existing cluster
 * @param shardCount 0 for two shards per loop of the initial nodes
 * @param applicationDigest identifies the classes of the application that the cluster starts with
 * @param activeVersion the {@link ClusterMap#activeVersion} that the cluster starts with
 */
public record FoundingPlan(
    List<Address> seeds,
    boolean areSeedsManaged,
    int nodeCount,
    int shardCount,
    int replicationFactor,
    PlacementPolicy policy,
    String applicationDigest,
    int activeVersion) {
  static final int MAX_NODE_COUNT = 4096;
  private static final int MAX_SHARD_COUNT = 16_384;
  static final int SHARDS_PER_LOOP = 2;

  public FoundingPlan {
    seeds = seeds.stream().distinct().toList();
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a node needs at least one seed address");
    }
    if (nodeCount != 0 && (nodeCount < seeds.size() || nodeCount > MAX_NODE_COUNT)) {
      throw new IllegalArgumentException(
          "the initial node count must be from %d (the number of seeds) to %d, got %d"
              .formatted(seeds.size(), MAX_NODE_COUNT, nodeCount));
    }
    if (nodeCount != 0 && (shardCount < 0 || shardCount > MAX_SHARD_COUNT)) {
      throw new IllegalArgumentException(
          "the shard count must be from 1 to " + MAX_SHARD_COUNT + ", got " + shardCount);
    }
    if (replicationFactor != 3 && replicationFactor != 5) {
      throw new IllegalArgumentException(
          "the replication factor must be 3 or 5, got " + replicationFactor);
    }
  }

  int computeShardCount(int totalLoopCount) {
    return shardCount > 0
        ? shardCount
        : Math.min(SHARDS_PER_LOOP * totalLoopCount, MAX_SHARD_COUNT);
  }

  Address getFounder() {
    return seeds.getFirst();
  }

  /**
   * Returns why {@code self} must admit no node to the cluster of {@code map}, or null if it may.
   *
   * <p>The disks of a small cluster may all become old copies, which name no later node. Only the
   * seeds can then expose them, so members and seeds must outnumber the disks that may be old.
   */
  @Nullable String findGrowthObstacle(Address self, ClusterMap map) {
    int requiredCount = map.replicationFactor() / 2 + 1 - map.getProcesses().size();
    if (areSeedsManaged
        || requiredCount <= 0
        || seeds.stream().filter(seed -> map.findMember(seed) == null).count() >= requiredCount) {
      return null;
    }
    return ("after the growth, node %s would lead alone or with too few others from an old copy of its"
            + " disk; restart it with at least %d of the new nodes in --seeds, and without --initial-nodes")
        .formatted(self.getProcess(), requiredCount);
  }

  public FoundingPlan withApplicationDigest(String digest) {
    return new FoundingPlan(
        seeds,
        areSeedsManaged,
        nodeCount,
        shardCount,
        replicationFactor,
        policy,
        digest,
        activeVersion);
  }

  /**
   * Returns one phrase for each option that differs from the cluster of {@code map}. A node that
   * only joins need not repeat the founding options, so its defaults do not count.
   */
  List<String> describeMismatches(ClusterMap map) {
    List<String> mismatches = new ArrayList<>();
    int hashShardCount = map.shardLayout().hashShardCount();
    if (shardCount > 0 && shardCount != hashShardCount) {
      mismatches.add(
          "--shards is %d, but the cluster has %d".formatted(shardCount, hashShardCount));
    }
    if (replicationFactor != map.replicationFactor() && (nodeCount > 0 || replicationFactor != 3)) {
      mismatches.add(
          "--replicas is %d, but the cluster has %d"
              .formatted(replicationFactor, map.replicationFactor()));
    }
    if (policy != map.policy() && (nodeCount > 0 || policy != PlacementPolicy.OWNERSHIP)) {
      mismatches.add(
          "--placement is %s, but the cluster has %s"
              .formatted(policy, map.policy())
              .toLowerCase(Locale.ROOT));
    }
    return mismatches;
  }

  /** Returns one phrase for each setting. The lists are equal exactly for equal plans. */
  List<String> describeSettings() {
    return List.of(
        nodeCount + " initial nodes",
        shardCount > 0 ? shardCount + " shards" : SHARDS_PER_LOOP + " shards per loop",
        replicationFactor + " replicas",
        "placement " + policy.name().toLowerCase(Locale.ROOT),
        "seeds " + seeds,
        "application jar " + applicationDigest,
        "version " + activeVersion);
  }
}

package dev.tenure.chaos;

import dev.tenure.client.Outcome;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Faults that leave a Raft group without a majority. */
final class MajorityFaults {
  /** Only an event that is sent within this time of the loss may have an unknown outcome. */
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(1);

  private MajorityFaults() {}

  /** The leader survives, since it is the replica that could wrongly go on serving. */
  static String killShardMajority(Injection injection) throws IOException {
    List<LocalNode> killedNodes =
        selectNodes(injection, getFollowers(injection), getMajoritySize(injection));
    killedNodes.forEach(LocalNode::kill);
    String observation = probeUnavailableShard(injection);
    injection.awaitDuration();
    injection.launchNodes(killedNodes);
    return observation;
  }

  /** Also kills the leader of a shard that has all its replicas, which must then fail over. */
  static String killMetadataMajority(Injection injection) throws IOException {
    List<LocalNode> killedNodes =
        selectNodes(
            injection,
            injection.getReplicas(ClusterMap.METADATA_SHARD),
            getMajoritySize(injection));
    killedNodes.forEach(LocalNode::kill);
    Optional<Integer> intactShard =
        IntStream.range(0, injection.getMap().getShardCount())
            .boxed()
            .filter(shard -> Collections.disjoint(injection.getReplicas(shard), killedNodes))
            .min(
                Comparator.comparingLong(shard ->
                    countLostMajorities(injection, killedNodes, injection.getLeader(shard))));
    String observation = "every shard lost a replica, so no further leader was killed";
    if (intactShard.isPresent()) {
      int shard = intactShard.get();
      LocalNode leader = injection.selectNode(injection.getLeader(shard));
      Polling.sleepFor(DETECTION_DELAY);
      leader.kill();
      injection.cluster.writeShards(List.of(shard));
      observation =
          "shard %d failed over and committed; %d data shards also lost their majority"
              .formatted(shard, countLostMajorities(injection, killedNodes, leader));
      killedNodes.add(leader);
    }
    injection.awaitDuration();
    injection.launchNodes(killedNodes);
    return observation;
  }

  /** The reachable replicas are a majority only if the empty one counts, which it must not. */
  static String emptyDiskInPartition(Injection injection) throws IOException {
    ChaosCluster cluster = injection.cluster;
    LocalNode emptiedNode = injection.selectLeader();
    List<LocalNode> isolatedNodes =
        selectNodes(injection, getFollowers(injection), getMajoritySize(injection) - 1);
    emptiedNode.wipeData();
    for (LocalNode node : isolatedNodes) {
      cluster.setFaults(node, NetworkFaults.ISOLATION);
    }
    cluster.getProcesses().launchNodes(List.of(emptiedNode));
    Polling.waitUntil(
        emptiedNode + " has rejoined",
        () -> !cluster.fetchNodeStatus(emptiedNode).replicas().isEmpty());
    String observation = probeUnavailableShard(injection);
    injection.awaitDuration();
    for (LocalNode node : isolatedNodes) {
      cluster.setFaults(node);
    }
    return observation;
  }

  /** Sends events to the target shard until one has a known outcome, and describes them. */
  private static String probeUnavailableShard(Injection injection) throws IOException {
    Polling.sleepFor(DETECTION_DELAY);
    List<String> descriptions = new ArrayList<>();
    Polling.waitUntil(
        "an event on shard " + injection.shard + " has a known outcome",
        () -> {
          long sentNs = System.nanoTime();
          Outcome<?> outcome = injection.cluster.probeShard(injection.shard).join();
          Outcomes.checkDeadline(sentNs, outcome);
          descriptions.add(Outcomes.describeOutcome(outcome));
          return !(outcome instanceof Outcome.Unknown);
        });
    return "an event on shard "
        + injection.shard
        + " was "
        + String.join(", the next ", descriptions);
  }

  /** Selects {@code count} candidates whose failure costs few data shards their majority. */
  private static List<LocalNode> selectNodes(
      Injection injection, List<LocalNode> candidates, int count) {
    List<LocalNode> selected = new ArrayList<>();
    while (selected.size() < count) {
      LocalNode next =
          candidates.stream()
              .filter(node -> !selected.contains(node))
              .min(Comparator.comparingLong(node -> countLostMajorities(injection, selected, node)))
              .orElseThrow();
      selected.add(injection.selectNode(next));
    }
    return selected;
  }

  private static long countLostMajorities(
      Injection injection, List<LocalNode> failedNodes, LocalNode additionalNode) {
    Predicate<LocalNode> isFailed =
        node -> node.equals(additionalNode) || failedNodes.contains(node);
    return IntStream.range(0, injection.getMap().getShardCount())
        .filter(shard -> injection.isMajority(shard, isFailed))
        .count();
  }

  private static List<LocalNode> getFollowers(Injection injection) {
    LocalNode leader = injection.getLeader(injection.shard);
    return injection.getReplicas(injection.shard).stream()
        .filter(node -> !node.equals(leader))
        .toList();
  }

  private static int getMajoritySize(Injection injection) {
    return injection.getMap().replicationFactor() / 2 + 1;
  }
}

package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Computes the first map of a cluster.
 *
 * <p>The loops of all nodes are partitioned into <em>cells</em> of about as many loops as a shard
 * has replicas, each spanning as many zones and machines as it can. A shard stays within its
 * leader's cell unless that would overlap in a failure domain or overfill a loop, and never has two
 * replicas in one process. A loop with three-replica shards therefore normally has two replication
 * peers, and one write to each carries all its shards' traffic.
 */
final class InitialLayout {
  /** Sorted by failure domain. The member at index {@code i} is in cell {@code i % cellCount}. */
  private final List<Member> members;

  /** The indexes of the members in the order in which they lead shards: each node in turn. */
  private final List<Integer> leaderIndexes;

  private final int shardCount;
  private final int replicaCount;
  private final int cellCount;
  private final int replicaQuota;
  private final int[] hostedCounts;

  private InitialLayout(List<Member> founders, FoundingPlan plan) {
    members =
        founders.stream()
            .sorted(
                Comparator.comparing(Member::zone)
                    .thenComparing(Member::machine)
                    .thenComparing(Member::address))
            .toList();
    leaderIndexes =
        IntStream.range(0, members.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> members.get(index).address().loop()))
            .toList();
    shardCount = plan.computeShardCount(members.size());
    int processCount =
        (int) members.stream().filter(member -> member.address().loop() == 0).count();
    replicaCount = Math.min(plan.replicationFactor(), processCount);
    cellCount = members.size() / replicaCount;
    replicaQuota = Math.ceilDiv(shardCount * replicaCount, members.size());
    hostedCounts = new int[members.size()];
    for (int shard = 0; shard < shardCount; shard++) {
      hostedCounts[getLeaderIndex(shard)]++;
    }
  }

  static ClusterMap createMap(long clusterId, List<Member> founders, FoundingPlan plan) {
    InitialLayout layout = new InitialLayout(founders, plan);
    List<Assignment> assignments = new ArrayList<>();
    for (int shard = 0; shard < layout.shardCount; shard++) {
      assignments.add(layout.assignShard(layout.getLeaderIndex(shard)));
    }
    // The metadata group holds next to no data, so it is exempt from the quota.
    Arrays.fill(layout.hostedCounts, 0);
    assignments.addFirst(layout.assignShard(0));
    return new ClusterMap(
        clusterId,
        ClusterMap.FOUNDING_VERSION,
        plan.policy(),
        plan.replicationFactor(),
        layout.members,
        assignments);
  }

  private int getLeaderIndex(int shard) {
    return leaderIndexes.get(shard % members.size());
  }

  private Assignment assignShard(int leaderIndex) {
    List<Member> replicas = new ArrayList<>(List.of(members.get(leaderIndex)));
    // Ties go to the earliest candidate, which makes each cell a ring.
    List<Integer> candidates = new ArrayList<>();
    for (int offset = 1; offset < members.size(); offset++) {
      candidates.add((leaderIndex + offset) % members.size());
    }
    Comparator<Integer> preference =
        Comparator.<Integer>comparingInt(
                index -> FailureDomains.getAddedOverlap(replicas, members.get(index)))
            .thenComparingInt(index -> Math.max(0, hostedCounts[index] + 1 - replicaQuota))
            .thenComparing(index -> index % cellCount != leaderIndex % cellCount);
    while (replicas.size() < replicaCount) {
      Address lastReplica = replicas.getLast().address();
      candidates.removeIf(
          candidate -> members.get(candidate).address().sharesProcessWith(lastReplica));
      int index = Collections.min(candidates, preference);
      hostedCounts[index]++;
      replicas.add(members.get(index));
    }
    return new Assignment(
        replicas.stream().map(Member::address).toList(),
        List.of(),
        ClusterMap.FOUNDING_VERSION,
        ClusterMap.FOUNDING_VERSION,
        /* generation= */ 0);
  }
}

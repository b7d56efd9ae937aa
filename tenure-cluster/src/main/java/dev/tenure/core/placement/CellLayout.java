package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Assigns new shards to loops: those of the founding, and those that a cluster adds.
 *
 * <p>The nodes without a replica are partitioned into <em>cells</em> of about as many nodes as a
 * shard has replicas, each spanning as many zones and machines as it can. The cell of any other
 * node consists of its replication peers. A shard stays within its leader's cell, on loops with the
 * same index, unless that would overlap in a failure domain or overfill a loop. A node with
 * three-replica shards therefore normally has two replication peers, and one write to each carries
 * all its shards' traffic.
 */
final class CellLayout {
  /** Sorted by failure domain. */
  private final List<Member> members;

  private final int replicaCount;
  private final int[] hostedCounts;
  private final int[] ledCounts;
  private final Map<Address, Set<Address>> cellsByProcess = new HashMap<>();

  private CellLayout(List<Member> activeMembers, int replicationFactor, List<Assignment> existing) {
    members =
        activeMembers.stream()
            .sorted(
                Comparator.comparing(Member::zone)
                    .thenComparing(Member::machine)
                    .thenComparing(Member::address))
            .toList();
    List<Address> processes =
        members.stream().map(member -> member.address().getProcess()).distinct().toList();
    replicaCount = Math.min(replicationFactor, processes.size());
    hostedCounts = new int[members.size()];
    ledCounts = new int[members.size()];
    Map<Address, Integer> indexes = new HashMap<>();
    members.forEach(member -> indexes.put(member.address(), indexes.size()));
    for (Assignment assignment : existing) {
      addToOneCell(assignment.replicas());
      for (Address replica : assignment.replicas()) {
        Integer index = indexes.get(replica);
        if (index != null) {
          hostedCounts[index]++;
          ledCounts[index] += replica.equals(assignment.getPreferredLeader()) ? 1 : 0;
        }
      }
    }
    formCells(processes.stream().filter(process -> !cellsByProcess.containsKey(process)).toList());
  }

  static ClusterMap createMap(long clusterId, List<Member> founders, FoundingPlan plan) {
    CellLayout layout = new CellLayout(founders, plan.replicationFactor(), List.of());
    List<Assignment> assignments =
        layout.assignShards(plan.computeShardCount(founders.size()), ClusterMap.FOUNDING_VERSION);
    // The metadata group holds next to no data, so it is exempt from the quota.
    assignments.addFirst(layout.assignShard(0, Integer.MAX_VALUE, ClusterMap.FOUNDING_VERSION));
    return new ClusterMap(
            clusterId,
            ClusterMap.FOUNDING_VERSION,
            plan.policy(),
            plan.replicationFactor(),
            layout.members,
            assignments)
        .withActiveVersion(plan.activeVersion());
  }

  /**
   * Returns {@code map} with {@code shardCount} shards. Each added one has the version of the next
   * map as its {@code handoverVersion}.
   */
  static ClusterMap addShards(ClusterMap map, int shardCount) {
    List<Assignment> existing = map.assignments().subList(1, map.assignments().size());
    List<Assignment> added =
        new CellLayout(map.getActiveMembers(), map.replicationFactor(), existing)
            .assignShards(shardCount - existing.size(), map.version() + 1);
    if (map.activeVersion() >= ProposalPlanner.MIN_CLUSTER_VERSION) {
      added.replaceAll(Assignment::toProposal);
    }
    return map.withAddedShards(added);
  }

  private void formCells(List<Address> processes) {
    int cellCount = Math.max(1, processes.size() / replicaCount);
    for (int cell = 0; cell < cellCount; cell++) {
      addToOneCell(
          IntStream.iterate(cell, index -> index < processes.size(), index -> index + cellCount)
              .mapToObj(processes::get)
              .toList());
    }
  }

  private void addToOneCell(List<Address> loops) {
    List<Address> processes = loops.stream().map(Address::getProcess).toList();
    processes.forEach(
        process -> cellsByProcess.computeIfAbsent(process, _ -> new HashSet<>()).addAll(processes));
  }

  /** Each leader is a loop that leads the fewest. Among those, the nodes take turns. */
  private List<Assignment> assignShards(int addedCount, long handoverVersion) {
    int replicaQuota =
        Math.ceilDiv(Arrays.stream(hostedCounts).sum() + addedCount * replicaCount, members.size());
    List<Integer> indexes = IntStream.range(0, members.size()).boxed().toList();
    Comparator<Integer> preference =
        Comparator.<Integer>comparingInt(index -> ledCounts[index])
            .thenComparingInt(index -> getAddress(index).loop());
    List<Integer> leaderIndexes = new ArrayList<>();
    while (leaderIndexes.size() < addedCount) {
      int index = Collections.min(indexes, preference);
      ledCounts[index]++;
      hostedCounts[index]++;
      leaderIndexes.add(index);
    }
    List<Assignment> assignments = new ArrayList<>();
    leaderIndexes.forEach(
        index -> assignments.add(assignShard(index, replicaQuota, handoverVersion)));
    return assignments;
  }

  private Assignment assignShard(int leaderIndex, int replicaQuota, long handoverVersion) {
    Address leader = getAddress(leaderIndex);
    Set<Address> cell = cellsByProcess.getOrDefault(leader.getProcess(), Set.of());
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
            .thenComparing(index -> !cell.contains(getAddress(index).getProcess()))
            .thenComparing(index -> getAddress(index).loop() != leader.loop());
    while (replicas.size() < replicaCount) {
      Address lastReplica = replicas.getLast().address();
      candidates.removeIf(candidate -> getAddress(candidate).sharesProcessWith(lastReplica));
      int index = Collections.min(candidates, preference);
      hostedCounts[index]++;
      replicas.add(members.get(index));
    }
    return new Assignment(
        replicas.stream().map(Member::address).toList(),
        List.of(),
        ClusterMap.FOUNDING_VERSION,
        handoverVersion,
        /* generation= */ 0);
  }

  private Address getAddress(int index) {
    return members.get(index).address();
  }
}

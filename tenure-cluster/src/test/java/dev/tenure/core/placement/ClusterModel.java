package dev.tenure.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.map.Generations;
import dev.tenure.core.map.Member;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.placement.ClusterMessage.Split;
import dev.tenure.core.placement.ReplicaReport.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Runs the planners on an ideal cluster, in which a move to a live node takes one sweep. */
final class ClusterModel {
  static final ControllerOptions OPTIONS =
      new ControllerOptions(Duration.ofMinutes(1), true, 64 << 20);

  private static final int MAX_SWEEPS = 500;
  private static final long SWEEP_NS = Duration.ofSeconds(1).toNanos();

  final Counters counters = new Counters();
  final Set<Address> silentNodes = new HashSet<>();
  final Set<Address> timedOutNodes = new HashSet<>();
  final Map<Integer, Double> eventRates = new HashMap<>();
  final Map<Integer, Long> sizesBytes = new HashMap<>();

  /** The replicas occupy memory only if this has an entry. An absent node has no limit. */
  final Map<Address, Long> storageLimitsBytes = new HashMap<>();

  final List<Split> splits = new ArrayList<>();
  private final Map<Address, Long> mapVersions = new HashMap<>();
  private final ProposalPlanner proposals = new ProposalPlanner();
  private long uptimeNs;
  ClusterMap map;
  long minGoalVersion;
  long maxGoalVersion = Long.MAX_VALUE;

  ClusterModel(List<Member> members, int shardCount, int replicationFactor) {
    FoundingPlan plan =
        new FoundingPlan(
            List.of(members.getFirst().address()),
            /* areSeedsManaged= */ false,
            members.size(),
            shardCount,
            replicationFactor,
            PlacementPolicy.OWNERSHIP,
            "",
            ClusterVersion.LATEST);
    map = CellLayout.createMap(7, members, plan);
    IntStream.range(0, shardCount).forEach(shard -> eventRates.put(shard, 0.0));
  }

  /** Returns a settled cluster on one machine, with the default shard count. */
  static ClusterModel createSettled(int nodeCount) {
    ClusterModel model = new ClusterModel(createMembers(0, nodeCount), 2 * nodeCount, 3);
    model.sweepUntilStable();
    return model;
  }

  static Address getAddress(int index) {
    return new Address("node", index + 1);
  }

  static Member createMember(int index, String zone, String machine) {
    return new Member(getAddress(index), zone, machine, "", Member.State.ACTIVE);
  }

  static List<Member> createMembers(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj(index -> createMember(index, "", "machine"))
        .toList();
  }

  void addMembers(List<Member> members) {
    members.forEach(member -> editMap(current -> current.withMember(member)));
  }

  void editMap(UnaryOperator<ClusterMap> edit) {
    map = edit.apply(map).withNextVersion();
  }

  void failNode(Address node) {
    silentNodes.add(node);
    timedOutNodes.add(node);
  }

  /** Runs one sweep, and returns whether it changed the map. */
  boolean runSweep() {
    MapDraft draft = new MapDraft(map, createView(), counters);
    uptimeNs += SWEEP_NS;
    proposals.planProposals(draft, uptimeNs);
    SweepPlanner.planSweep(draft, OPTIONS, (_, split) -> splits.add(split));
    boolean isChanged = !draft.getMap().equals(map);
    if (isChanged) {
      map = ClusterMap.readFrom(new ByteReader(draft.getMap().withNextVersion().encode()));
    }
    return isChanged;
  }

  /** Returns the number of sweeps that changed the map. */
  int sweepUntilStable() {
    int sweepCount = 0;
    while (runSweep()) {
      assertThat(++sweepCount).as("sweeps that changed the map").isLessThan(MAX_SWEEPS);
    }
    return sweepCount;
  }

  long getCount(String name) {
    return counters.getCounter("placement." + name).getValue();
  }

  List<Integer> getHostedShards(Address node) {
    return map.getHostedShards(node).stream().filter(shard -> shard >= 0).toList();
  }

  List<Integer> getLedShards(Address node) {
    return getHostedShards(node).stream()
        .filter(shard -> map.getAssignment(shard).getPreferredLeader().equals(node))
        .toList();
  }

  List<Member> getReplicas(int shard) {
    return map.getAssignment(shard).replicas().stream().map(map::findMember).toList();
  }

  /** Returns the size of {@code property} for each active member. */
  List<Integer> countPerNode(Function<Address, Collection<?>> property) {
    return map.getActiveMembers().stream()
        .map(member -> property.apply(member.address()).size())
        .toList();
  }

  /** A retiring replica has already released its memory. */
  StorageUsage getStorageUsage(Address node) {
    return new StorageUsage(
        getHostedShards(node).stream()
            .filter(shard -> map.getAssignment(shard).replicas().contains(node))
            .mapToLong(shard -> sizesBytes.getOrDefault(shard, 0L))
            .sum(),
        storageLimitsBytes.getOrDefault(node, Long.MAX_VALUE));
  }

  ClusterView createView() {
    Map<Address, Member> responsiveMembers = new HashMap<>();
    map.members()
        .forEach(member ->
            responsiveMembers.put(member.address(), member.withState(Member.State.ACTIVE)));
    responsiveMembers.keySet().removeAll(silentNodes);
    Map<Integer, List<ReplicaReport>> reports = new HashMap<>();
    map.getShardIds().forEach(shard -> reports.put(shard, createReports(shard)));
    IntStream.range(0, map.getShardCount()).forEach(shard -> eventRates.putIfAbsent(shard, 0.0));
    Map<Address, StorageUsage> storage = new HashMap<>();
    storageLimitsBytes.keySet().forEach(node -> storage.put(node, getStorageUsage(node)));
    responsiveMembers.keySet().forEach(node -> mapVersions.put(node, map.version()));
    return new ClusterView(
        responsiveMembers,
        timedOutNodes,
        reports,
        eventRates,
        storage,
        mapVersions,
        Set.of(),
        Set.of());
  }

  private List<ReplicaReport> createReports(int shard) {
    Assignment assignment = map.getAssignment(shard);
    List<Address> liveNodes =
        assignment.replicas().stream().filter(node -> !silentNodes.contains(node)).toList();
    long term = Generations.getFirstTerm(assignment.generation());
    if (assignment.isProposed()) {
      return liveNodes.stream()
          .map(node ->
              new ReplicaReport(
                  node, shard, Role.LEADERLESS, term, 0, 0, 0, 0, false, 0, 0, 0, new TreeMap<>()))
          .toList();
    }
    if (2 * liveNodes.size() <= assignment.replicas().size()) {
      return List.of();
    }
    boolean isSettled = liveNodes.equals(assignment.replicas()) || assignment.retiring().isEmpty();
    long sizeBytes = sizesBytes.getOrDefault(shard, 0L);
    boolean hasMemory = !storageLimitsBytes.isEmpty();
    return liveNodes.stream()
        .limit(hasMemory ? liveNodes.size() : 1)
        .map(node ->
            new ReplicaReport(
                node,
                shard,
                node.equals(liveNodes.getFirst()) ? Role.LEADER : Role.FOLLOWER,
                1,
                1,
                1,
                1,
                Math.clamp(assignment.version(), minGoalVersion, maxGoalVersion),
                isSettled,
                sizeBytes,
                hasMemory ? sizeBytes : 0,
                0,
                new TreeMap<>()))
        .toList();
  }
}

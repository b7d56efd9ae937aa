package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The next cluster map, while the planners edit it at the end of a sweep.
 *
 * <p>A shard is <em>moving</em> from a change of its assignment until its leader reports the new
 * membership and the retiring replicas are dropped. The draft limits how many moves each node takes
 * part in, which bounds the snapshot traffic that competes with events. A shard without a leader
 * cannot change its membership, so it is neither moved nor counted.
 */
final class MapDraft {
  private static final int MAX_MOVES_PER_NODE = 2;

  private final ClusterView view;
  private final Counters counters;
  private final Map<Address, Member> members = new HashMap<>();
  private final Map<Address, SortedSet<Integer>> assignedShards = new HashMap<>();
  private final Map<Address, SortedSet<Integer>> movingShardsByProcess = new HashMap<>();
  private final Map<Address, List<Address>> loopsByProcess;
  private ClusterMap map;

  MapDraft(ClusterMap map, ClusterView view, Counters counters) {
    this.map = map;
    this.view = view;
    this.counters = counters;
    map.members().forEach(member -> members.put(member.address(), member));
    loopsByProcess =
        map.members().stream()
            .map(Member::address)
            .collect(Collectors.groupingBy(Address::getProcess));
    map.getShardIds().forEach(this::indexShard);
  }

  ClusterMap getMap() {
    return map;
  }

  ClusterView getView() {
    return view;
  }

  Member getMember(Address node) {
    return Objects.requireNonNull(members.get(node));
  }

  /** Returns a mutable list of the intended voters of {@code shard}. */
  List<Member> getReplicas(int shard) {
    List<Member> replicas = new ArrayList<>();
    map.getAssignment(shard).replicas().forEach(node -> replicas.add(getMember(node)));
    return replicas;
  }

  /** Returns the shards of which {@code node} is an intended voter, without the metadata group. */
  SortedSet<Integer> getAssignedShards(Address node) {
    return assignedShards.computeIfAbsent(node, _ -> new TreeSet<>());
  }

  /** Returns whether the leader of {@code shard} has reported the membership that is assigned. */
  boolean isSettled(int shard) {
    ReplicaReport leader = view.findLeader(shard);
    return leader != null
        && leader.isSettled()
        && leader.assignmentVersion() == map.getAssignment(shard).version();
  }

  boolean isMoving(int shard) {
    return view.findLeader(shard) != null
        && !(isSettled(shard) && map.getAssignment(shard).retiring().isEmpty());
  }

  /** Returns whether each member has installed {@code mapVersion}, or has timed out. */
  boolean isInstalledEverywhere(long mapVersion) {
    return map.members().stream()
        .map(Member::address)
        .allMatch(node ->
            view.mapVersions().getOrDefault(node, 0L) >= mapVersion
                || view.timedOutNodes().contains(node));
  }

  boolean hasMoves() {
    return movingShardsByProcess.values().stream().anyMatch(shards -> !shards.isEmpty());
  }

  /**
   * Returns whether every shard has a leader, every active member answers, and no other has a
   * shard.
   */
  boolean isHealthy() {
    return map.getShardIds().stream().allMatch(shard -> view.findLeader(shard) != null)
        && map.members().stream()
            .allMatch(member ->
                member.isActive()
                    ? view.isResponsive(member.address())
                    : getAssignedShards(member.address()).isEmpty());
  }

  /**
   * Returns whether the limits on moves and on storage permit a new replica of {@code shard} on
   * {@code destination}.
   */
  boolean canStartMove(int shard, Address destination) {
    return hasMoveCapacity(destination)
        && map.getAssignment(shard).getHosts().stream().allMatch(this::hasMoveCapacity)
        && hasStorageFor(shard, destination);
  }

  /**
   * Returns whether {@code shard} fits on {@code node} together with the replicas that it is still
   * receiving. A node cannot refuse a snapshot, and one that exceeds its heap would end it.
   */
  boolean hasStorageFor(int shard, Address node) {
    return shard == ClusterMap.METADATA_SHARD
        || view.getMissingBytes(shard, node) <= computePeakStorage(node).getFreeBytes();
  }

  /**
   * Returns the fraction of its storage limit that the process of {@code node} uses once its moves
   * have ended, with {@code addedBytes} more.
   */
  double computeUsedFraction(Address node, long addedBytes) {
    long leavingBytes = getLoops(node).stream().mapToLong(this::sumLeavingBytes).sum();
    return computePeakStorage(node).addBytes(addedBytes - leavingBytes).getUsedFraction();
  }

  boolean hasMoveCapacity(Address node) {
    return getMovingShards(node).size() < MAX_MOVES_PER_NODE;
  }

  /**
   * Returns the best loop for a new replica of {@code shard} beside {@code keptReplicas}, in place
   * of {@code source} unless that is null: of those with storage for it, the one that overlaps them
   * least and, among those, has the fewest shards.
   */
  @Nullable Member findDestination(int shard, @Nullable Address source, List<Member> keptReplicas) {
    return findDestination(shard, source, keptReplicas, _ -> true);
  }

  /** Returns the best loop among those that satisfy {@code condition}. */
  @Nullable Member findDestination(
      int shard,
      @Nullable Address source,
      List<Member> keptReplicas,
      Predicate<Address> condition) {
    return map.getActiveMembers().stream()
        .filter(member ->
            view.isResponsive(member.address())
                && permitsReplica(shard, source, member.address())
                && hasStorageFor(shard, member.address())
                && condition.test(member.address()))
        .min(
            Comparator.<Member>comparingInt(
                    member -> FailureDomains.getAddedOverlap(keptReplicas, member))
                .thenComparingInt(member -> getAssignedShards(member.address()).size())
                .thenComparingInt(member -> getMovingShards(member.address()).size()))
        .orElse(null);
  }

  /**
   * Returns whether {@code destination} may get a replica of {@code shard} in place of {@code
   * source}. A move within a process repairs no failure, since its loops fail and return together.
   */
  boolean permitsReplica(int shard, @Nullable Address source, Address destination) {
    boolean isInFailedProcess =
        source != null
            && source.sharesProcessWith(destination)
            && getMember(source).state() == Member.State.FAILED;
    return !isInFailedProcess && map.getAssignment(shard).permitsReplica(source, destination);
  }

  /** Changes the assignment of {@code shard}, and counts the change under {@code counterName}. */
  void setAssignment(int shard, Assignment assignment, String counterName) {
    replaceShard(shard, map.withAssignment(shard, assignment), counterName);
  }

  /** Like {@link #setAssignment}, for an {@code assignment} that remains a founding. */
  void setFounding(int shard, Assignment assignment, String counterName) {
    replaceShard(shard, map.withUnstampedAssignment(shard, assignment), counterName);
  }

  private void replaceShard(int shard, ClusterMap newMap, String counterName) {
    for (Address host : map.getAssignment(shard).getHosts()) {
      getAssignedShards(host).remove(shard);
      getMovingShards(host).remove(shard);
    }
    map = newMap;
    indexShard(shard);
    counters.increment(counterName);
  }

  /** Replaces the member with the same address, and counts the change under {@code counterName}. */
  void setMember(Member member, String counterName) {
    map = map.withMember(member);
    members.put(member.address(), member);
    counters.increment(counterName);
  }

  /** Adopts {@code newMap}, which adds or opens shards, and counts it under {@code counterName}. */
  void setShards(ClusterMap newMap, String counterName) {
    int firstAddedShard = map.getShardCount();
    map = newMap;
    IntStream.range(firstAddedShard, map.getShardCount()).forEach(this::indexShard);
    counters.increment(counterName);
  }

  void removeMember(Member member) {
    map = map.withMembers(map.members().stream().filter(other -> !other.equals(member)).toList());
    if (member.address().loop() == 0 && !view.isResponsive(member.address())) {
      map = map.withUnacknowledgedRemoval();
    }
    counters.increment("placement.members_removed");
  }

  /**
   * Returns the storage of the process of {@code node} once it has received all its replicas, and
   * before it has dropped any.
   */
  private StorageUsage computePeakStorage(Address node) {
    long missingBytes = 0;
    for (Address loop : getLoops(node)) {
      for (int assigned : getAssignedShards(loop)) {
        missingBytes += view.getMissingBytes(assigned, loop);
      }
    }
    return view.storageByNode().getOrDefault(node, StorageUsage.UNLIMITED).addBytes(missingBytes);
  }

  private long sumLeavingBytes(Address loop) {
    return map.getShardIds().stream()
        .filter(shard -> !getAssignedShards(loop).contains(shard))
        .mapToLong(shard -> view.getPresentBytes(shard, loop))
        .sum();
  }

  private List<Address> getLoops(Address node) {
    return loopsByProcess.getOrDefault(node.getProcess(), List.of());
  }

  private SortedSet<Integer> getMovingShards(Address node) {
    return movingShardsByProcess.computeIfAbsent(node.getProcess(), _ -> new TreeSet<>());
  }

  private void indexShard(int shard) {
    Assignment assignment = map.getAssignment(shard);
    if (shard != ClusterMap.METADATA_SHARD) {
      assignment.replicas().forEach(node -> getAssignedShards(node).add(shard));
    }
    if (isMoving(shard)) {
      assignment.getHosts().forEach(node -> getMovingShards(node).add(shard));
    }
  }
}

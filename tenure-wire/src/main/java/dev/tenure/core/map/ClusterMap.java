package dev.tenure.core.map;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ShardLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members of a cluster and the assignment of every shard to them. Immutable.
 *
 * <p>The metadata group holds the authoritative map, and every node and client keeps a copy. A
 * stale copy costs time but never an answer, because each Raft group decides its own membership and
 * leader.
 *
 * @param clusterId random, and fixed when the cluster is founded
 * @param version increases with every change that the metadata group commits
 * @param replicationFactor the replicas per shard, once the cluster has that many active members
 * @param assignments that of the metadata group, followed by those of shards 0, 1 and so on
 * @param recoveredVersion the version from which the last forced recovery of the metadata group
 *     continued, or that of a later {@link #withUnacknowledgedRemoval}; 0 if none is recorded. An
 *     unlisted node whose assignments are no later counts as drained
 * @param sizedLoopCount the number of loops for which the shard count was last chosen
 * @param activeVersion the newest {@link ClusterVersion} whose messages and formats may be used
 */
public record ClusterMap(
    long clusterId,
    long version,
    PlacementPolicy policy,
    int replicationFactor,
    List<Member> members,
    List<Assignment> assignments,
    long recoveredVersion,
    ShardLayout shardLayout,
    int sizedLoopCount,
    int activeVersion)
    implements Message {
  /** The id of the metadata group, which is placed and routed to like any shard. */
  public static final int METADATA_SHARD = -1;

  /** The cluster id of a node or client that knows no cluster yet. */
  public static final long NO_CLUSTER = 0;

  public static final long FOUNDING_VERSION = 1;

  /**
   * Format 3 adds {@code recoveredVersion}, format 4 the next two components, and format 5 {@code
   * activeVersion}. A map is written in the first format, from 2 on, that can express it.
   */
  public static final int FORMAT_VERSION = 5;

  private static final int ACTIVE_VERSION_BEFORE_FORMAT_5 = 7;

  private static final PlacementPolicy[] POLICIES = PlacementPolicy.values();

  public ClusterMap {
    members = List.copyOf(members);
    assignments = List.copyOf(assignments);
    if (shardLayout.shardCount() != assignments.size() - 1) {
      throw new IllegalArgumentException(
          shardLayout + " does not fit " + assignments.size() + " assignments");
    }
  }

  /**
   * Creates the map of a cluster that has neither been recovered, added shards nor been finalized.
   */
  public ClusterMap(
      long clusterId,
      long version,
      PlacementPolicy policy,
      int replicationFactor,
      List<Member> members,
      List<Assignment> assignments) {
    this(
        clusterId,
        version,
        policy,
        replicationFactor,
        members,
        assignments,
        0,
        ShardLayout.of(assignments.size() - 1),
        members.size(),
        ClusterVersion.OLDEST);
  }

  /** Returns {@code clusterId} as operators see it: 16 hexadecimal digits. */
  public static String formatClusterId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }

  /** Returns the number of shards other than the metadata group. */
  public int getShardCount() {
    return assignments.size() - 1;
  }

  /** Returns whether {@code shard} is the id of a shard or of the metadata group. */
  public boolean hasShard(int shard) {
    return shard >= METADATA_SHARD && shard < getShardCount();
  }

  /** Throws {@link IllegalArgumentException} unless {@link #hasShard} holds for {@code shard}. */
  public void requireShard(int shard) {
    if (!hasShard(shard)) {
      throw new IllegalArgumentException(
          "expected a shard from 0 to %d, or -1 for the metadata group, got %d"
              .formatted(getShardCount() - 1, shard));
    }
  }

  public Assignment getAssignment(int shard) {
    return assignments.get(shard + 1);
  }

  public @Nullable Member findMember(Address address) {
    return members.stream()
        .filter(member -> member.address().equals(address))
        .findAny()
        .orElse(null);
  }

  public List<Member> getActiveMembers() {
    return members.stream().filter(Member::isActive).toList();
  }

  /** Returns the address of each node process, which is also that of its loop 0. */
  public List<Address> getProcesses() {
    return members.stream().map(member -> member.address().getProcess()).distinct().toList();
  }

  /** Returns the members that share a process with {@code node}, itself included. */
  public List<Member> getLoops(Address node) {
    return members.stream().filter(member -> member.address().sharesProcessWith(node)).toList();
  }

  /** Returns one active member of each process that has any. */
  public List<Member> getActiveProcesses() {
    Set<Address> processes = new HashSet<>();
    return getActiveMembers().stream()
        .filter(member -> processes.add(member.address().getProcess()))
        .toList();
  }

  /** Returns the id of the metadata group, followed by those of all shards. */
  public List<Integer> getShardIds() {
    return IntStream.range(METADATA_SHARD, getShardCount()).boxed().toList();
  }

  /** Returns the shards of which {@code node} holds a replica, the metadata group included. */
  public List<Integer> getHostedShards(Address node) {
    return getShardIds().stream().filter(shard -> getAssignment(shard).isHostedBy(node)).toList();
  }

  /** Returns the other nodes with which {@code node} shares a shard. */
  public SortedSet<Address> getPeers(Address node) {
    SortedSet<Address> peers = new TreeSet<>();
    getHostedShards(node).forEach(shard -> peers.addAll(getAssignment(shard).getHosts()));
    peers.remove(node);
    return peers;
  }

  /** Returns whether this map should replace {@code current}, which is null if there is none. */
  public boolean isSuccessorOf(@Nullable ClusterMap current) {
    return current == null
        || (clusterId == current.clusterId
            && version > current.version
            && !current.hasStartedShardFrom(getShardCount()));
  }

  /** A recovery of the metadata group from old disks can lose added shards, and so their data. */
  private boolean hasStartedShardFrom(int firstShard) {
    return IntStream.range(firstShard, getShardCount())
        .anyMatch(shard -> !getAssignment(shard).isFounding());
  }

  /** Returns the generation of the last forced recovery of the metadata group, or 0. */
  public long getMetadataGeneration() {
    return getAssignment(METADATA_SHARD).generation();
  }

  public ClusterMap withNextVersion() {
    return new ClusterMap(
        clusterId,
        version + 1,
        policy,
        replicationFactor,
        members,
        assignments,
        recoveredVersion,
        shardLayout,
        sizedLoopCount,
        activeVersion);
  }

  /** Returns the map with {@code assignment}, stamped with the version that follows this one. */
  public ClusterMap withAssignment(int shard, Assignment assignment) {
    Assignment previous = getAssignment(shard);
    boolean isSameLeader = assignment.getPreferredLeader().equals(previous.getPreferredLeader());
    return stampAssignment(
        shard, assignment, isSameLeader ? previous.handoverVersion() : version + 1);
  }

  /** Returns the map that plans a handover to {@code leader}, even if it is already preferred. */
  public ClusterMap withHandover(int shard, Address leader) {
    return stampAssignment(shard, getAssignment(shard).withPreferredLeader(leader), version + 1);
  }

  /**
   * Returns the map that records a forced recovery of {@code shard}. It prefers {@code leader}, so
   * that no client presumes a lost member to lead. A recovery of the metadata group also raises the
   * version above any that its lost members can commit.
   */
  public ClusterMap withRecovery(int shard, long generation, Address leader) {
    Assignment assignment = getAssignment(shard).withGeneration(generation);
    long minVersion = shard == METADATA_SHARD ? Generations.getFirstTerm(generation) : 0;
    return new ClusterMap(
            clusterId,
            Math.max(version, minVersion),
            policy,
            replicationFactor,
            members,
            assignments,
            shard == METADATA_SHARD ? version : recoveredVersion,
            shardLayout,
            sizedLoopCount,
            activeVersion)
        .withAssignment(
            shard,
            assignment.replicas().contains(leader)
                ? assignment.withPreferredLeader(leader)
                : assignment);
  }

  /**
   * Returns the map that records the removal of a node that does not answer. Its logs can have
   * assignments that a recovery of the metadata group lost, which must not make it active again.
   */
  public ClusterMap withUnacknowledgedRemoval() {
    return getMetadataGeneration() == 0
        ? this
        : new ClusterMap(
            clusterId,
            version,
            policy,
            replicationFactor,
            members,
            assignments,
            version,
            shardLayout,
            sizedLoopCount,
            activeVersion);
  }

  private ClusterMap stampAssignment(int shard, Assignment assignment, long handoverVersion) {
    return withUnstampedAssignment(
        shard,
        new Assignment(
            assignment.replicas(),
            assignment.retiring(),
            version + 1,
            handoverVersion,
            assignment.generation()));
  }

  /** Returns the map with {@code assignment}, which keeps its version and so its founding state. */
  public ClusterMap withUnstampedAssignment(int shard, Assignment assignment) {
    List<Assignment> newAssignments = new ArrayList<>(assignments);
    newAssignments.set(shard + 1, assignment);
    return withPlacement(members, newAssignments);
  }

  /** Returns the map with further shards, which hold no contexts until they are opened. */
  public ClusterMap withAddedShards(List<Assignment> addedAssignments) {
    List<Assignment> newAssignments = new ArrayList<>(assignments);
    newAssignments.addAll(addedAssignments);
    return new ClusterMap(
        clusterId,
        version,
        policy,
        replicationFactor,
        members,
        newAssignments,
        recoveredVersion,
        shardLayout.withShardCount(newAssignments.size() - 1),
        getActiveMembers().size(),
        activeVersion);
  }

  public ClusterMap withAllShardsOpen() {
    return new ClusterMap(
        clusterId,
        version,
        policy,
        replicationFactor,
        members,
        assignments,
        recoveredVersion,
        shardLayout.withAllShardsOpen(),
        sizedLoopCount,
        activeVersion);
  }

  public ClusterMap withActiveVersion(int newActiveVersion) {
    return new ClusterMap(
        clusterId,
        version,
        policy,
        replicationFactor,
        members,
        assignments,
        recoveredVersion,
        shardLayout,
        sizedLoopCount,
        newActiveVersion);
  }

  /** Returns the map with other members, and other assignments of the same shards. */
  public ClusterMap withPlacement(List<Member> newMembers, List<Assignment> newAssignments) {
    return new ClusterMap(
        clusterId,
        version,
        policy,
        replicationFactor,
        newMembers,
        newAssignments,
        recoveredVersion,
        shardLayout,
        sizedLoopCount,
        activeVersion);
  }

  /** Returns the map with {@code member} added, or replacing the member with its address. */
  public ClusterMap withMember(Member member) {
    List<Member> newMembers = new ArrayList<>(members);
    Member previous = findMember(member.address());
    if (previous == null) {
      newMembers.add(member);
    } else {
      newMembers.set(members.indexOf(previous), member);
    }
    return withMembers(newMembers);
  }

  public ClusterMap withMembers(List<Member> newMembers) {
    return withPlacement(newMembers, assignments);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    int formatVersion = chooseFormatVersion();
    writer
        .writeByte(formatVersion)
        .writeLong(clusterId)
        .writeVarLong(version)
        .writeEnum(policy)
        .writeVarInt(replicationFactor)
        .writeList(members, Member::writeTo);
    Map<Address, Integer> indexes = new HashMap<>();
    members.forEach(member -> indexes.put(member.address(), indexes.size()));
    writer.writeVarInt(assignments.size());
    for (Assignment assignment : assignments) {
      writeNodes(assignment.replicas(), indexes, writer);
      writeNodes(assignment.retiring(), indexes, writer);
      writer
          .writeVarLong(assignment.version())
          .writeVarLong(assignment.handoverVersion())
          .writeVarLong(assignment.generation());
    }
    if (formatVersion >= 3) {
      writer.writeVarLong(recoveredVersion);
    }
    if (formatVersion >= 4) {
      shardLayout.writeTo(writer).writeVarInt(sizedLoopCount);
    }
    if (formatVersion >= 5) {
      writer.writeVarInt(activeVersion);
    }
  }

  private int chooseFormatVersion() {
    if (activeVersion > ACTIVE_VERSION_BEFORE_FORMAT_5) {
      return 5;
    }
    if (shardLayout.hashShardCount() < getShardCount()
        || sizedLoopCount != inferSizedLoopCount(getShardCount())) {
      return 4;
    }
    return recoveredVersion == 0 ? 2 : 3;
  }

  /** Formats 1 to 3 imply the default of two shards for each loop. */
  private static int inferSizedLoopCount(int shardCount) {
    return Math.ceilDiv(shardCount, 2);
  }

  public static ClusterMap readFrom(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new MalformedDataException(
          "expected cluster map format version 1 to " + FORMAT_VERSION + ", got " + formatVersion);
    }
    long clusterId = reader.readLong();
    long version = reader.readVarLong();
    PlacementPolicy policy = reader.readEnum(POLICIES);
    int replicationFactor = reader.readVarInt();
    List<Member> members = reader.readList(unused -> Member.readFrom(reader, formatVersion));
    List<Assignment> assignments =
        reader.readList(unused2 ->
            new Assignment(
                readNodes(reader, members),
                readNodes(reader, members),
                reader.readVarLong(),
                reader.readVarLong(),
                formatVersion == 1 ? 0 : reader.readVarLong()));
    if (assignments.size() < 2
        || assignments.stream().anyMatch(assignment -> assignment.replicas().isEmpty())) {
      throw new MalformedDataException("the cluster map has no shard, or a shard with no replica");
    }
    long recoveredVersion = formatVersion < 3 ? 0 : reader.readVarLong();
    int shardCount = assignments.size() - 1;
    ShardLayout layout =
        formatVersion < 4 ? ShardLayout.of(shardCount) : ShardLayout.readFrom(reader);
    if (layout.shardCount() != shardCount) {
      throw new MalformedDataException(layout + " does not fit " + shardCount + " shards");
    }

    int sizedLoopCount = formatVersion < 4 ? inferSizedLoopCount(shardCount) : reader.readVarInt();
    int activeVersion = formatVersion < 5 ? ACTIVE_VERSION_BEFORE_FORMAT_5 : reader.readVarInt();
    if (activeVersion > ClusterVersion.LATEST) {
      throw new MalformedDataException(
          "the cluster's active version is %d, and this build supports versions %d to %d"
              .formatted(activeVersion, ClusterVersion.OLDEST, ClusterVersion.LATEST));
    }
    return new ClusterMap(
        clusterId,
        version,
        policy,
        replicationFactor,
        members,
        assignments,
        recoveredVersion,
        layout,
        sizedLoopCount,
        activeVersion);
  }

  private static void writeNodes(
      List<Address> nodes, Map<Address, Integer> indexes, ByteWriter writer) {
    writer.writeList(
        nodes, (node, unused) -> writer.writeVarInt(Objects.requireNonNull(indexes.get(node))));
  }

  private static List<Address> readNodes(ByteReader reader, List<Member> members) {
    return reader.readList(unused -> {
      int index = reader.readVarInt();
      if (index >= members.size()) {
        throw new MalformedDataException(
            "member index " + index + " is not below " + members.size());
      }
      return members.get(index).address();
    });
  }
}

package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Generations;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, as its node reports it to the controller and to operators.
 *
 * @param lastTerm the term of the log's entry at {@code lastIndex}
 * @param assignmentVersion the version of the last {@link Assignment} that the replica's log has
 *     committed
 * @param isSettled whether the committed Raft membership is exactly that assignment's replicas
 * @param sizeBytes the size of the shard's keys and values
 * @param heapBytes the replica's memory that counts against its node's storage limit
 * @param eventCount increases with each event that this replica serves as the leader
 * @param lagByFollower on a leader, the number of entries that each other replica lacks
 */
public record ReplicaReport(
    Address node,
    int shard,
    Role role,
    long term,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long assignmentVersion,
    boolean isSettled,
    long sizeBytes,
    long heapBytes,
    long eventCount,
    SortedMap<Address, Long> lagByFollower) {
  private static final Role[] ROLES = Role.values();

  /** What the replica is doing. The wire format depends on the order of the constants. */
  public enum Role {
    LEADER,
    FOLLOWER,
    /** It is a voter that knows no leader. */
    LEADERLESS,
    /** It does not vote: it is new, removed, or has yet to show that its disk is current. */
    CATCHING_UP
  }

  public static ReplicaReport readFrom(ByteReader reader) {
    return new ReplicaReport(
        Address.readFrom(reader),
        reader.readInt(),
        reader.readEnum(ROLES),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        readLags(reader));
  }

  private static SortedMap<Address, Long> readLags(ByteReader reader) {
    SortedMap<Address, Long> lags = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      lags.put(Address.readFrom(reader), reader.readVarLong());
    }
    return lags;
  }

  public void writeTo(ByteWriter writer) {
    node.writeTo(writer);
    writer
        .writeInt(shard)
        .writeEnum(role)
        .writeVarLong(term)
        .writeVarLong(lastTerm)
        .writeVarLong(lastIndex)
        .writeVarLong(commitIndex)
        .writeVarLong(assignmentVersion)
        .writeBoolean(isSettled)
        .writeVarLong(sizeBytes)
        .writeVarLong(heapBytes)
        .writeVarLong(eventCount)
        .writeVarInt(lagByFollower.size());
    lagByFollower.forEach((follower, lag) -> {
      follower.writeTo(writer);
      writer.writeVarLong(lag);
    });
  }

  public boolean isLeader() {
    return role == Role.LEADER;
  }

  /** Returns whether this replica leads after a forced recovery that {@code map} lacks. */
  boolean leadsUnrecordedGeneration(ClusterMap map) {
    return isLeader()
        && map.hasShard(shard)
        && Generations.getGeneration(term) > map.getAssignment(shard).generation();
  }

  /**
   * Returns the report of the leader with the highest term among the {@code reports} of one shard.
   */
  public static @Nullable ReplicaReport findLeader(List<ReplicaReport> reports) {
    return reports.stream()
        .filter(ReplicaReport::isLeader)
        .max(Comparator.comparingLong(ReplicaReport::term))
        .orElse(null);
  }
}

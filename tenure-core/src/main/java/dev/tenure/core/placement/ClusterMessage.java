package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Message;
import java.util.List;

/** The messages of the cluster channel. On the wire, the sender's cluster id precedes each. */
sealed interface ClusterMessage extends Message {
  static ClusterMessage readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Join.TAG -> new Join(Member.readFrom(reader), reader.readString());
      case JoinDelayed.TAG -> new JoinDelayed(reader.readString());
      case Admit.TAG -> new Admit(Member.readFrom(reader));
      case MapVersion.TAG -> new MapVersion(reader.readVarLong());
      case MapUpdate.TAG -> new MapUpdate(ClusterMap.readFrom(reader));
      case Poll.TAG -> new Poll();
      case Report.TAG ->
          new Report(
              Member.readFrom(reader),
              reader.readVarLong(),
              reader.readList(ReplicaReport::readFrom));
      case Split.TAG -> new Split(reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
      case RetainLeadership.TAG -> new RetainLeadership(reader.readVarInt(), reader.readVarLong());
      default -> throw new MalformedDataException("unknown cluster message " + tag);
    };
  }

  /**
   * From a node that has no map.
   *
   * @param plan the description of its {@link FoundingPlan}; empty if it is no initial node
   */
  record Join(Member member, String plan) implements ClusterMessage {
    static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
      writer.writeString(plan);
    }
  }

  /** The founder's answer to a {@link Join} while it cannot found the cluster. */
  record JoinDelayed(String reason) implements ClusterMessage {
    static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(reason);
    }
  }

  /** Forwards the {@link Join} of a node that is not a member to the controller. */
  record Admit(Member member) implements ClusterMessage {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
    }
  }

  /** Starts an exchange after which sender and receiver both have the newer of their maps. */
  record MapVersion(long version) implements ClusterMessage {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(version);
    }
  }

  /** The founding map, or one that the metadata group has committed. */
  record MapUpdate(ClusterMap map) implements ClusterMessage {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      map.writeTo(writer.writeByte(TAG));
    }
  }

  /** The controller's request for a {@link Report}. */
  record Poll() implements ClusterMessage {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** The state of a node. A node whose disk has failed sends none, and so counts as silent. */
  record Report(Member member, long mapVersion, List<ReplicaReport> replicas)
      implements ClusterMessage {
    static final int TAG = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
      writer.writeVarLong(mapVersion).writeList(replicas, ReplicaReport::writeTo);
    }
  }

  /** Asks the leader of {@code shard} to move about {@code byteCount} bytes of contexts. */
  record Split(int shard, int destinationShard, long byteCount) implements ClusterMessage {
    static final int TAG = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeVarInt(shard)
          .writeVarInt(destinationShard)
          .writeVarLong(byteCount);
    }
  }

  /** Asks the controller to make the sender, which leads {@code shard}, its preferred leader. */
  record RetainLeadership(int shard, long assignmentVersion) implements ClusterMessage {
    static final int TAG = 8;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(shard).writeVarLong(assignmentVersion);
    }
  }
}

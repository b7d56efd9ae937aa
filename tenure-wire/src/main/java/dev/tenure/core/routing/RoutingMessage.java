package dev.tenure.core.routing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;

/** The messages of the routing channel. */
sealed interface RoutingMessage extends Message {
  static RoutingMessage readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case MapQuery.TAG -> new MapQuery(reader.readVarLong());
      case MapReply.TAG -> new MapReply(ClusterMap.readFrom(reader));
      case LeaderQuery.TAG ->
          new LeaderQuery(reader.readLong(), reader.readInt(), reader.readLong());
      case LeaderReply.TAG ->
          new LeaderReply(
              reader.readInt(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readLong());
      case GenerationQuery.TAG -> new GenerationQuery(reader.readInt(), reader.readVarLong());
      case UnreachableNode.TAG -> new UnreachableNode(Address.readFrom(reader));
      default -> throw new MalformedDataException("unknown routing message " + tag);
    };
  }

  /** Asks for the map. It is answered only if the map is newer than {@code knownVersion}. */
  record MapQuery(long knownVersion) implements RoutingMessage {
    static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(knownVersion);
    }
  }

  /** The answer to a {@link MapQuery}. */
  record MapReply(ClusterMap map) implements RoutingMessage {
    static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      map.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Asks whether the receiver leads {@code shard}. {@code sentNs} is the sender's monotonic time.
   */
  record LeaderQuery(long clusterId, int shard, long sentNs) implements RoutingMessage {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(clusterId).writeInt(shard).writeLong(sentNs);
    }
  }

  /**
   * Says that the sender leads {@code shard} in {@code term}, unless that is {@link #NOT_LEADING}.
   *
   * @param isWaitingForMajority whether the sender has a replica with no leader and no election in
   *     progress
   * @param querySentNs that of the {@link LeaderQuery} that this answers at once, or {@link
   *     #NO_QUERY}
   */
  record LeaderReply(
      int shard, long term, long mapVersion, boolean isWaitingForMajority, long querySentNs)
      implements RoutingMessage {
    static final int TAG = 3;
    static final long NOT_LEADING = 0;
    static final long NO_QUERY = Long.MIN_VALUE;

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeInt(shard)
          .writeVarLong(term)
          .writeVarLong(mapVersion)
          .writeBoolean(isWaitingForMajority)
          .writeLong(querySentNs);
    }
  }

  /** From a client that gets answers from the receiver, but none from {@code node}. */
  record UnreachableNode(Address node) implements RoutingMessage {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      node.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Asks for a {@link LeaderReply}, only if the receiver leads {@code shard} in a later generation.
   */
  record GenerationQuery(int shard, long knownGeneration) implements RoutingMessage {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(shard).writeVarLong(knownGeneration);
    }
  }
}

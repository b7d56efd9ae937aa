package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.placement.MapEdits;
import java.util.List;

/** An operator's change to the cluster map: the arguments of the admin command {@link #COMMAND}. */
public sealed interface MapEditRequest extends Message {
  /**
   * Runs on the leader of the metadata group, and returns the version of the map once the change is
   * committed.
   */
  String COMMAND = "edit-map";

  /** Returns the changed map, or throws {@link IllegalArgumentException}. */
  ClusterMap applyTo(ClusterMap map);

  static MapEditRequest readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case SetDraining.TAG ->
          new SetDraining(reader.readList(Address::readFrom), reader.readBoolean());
      case MoveReplica.TAG ->
          new MoveReplica(reader.readInt(), Address.readFrom(reader), Address.readFrom(reader));
      case MoveLeader.TAG -> new MoveLeader(reader.readInt(), Address.readFrom(reader));
      case AddShards.TAG -> new AddShards(reader.readInt());
      case FinalizeUpgrade.TAG ->
          new FinalizeUpgrade(reader.readVarInt(), reader.readList(Address::readFrom));
      default -> throw new MalformedDataException("unknown map edit " + tag);
    };
  }

  /** Starts or cancels the drain of all {@code nodes}, or of none. */
  record SetDraining(List<Address> nodes, boolean isDraining) implements MapEditRequest {
    static final int TAG = 0;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      ClusterMap editedMap = map;
      for (Address node : nodes) {
        editedMap =
            isDraining
                ? MapEdits.drainNode(editedMap, node)
                : MapEdits.cancelDrain(editedMap, node);
      }
      return editedMap;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(nodes, Address::writeTo).writeBoolean(isDraining);
    }
  }

  /** Moves one replica of {@code shard}. */
  record MoveReplica(int shard, Address source, Address destination) implements MapEditRequest {
    static final int TAG = 1;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      return MapEdits.moveReplica(map, shard, source, destination);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      source.writeTo(writer.writeByte(TAG).writeInt(shard));
      destination.writeTo(writer);
    }
  }

  /** Raises the number of shards to {@code shardCount}. */
  record AddShards(int shardCount) implements MapEditRequest {
    static final int TAG = 3;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      return MapEdits.addShards(map, shardCount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeInt(shardCount);
    }
  }

  /**
   * Raises the active version to {@code version}.
   *
   * @param upgradedNodes those that have just reported to the operator that their build supports it
   */
  record FinalizeUpgrade(int version, List<Address> upgradedNodes) implements MapEditRequest {
    static final int TAG = 4;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      return MapEdits.raiseActiveVersion(map, version, upgradedNodes);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarInt(version).writeList(upgradedNodes, Address::writeTo);
    }
  }

  /** Changes the preferred leader of {@code shard}. */
  record MoveLeader(int shard, Address leader) implements MapEditRequest {
    static final int TAG = 2;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      return MapEdits.moveLeader(map, shard, leader);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      leader.writeTo(writer.writeByte(TAG).writeInt(shard));
    }
  }
}

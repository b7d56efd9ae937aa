package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.placement.ClusterMap;
import dev.tenure.core.placement.MapEdits;

/** An operator's change to the cluster map: the arguments of the admin command {@link #COMMAND}. */
public sealed interface MapEditRequest extends Message {
  /** Runs on the leader of the metadata group, and succeeds once the change is committed. */
  String COMMAND = "edit-map";

  /** Returns the changed map, or throws {@link IllegalArgumentException}. */
  ClusterMap applyTo(ClusterMap map);

  static MapEditRequest readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case SetDraining.TAG -> new SetDraining(Address.readFrom(reader), reader.readBoolean());
      case MoveReplica.TAG ->
          new MoveReplica(reader.readInt(), Address.readFrom(reader), Address.readFrom(reader));
      case MoveLeader.TAG -> new MoveLeader(reader.readInt(), Address.readFrom(reader));
      default -> throw new MalformedDataException("unknown map edit " + tag);
    };
  }

  /** Starts or cancels the drain of {@code node}. */
  record SetDraining(Address node, boolean isDraining) implements MapEditRequest {
    static final int TAG = 0;

    @Override
    public ClusterMap applyTo(ClusterMap map) {
      return isDraining ? MapEdits.drainNode(map, node) : MapEdits.cancelDrain(map, node);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      node.writeTo(writer.writeByte(TAG));
      writer.writeBoolean(isDraining);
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

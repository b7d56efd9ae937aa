package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The value of a context's {@link UnitKeys#HEADER} unit on one shard. The headers at the contexts'
 * hash shards form the directory: a context exists exactly if it has a header there.
 */
public sealed interface Header {
  /**
   * The context lives on this shard.
   *
   * @param classId the id of its concrete class
   * @param level its position in the ownership order, at least 1
   * @param incarnation distinguishes it from a deleted context with the same key
   */
  record Resident(int classId, long level, long incarnation) implements Header {}

  /** The context lives on {@code homeShard}. Only its hash shard stores this. */
  record Forward(int homeShard) implements Header {}

  static Header decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return reader.readBoolean()
        ? new Forward(reader.readVarInt())
        : new Resident(reader.readInt(), reader.readVarLong(), reader.readLong());
  }

  /** Returns the shard to which a context's directory {@code entry} at {@code hashShard} leads. */
  static int findHomeShard(int hashShard, byte @Nullable [] entry) {
    return entry != null && decode(entry) instanceof Forward(int homeShard) ? homeShard : hashShard;
  }

  /** Returns whether {@code value} encodes a {@link Resident}. */
  static boolean isResident(byte @Nullable [] value) {
    return value != null && value[0] == 0;
  }

  default byte[] encode() {
    ByteWriter writer = new ByteWriter(24);
    switch (this) {
      case Resident resident ->
          writer
              .writeBoolean(false)
              .writeInt(resident.classId())
              .writeVarLong(resident.level())
              .writeLong(resident.incarnation());
      case Forward forward -> writer.writeBoolean(true).writeVarInt(forward.homeShard());
    }
    return writer.toByteArray();
  }
}

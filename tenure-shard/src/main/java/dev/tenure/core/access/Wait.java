package dev.tenure.core.access;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Where an attempt is queued on one shard.
 *
 * @param isOutranked whether an exclusively admitted event that is older than this one, or any such
 *     event if this one is shared, holds or awaits the context. This one must then give up all else
 * @param contendedKey the unit for which writers queue behind other writers, if that is the cause
 * @param isHolderBlocked whether the holder for which it waits cannot end without a silent shard
 * @param isGated whether it waits at a {@link Gate}, and so holds and awaits nothing on the shard
 */
public record Wait(
    OwnershipOrder position,
    boolean isOutranked,
    byte @Nullable [] contendedKey,
    boolean isHolderBlocked,
    boolean isGated) {
  public static Wait readFrom(ByteReader reader) {
    return new Wait(
        new OwnershipOrder(reader.readVarLong(), ContextKey.readFrom(reader), reader.readVarInt()),
        reader.readBoolean(),
        reader.readNullableBytes(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    position.context().writeTo(writer.writeVarLong(position.level()));
    writer
        .writeVarInt(position.shard())
        .writeBoolean(isOutranked)
        .writeNullableBytes(contendedKey)
        .writeBoolean(isHolderBlocked)
        .writeBoolean(isGated);
  }
}

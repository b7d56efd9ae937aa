package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;

/** The shard to which a context has moved. */
public record ContextHome(ContextKey context, int shard) {
  public static ContextHome readFrom(ByteReader reader) {
    return new ContextHome(ContextKey.readFrom(reader), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    context.writeTo(writer);
    writer.writeVarInt(shard);
  }
}

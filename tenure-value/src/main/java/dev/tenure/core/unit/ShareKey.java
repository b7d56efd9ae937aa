package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/** The key in {@link SystemContexts#SHARES}, on every shard, of a {@link SplitCounter}'s share. */
public record ShareKey(ContextKey context, int fieldId, long generation) {
  /** Returns the key of the shares of the field {@code unitKey} of {@code context}. */
  public static ShareKey of(ContextKey context, byte[] unitKey, long generation) {
    return new ShareKey(context, new ByteReader(unitKey, 1, Integer.BYTES).readInt(), generation);
  }

  public static ShareKey readFrom(ByteReader reader) {
    reader.skipBytes(UnitKeys.FIELDS.length);
    int fieldId = reader.readInt();
    return new ShareKey(ContextKey.readFrom(reader), fieldId, reader.readLong());
  }

  /** Starts with the field's key, so the shares of one field have one profile. */
  public ByteWriter writeTo(ByteWriter writer) {
    context.writeTo(writer.writeRaw(UnitKeys.FIELDS).writeInt(fieldId));
    return writer.writeLong(generation);
  }

  public byte[] encode() {
    return writeTo(new ByteWriter()).toByteArray();
  }

  /** Returns the key of the unit of {@link #context} that has the marker. */
  public byte[] createFieldKey() {
    return UnitKeys.createFieldKey(fieldId);
  }
}

package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import org.jspecify.annotations.Nullable;

/**
 * The way back of a context that has moved automatically. Its home shard stores this in {@link
 * SystemContexts#DISPLACEMENTS}, under the encoded key of the context.
 *
 * @param root the topmost context with which it moved. Contexts of one root return together
 * @param originShard its home before its first automatic move
 */
public record Displacement(ContextKey root, int originShard, Cause cause) {
  /**
   * Why contexts have moved, and for how long they stay.
   *
   * @param precedence a gathering never takes a context from one with a lower value. {@link
   *     #NOT_GATHERED} if they moved for another reason
   * @param minUsesPerSecond the rate of use below which they return. Of gathered contexts, only
   *     writes count
   */
  public record Cause(long precedence, int minUsesPerSecond) {
    public static final long NOT_GATHERED = Long.MAX_VALUE;

    public boolean isGathering() {
      return precedence != NOT_GATHERED;
    }

    static Cause readFrom(ByteReader reader) {
      return new Cause(reader.readVarLong(), reader.readVarInt());
    }

    ByteWriter writeTo(ByteWriter writer) {
      return writer.writeVarLong(precedence).writeVarInt(minUsesPerSecond);
    }
  }

  /** Returns the record that {@code value} encodes, or null if that is null. */
  public static @Nullable Displacement decodeNullable(byte @Nullable [] value) {
    return value == null ? null : decode(value);
  }

  public static Displacement decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new Displacement(
        ContextKey.readFrom(reader), reader.readVarInt(), Cause.readFrom(reader));
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    root.writeTo(writer);
    return cause.writeTo(writer.writeVarInt(originShard)).toByteArray();
  }
}

package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/** A stored unit of one context. */
public record Unit(byte[] key, byte[] value) {
  public static Unit readFrom(ByteReader reader) {
    return new Unit(reader.readBytes(), reader.readBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeBytes(value);
  }
}

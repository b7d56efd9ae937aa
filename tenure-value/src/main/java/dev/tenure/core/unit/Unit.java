package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;

/** A stored unit of one context. */
public record Unit(byte[] key, byte[] value) {
  public static Unit readFrom(ByteReader reader) {
    return new Unit(reader.readBytes(), reader.readBytes());
  }

  /** Returns the size of the keys and values of {@code units}. */
  public static long countBytes(List<Unit> units) {
    long byteCount = 0;
    for (int index = 0; index < units.size(); index++) {
      byteCount += units.get(index).countBytes();
    }
    return byteCount;
  }

  public int countBytes() {
    return key.length + value.length;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeBytes(value);
  }
}

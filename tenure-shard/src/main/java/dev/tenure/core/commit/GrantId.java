package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * Names one grant of one participant. A duplicated prepare gets another id, which no decision
 * names.
 */
public record GrantId(long term, long number) {
  static GrantId readFrom(ByteReader reader) {
    return new GrantId(reader.readVarLong(), reader.readVarLong());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarLong(term).writeVarLong(number);
  }
}

package dev.tenure.core.partition;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/** The point in a partition after {@code sequence} messages, which have {@code offset} bytes. */
record Position(long sequence, long offset) {
  static final Position ORIGIN = new Position(0, 0);

  static Position readFrom(ByteReader reader) {
    return new Position(reader.readVarLong(), reader.readVarLong());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarLong(sequence).writeVarLong(offset);
  }
}

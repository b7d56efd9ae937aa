package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * A log entry: a command for the state machine or, if {@code isMembership}, a {@link Membership}.
 */
record Entry(long term, boolean isMembership, byte[] data) {
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  static Entry ofMembership(long term, Membership membership) {
    return new Entry(term, true, membership.encode());
  }

  static Entry readFrom(ByteReader reader) {
    return new Entry(reader.readVarLong(), reader.readBoolean(), reader.readBytes());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(term).writeBoolean(isMembership).writeBytes(data);
  }

  /** Returns the approximate memory that this entry occupies. */
  int getSizeBytes() {
    return data.length + OBJECT_OVERHEAD_BYTES;
  }
}

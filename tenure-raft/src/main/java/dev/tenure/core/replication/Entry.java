package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * A log entry: a command for the state machine or, if {@code isMembership}, a {@link Membership}.
 * Its data is the {@code length} bytes of {@code buffer} from {@code offset}.
 */
record Entry(long term, boolean isMembership, byte[] buffer, int offset, int length) {
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  Entry(long term, boolean isMembership, byte[] data) {
    this(term, isMembership, data, 0, data.length);
  }

  static Entry ofMembership(long term, Membership membership) {
    return new Entry(term, true, membership.encode());
  }

  /** Reads an entry that owns its data. */
  static Entry readFrom(ByteReader reader) {
    Entry entry = readInPlace(reader);
    return new Entry(entry.term, entry.isMembership, entry.copyData());
  }

  /** Reads an entry that is valid as long as the buffer of {@code reader} is. */
  static Entry readInPlace(ByteReader reader) {
    long term = reader.readVarLong();
    boolean isMembership = reader.readBoolean();
    int length = reader.readVarInt();
    return new Entry(term, isMembership, reader.getBuffer(), reader.skipBytes(length), length);
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(term)
        .writeBoolean(isMembership)
        .writeVarInt(length)
        .writeRaw(buffer, offset, length);
  }

  byte[] copyData() {
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  Membership decodeMembership() {
    return Membership.readFrom(new ByteReader(buffer, offset, length));
  }

  /** Returns the approximate memory that this entry occupies. */
  int getSizeBytes() {
    return length + OBJECT_OVERHEAD_BYTES;
  }
}

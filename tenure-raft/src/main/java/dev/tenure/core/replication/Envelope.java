package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;

/** A message on the replication channel: its group, the sender's term and epoch, and its body. */
record Envelope(int group, long term, long epoch, RaftMessage body) implements Message {
  private static final int FORMAT_VERSION = 1;
  private static final RaftMessage.Kind[] KINDS = RaftMessage.Kind.values();

  /** Creates the envelope of a sender without a replica, which has no epoch. */
  Envelope(int group, long term, RaftMessage body) {
    this(group, term, 0, body);
  }

  static Envelope readFrom(ByteReader reader) {
    reader.requireFormatVersion("replication", FORMAT_VERSION);
    return new Envelope(
        (int) reader.readSignedVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        RaftMessage.readFrom(reader.readEnum(KINDS), reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeSignedVarLong(group)
        .writeVarLong(term)
        .writeVarLong(epoch);
    body.writeTo(writer);
  }
}

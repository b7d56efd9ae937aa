package dev.tenure.core.admin;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;

/**
 * Asks a node to run a command. The reply is the {@code id}, followed by an {@link AdminResult}.
 *
 * @param id random, and the same in every retransmission
 */
record AdminRequest(long id, String name, byte[] arguments) implements Message {
  static AdminRequest readFrom(ByteReader reader) {
    return new AdminRequest(reader.readLong(), reader.readString(), reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(id).writeString(name).writeBytes(arguments);
  }
}

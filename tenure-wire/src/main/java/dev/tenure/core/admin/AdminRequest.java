package dev.tenure.core.admin;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;

/**
 * Asks a node to run a command. The reply is the {@code id}, false, and an {@link AdminResult}.
 *
 * <p>A <em>probe</em> has no name, and asks about the request with its id. Unless that is running,
 * the reply is the {@code id}, true, and the probe's arguments.
 *
 * @param id random, and the same in every retransmission
 */
record AdminRequest(long id, String name, byte[] arguments) implements Message {
  /** Returns a probe that follows {@code transmissionCount} transmissions of request {@code id}. */
  static AdminRequest createProbe(long id, int transmissionCount) {
    return new AdminRequest(id, "", new ByteWriter().writeInt(transmissionCount).toByteArray());
  }

  boolean isProbe() {
    return name.isEmpty();
  }

  static AdminRequest readFrom(ByteReader reader) {
    return new AdminRequest(reader.readLong(), reader.readString(), reader.readBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(id).writeString(name).writeBytes(arguments);
  }
}

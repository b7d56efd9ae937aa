package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteWriter;

/** Something that can be sent. Each {@link Channel} has its own type tags and decoder. */
@FunctionalInterface
public interface Message {
  void writeTo(ByteWriter writer);

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray();
  }
}

package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * The identity of a node, and the destination of a message. A {@link Network} gives each client
 * connection a synthetic address, which is valid only for replies.
 */
public record Address(String host, int port) implements Comparable<Address> {
  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1);
    if (separator <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("expected an address as host:port, got '" + text + "'");
    }
    return new Address(text.substring(0, separator), Integer.parseInt(port));
  }

  public static Address readFrom(ByteReader reader) {
    return new Address(reader.readString(), reader.readVarInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(host).writeVarInt(port);
  }

  @Override
  public int compareTo(Address other) {
    int order = host.compareTo(other.host);
    return order != 0 ? order : Integer.compare(port, other.port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}

package dev.tenure.core.environment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identity of one event loop of a node, and the destination of a message. Loop 0 has the
 * address of the node itself. A {@link Network} gives each client connection a synthetic address,
 * which is valid only for replies.
 */
public record Address(String host, int port, int loop) implements Comparable<Address> {
  public static final int MAX_LOOP_COUNT = 64;

  private static final int PORT_BITS = 16;
  private static final int MAX_PORT = (1 << PORT_BITS) - 1;
  private static final Pattern PATTERN = Pattern.compile("(.+):([0-9]{1,5})(?:/([0-9]{1,2}))?");

  public Address(String host, int port) {
    this(host, port, 0);
  }

  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    Address address = parseLoop(text);
    if (address.loop != 0) {
      throw createParseException(text);
    }
    return address;
  }

  /** Parses {@code host:port} or {@code host:port/loop}. */
  public static Address parseLoop(String text) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw createParseException(text);
    }
    return new Address(
        matcher.group(1),
        Integer.parseInt(matcher.group(2)),
        Integer.parseInt(Objects.requireNonNullElse(matcher.group(3), "0")));
  }

  public static Address readFrom(ByteReader reader) {
    String host = reader.readString();
    int loopAndPort = reader.readVarInt();
    return new Address(host, loopAndPort & MAX_PORT, loopAndPort >>> PORT_BITS);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(host).writeVarInt(loop << PORT_BITS | port);
  }

  public Address withLoop(int newLoop) {
    return newLoop == loop ? this : new Address(host, port, newLoop);
  }

  /** Returns the address of the node process that runs this loop. */
  public Address getProcess() {
    return withLoop(0);
  }

  public boolean sharesProcessWith(Address other) {
    return port == other.port && host.equals(other.host);
  }

  @Override
  public int compareTo(Address other) {
    int order = host.compareTo(other.host);
    if (order != 0) {
      return order;
    }
    return port != other.port
        ? Integer.compare(port, other.port)
        : Integer.compare(loop, other.loop);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address && loop == address.loop && sharesProcessWith(address);
  }

  /** Spreads the loops of nodes whose ports are consecutive. */
  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port + loop * 0x9E3779B9;
  }

  @Override
  public String toString() {
    return host + ":" + port + (loop == 0 ? "" : "/" + loop);
  }

  private static IllegalArgumentException createParseException(String text) {
    return new IllegalArgumentException("expected an address as host:port, got '" + text + "'");
  }
}

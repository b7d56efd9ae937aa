package dev.tenure.testkit.simulation;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import java.util.HexFormat;

/** One serialized message in a {@link SimulatedNetwork}. */
public record Packet(Address sender, Address destination, Channel channel, byte[] payload) {
  public ByteReader openPayload() {
    return new ByteReader(payload);
  }

  /** Returns the first byte of the payload, which is the type tag on most channels. */
  public int getTag() {
    return payload[0] & 0xFF;
  }

  @Override
  public String toString() {
    return sender + " -> " + destination + " " + channel + " " + HexFormat.of().formatHex(payload);
  }
}

package dev.tenure.testkit.simulation;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.node.ClusterNetwork;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One serialized message in a {@link SimulatedNetwork}. */
public record Packet(Address sender, Address destination, Channel channel, byte[] payload) {
  public ByteReader openPayload() {
    return new ByteReader(payload);
  }

  /**
   * Decodes a packet between two nodes on the commit channel, and returns null for any other
   * channel.
   */
  public @Nullable ShardMessage findShardMessage() {
    return channel == Channel.COMMIT ? readEnvelope().message() : null;
  }

  @Override
  public String toString() {
    Object contents =
        channel == Channel.COMMIT ? readEnvelope() : HexFormat.of().formatHex(payload);
    return sender + " -> " + destination + " " + channel + " " + contents;
  }

  /** Decodes a packet between two nodes on the commit channel. */
  public Envelope readEnvelope() {
    return ClusterNetwork.decodeCommitMessage(payload);
  }
}

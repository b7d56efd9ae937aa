package dev.tenure.core.routing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Message;
import org.jspecify.annotations.Nullable;

/**
 * One hop of a message between a client and a node that the client cannot reach.
 *
 * @param isReply whether it travels to the client
 * @param peer the party that this hop does not connect: the node on the client's hop, and the
 *     client on the node's
 */
record ClientRelayMessage(Kind kind, long clusterId, boolean isReply, Address peer, byte[] payload)
    implements Message {
  private static final Kind[] KINDS = Kind.values();

  /** The order of the constants is part of the wire format. */
  enum Kind {
    /** The node returns it by the path on which it arrived. */
    PROBE,
    ROUTING,
    CLIENT,
    /** A relay tells the sender of a reply that the client has a large backlog. */
    CONGESTION;

    /** Returns null if the messages of {@code channel} are not relayed. */
    static @Nullable Kind findKind(Channel channel) {
      return switch (channel) {
        case ROUTING -> ROUTING;
        case CLIENT -> CLIENT;
        default -> null;
      };
    }
  }

  static ClientRelayMessage readFrom(ByteReader reader) {
    return new ClientRelayMessage(
        reader.readEnum(KINDS),
        reader.readLong(),
        reader.readBoolean(),
        Address.readFrom(reader),
        reader.readBytes());
  }

  ClientRelayMessage withPeer(Address newPeer) {
    return new ClientRelayMessage(kind, clusterId, isReply, newPeer, payload);
  }

  ClientRelayMessage createProbeReply() {
    return new ClientRelayMessage(Kind.PROBE, clusterId, true, peer, new byte[0]);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    peer.writeTo(writer.writeEnum(kind).writeLong(clusterId).writeBoolean(isReply));
    writer.writeBytes(payload);
  }
}

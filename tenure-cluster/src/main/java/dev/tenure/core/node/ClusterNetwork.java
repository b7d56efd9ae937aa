package dev.tenure.core.node;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.ForwardingNetwork;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Confines the replication and commit channels to one cluster, by prefixing their messages with a
 * tag derived from the cluster id. Shard ids and addresses repeat between clusters, so without the
 * tag a node with another cluster's data directory would take part in this cluster's Raft groups.
 */
public final class ClusterNetwork extends ForwardingNetwork {
  /**
   * One instance serves all messages, because {@link Network#send} serializes before it returns.
   */
  private final class TaggedMessage implements Message {
    @Nullable Message body;

    @Override
    public void writeTo(ByteWriter writer) {
      Objects.requireNonNull(body).writeTo(writer.writeInt(tag));
    }
  }

  private final TaggedMessage taggedMessage = new TaggedMessage();
  private final int tag;
  private final Counters.Counter foreignMessages;

  ClusterNetwork(Network delegate, long clusterId, Counters counters) {
    super(delegate);
    this.tag = Long.hashCode(clusterId);
    this.foreignMessages = counters.getCounter("node.foreign_messages");
  }

  /** Decodes a tagged {@code message} of the commit channel, for a network beneath this one. */
  public static Envelope decodeCommitMessage(byte[] message) {
    ByteReader reader = new ByteReader(message);
    reader.skipBytes(Integer.BYTES);
    return Envelope.readFrom(reader);
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    if (!isTagged(channel)) {
      delegate.registerHandler(channel, handler);
      return;
    }
    delegate.registerHandler(
        channel,
        (sender, reader) -> {
          if (reader.readInt() == tag) {
            handler.handleMessage(sender, reader);
          } else {
            foreignMessages.increment();
          }
        });
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    if (isTagged(channel)) {
      taggedMessage.body = message;
      delegate.send(destination, channel, taggedMessage, urgency);
      taggedMessage.body = null;
    } else {
      delegate.send(destination, channel, message, urgency);
    }
  }

  private static boolean isTagged(Channel channel) {
    return channel == Channel.REPLICATION || channel == Channel.COMMIT;
  }
}

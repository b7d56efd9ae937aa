package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The output buffer and the connections for one remote address.
 *
 * <p>A node is connected to when the first message for it is flushed, and whichever connection
 * exists carries both directions, so that TCP acknowledgments travel with replies. If two nodes
 * connect to each other at once, both write to the connection that the lower address initiated. The
 * other one stays open and idle, because closing it could lose messages.
 *
 * <p>The <em>backlog</em> is the output that the kernel has not accepted yet. A message is dropped
 * if the backlog is at its limit, and buffered messages are dropped if a connection attempt fails.
 * No byte is ever written twice, which makes delivery at most once.
 */
final class Peer {
  static final int MAX_BACKLOG_BYTES = Network.MAX_PEER_BACKLOG_BYTES;

  /** A backlog below this is accepted even if other peers have exhausted the shared limit. */
  private static final int RESERVED_BACKLOG_BYTES = 64 << 10;

  /** A buffer of this size is written at once, since a larger batch would save nothing. */
  private static final int EAGER_WRITE_BYTES = 128 << 10;

  private static final long MIN_RECONNECT_DELAY_NS = 10_000_000;
  private static final long MAX_RECONNECT_DELAY_NS = 200_000_000;

  private final TcpNetwork network;
  private final Address address;
  private final boolean prefersOutbound;
  private final boolean isClient;

  /** Null unless the peer is another loop of this process, which needs no connection. */
  private final @Nullable LoopLink loopLink;

  private final FrameBuffer buffer = new FrameBuffer();
  private final IntConsumer onWriteCompletion = this::handleWriteCompletion;
  private long backlogBytes;
  private @Nullable Connection outbound;
  private @Nullable Connection inbound;

  /** Null unless the peer is a client, which has one connection. */
  private @Nullable FragmentWriter fragmentWriter;

  private long reconnectDelayNs = MIN_RECONNECT_DELAY_NS;

  /** True from a connection attempt until the reconnect delay after its end has passed. */
  private boolean isConnectSuppressed;

  /** One bit per {@link Urgency}: whether this peer is in that flush queue. */
  private int queuedUrgencies;

  /** One bit per {@link Urgency}: whether the buffer holds such a message. */
  private int bufferedUrgencies;

  Peer(TcpNetwork network, Address address, @Nullable LoopLink loopLink) {
    this.network = network;
    this.loopLink = loopLink;
    this.address = address;
    this.isClient = TcpNetwork.isClientAddress(address);
    this.prefersOutbound = network.getLocalAddress().compareTo(address) < 0;
  }

  Address getAddress() {
    return address;
  }

  long getBacklogBytes() {
    return loopLink == null ? backlogBytes : backlogBytes + loopLink.getUndeliveredBytes();
  }

  boolean isReceivingFrame() {
    return (outbound != null && outbound.isReceivingFrame())
        || (inbound != null && inbound.isReceivingFrame());
  }

  /** Serializes {@code message} into the buffer. Returns false if it was dropped. */
  boolean appendMessage(Channel channel, Message message, Urgency urgency) {
    if (isBacklogFull() || !appendFrame(channel, message)) {
      return false;
    }
    int urgencyBit = 1 << urgency.ordinal();
    bufferedUrgencies |= urgencyBit;
    if (buffer.getSize() >= EAGER_WRITE_BYTES) {
      flushBuffer();
    } else if ((queuedUrgencies & urgencyBit) == 0) {
      queuedUrgencies |= urgencyBit;
      network.getFlushQueue(urgency).addPeer(this);
    }
    return true;
  }

  /** Flushes, unless the messages with {@code urgency} have already left with an earlier write. */
  void handleFlushDeadline(Urgency urgency) {
    int urgencyBit = 1 << urgency.ordinal();
    queuedUrgencies &= ~urgencyBit;
    if ((bufferedUrgencies & urgencyBit) != 0) {
      flushBuffer();
    }
  }

  /** Starts a connection attempt, unless a connection exists or the last attempt is too recent. */
  void openConnection() {
    if (loopLink == null && outbound == null && inbound == null && !isConnectSuppressed) {
      isConnectSuppressed = true;
      network.getConnector().connect(this, this::scheduleReconnect);
    }
  }

  void attachOutbound(Connection connection) {
    outbound = connection;
    reconnectDelayNs = MIN_RECONNECT_DELAY_NS;
    flushBuffer();
  }

  void attachInbound(Connection connection) {
    // The other end connects again only after it has lost its previous connection.
    Connection previous = inbound;
    inbound = connection;
    if (isClient) {
      fragmentWriter = new FragmentWriter(network, this, connection);
    }
    if (previous != null) {
      previous.close();
    }
    flushBuffer();
  }

  void detachConnection(Connection connection) {
    if (connection.equals(outbound)) {
      outbound = null;
    } else if (connection.equals(inbound)) {
      inbound = null;
    }
    if (fragmentWriter != null) {
      fragmentWriter.discardReplies();
    }
    if (isClient) {
      discardBuffer();
      network.removePeer(address);
    }
  }

  void addBacklog(int byteCount) {
    backlogBytes += byteCount;
    network.addBacklog(isClient, byteCount);
  }

  /** Admission keeps a client's backlog small, so its replies are dropped only as a last resort. */
  private boolean isBacklogFull() {
    return network.isBacklogFull(isClient)
        ? getBacklogBytes() >= RESERVED_BACKLOG_BYTES
        : !isClient && getBacklogBytes() >= MAX_BACKLOG_BYTES;
  }

  private boolean appendFrame(Channel channel, Message message) {
    buffer.recordFrameType(channel.ordinal());
    ByteWriter writer = buffer.getWriter();
    int frameStart = writer.getSize();
    int frameEnd = frameStart;
    try {
      message.writeTo(writer.writeInt(0).writeEnum(channel));
      int payloadBytes = buffer.getSize() - frameStart - FrameDecoder.HEADER_BYTES;
      if (payloadBytes > Network.MAX_MESSAGE_BYTES) {
        network.reportConnectionError(
            address,
            "dropped a %s message of %d bytes, which exceeds the limit of %d"
                .formatted(channel, payloadBytes, Network.MAX_MESSAGE_BYTES));
        return false;
      }
      if (payloadBytes > FragmentWriter.FRAGMENT_BYTES
          && (channel == Channel.CLIENT || channel == Channel.CLIENT_RELAY)
          && fragmentWriter != null) {
        byte[] bytes = buffer.detachBytes(frameStart);
        fragmentWriter.addReply(
            channel, new ByteReader(bytes, frameStart + FrameDecoder.HEADER_BYTES, payloadBytes));
        return true;
      }
      writer.setInt(frameStart, payloadBytes);
      frameEnd = buffer.getSize();
      addBacklog(frameEnd - frameStart);
      return true;
    } finally {
      writer.truncate(frameEnd);
    }
  }

  private void flushBuffer() {
    int byteCount = buffer.getSize();
    if (byteCount == 0) {
      return;
    }
    Connection connection =
        outbound != null && (prefersOutbound || inbound == null) ? outbound : inbound;
    if (connection != null) {
      network.countWrite(byteCount);
      addBacklog(byteCount);
      connection.writeMessages(buffer.getWriter(), onWriteCompletion);
      discardBuffer();
    } else if (loopLink != null) {
      loopLink.writeMessages(buffer.getWriter());
      discardBuffer();
    } else {
      openConnection();
    }
  }

  private void handleWriteCompletion(int byteCount) {
    addBacklog(-byteCount);
  }

  private void scheduleReconnect() {
    if (inbound == null) {
      discardBuffer();
    }
    network.getLoop().schedule(reconnectDelayNs, this::allowReconnect);
    reconnectDelayNs = Math.min(2 * reconnectDelayNs, MAX_RECONNECT_DELAY_NS);
  }

  private void allowReconnect() {
    isConnectSuppressed = false;
    flushBuffer();
  }

  private void discardBuffer() {
    addBacklog(-buffer.getSize());
    bufferedUrgencies = 0;
    buffer.clear();
  }
}

package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.FailureDetector;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The output buffer and the sessions of one loop for one remote address.
 *
 * <p>A node is connected to when the first message for it is flushed. It has two sessions if its
 * {@link RemoteProcess} has two connections.
 *
 * <p>The <em>backlog</em> is the output that no send buffer has accepted yet. A message is dropped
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
  private final FailureDetector failureDetector = new FailureDetector(this::requestKeepalive);
  private boolean hasSignOfLife;
  private long backlogBytes;
  private @Nullable Session outbound;
  private @Nullable Session inbound;

  /** The highest priority of the messages in the buffer. */
  private WritePriority priority = WritePriority.LOW;

  private long reconnectDelayNs = MIN_RECONNECT_DELAY_NS;

  /** True from a connection attempt until the reconnect delay after its end has passed. */
  private boolean isConnectSuppressed;

  /** One bit per {@link Urgency}: whether this peer is in that flush queue. */
  private int queuedUrgencies;

  /** One bit per {@link Urgency}: whether the buffer holds such a message. */
  private int bufferedUrgencies;

  /** How often the background timer has found the same messages in the buffer. */
  private int backgroundIntervalCount;

  Peer(TcpNetwork network, Address address, @Nullable LoopLink loopLink) {
    this.network = network;
    this.loopLink = loopLink;
    this.address = address;
    this.isClient = TcpNetwork.isClientAddress(address);
    this.prefersOutbound = RemoteProcess.prefersOutbound(network.getLocalAddress(), address);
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

  void recordSignOfLife() {
    hasSignOfLife = true;
  }

  /** See {@link Network#getSilenceNs}. */
  long pollSilenceNs() {
    if (outbound != null) {
      outbound.collectKeepalive();
    }
    if (inbound != null) {
      inbound.collectKeepalive();
    }
    if (loopLink == null
        ? hasSignOfLife && !network.dropsKeepalives(address)
        : !loopLink.isDestinationStuck()) {
      failureDetector.recordSignOfLife();
    }
    hasSignOfLife = false;
    return failureDetector.pollSilenceNs(network.getLoop().getNowNs());
  }

  /** Serializes {@code message} into the buffer. Returns false if it was dropped. */
  boolean appendMessage(Channel channel, Message message, Urgency urgency) {
    if (isBacklogFull() || !appendFrame(channel, message)) {
      return false;
    }
    int urgencyBit = 1 << urgency.ordinal();
    bufferedUrgencies |= urgencyBit;
    priority = priority.selectHigher(choosePriority(channel, urgency));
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
    boolean isBuffered = (bufferedUrgencies & urgencyBit) != 0;
    if (isBuffered
        && urgency == Urgency.BACKGROUND
        && ++backgroundIntervalCount < FlushQueue.BACKGROUND_INTERVAL_COUNT) {
      network.getFlushQueue(urgency).addPeer(this);
      return;
    }
    queuedUrgencies &= ~urgencyBit;
    Session session = selectSession();
    if (isBuffered && (session == null || !session.getCarrier().deferWrite(priority))) {
      flushBuffer();
    }
  }

  /** Starts a connection attempt, unless a connection exists or the last attempt is too recent. */
  void openConnection() {
    if (loopLink == null && outbound == null && inbound == null && !isConnectSuppressed) {
      isConnectSuppressed = true;
      network.requestSession(address, this::scheduleReconnect);
    }
  }

  void attachSession(Session session, boolean isOutbound) {
    if (isOutbound) {
      outbound = session;
    } else {
      inbound = session;
    }
    reconnectDelayNs = MIN_RECONNECT_DELAY_NS;
    flushBuffer();
  }

  void detachSession(Session session) {
    if (session.equals(outbound)) {
      outbound = null;
    } else if (session.equals(inbound)) {
      inbound = null;
    }
    if (isClient) {
      discardBuffer();
      network.removePeer(address);
    }
  }

  private static WritePriority choosePriority(Channel channel, Urgency urgency) {
    if (urgency == Urgency.BACKGROUND) {
      return WritePriority.LOW;
    }
    return channel == Channel.REPLICATION ? WritePriority.HIGH : WritePriority.NORMAL;
  }

  private @Nullable Session selectSession() {
    return outbound != null && (prefersOutbound || inbound == null) ? outbound : inbound;
  }

  private void requestKeepalive() {
    Session session = selectSession();
    if (session == null) {
      openConnection();
    } else {
      session.requestKeepalive();
    }
  }

  private void addBacklog(int byteCount) {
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
          && isClient
          && inbound != null) {
        byte[] bytes = buffer.detachBytes(frameStart);
        ByteReader payload =
            new ByteReader(bytes, frameStart + FrameDecoder.HEADER_BYTES, payloadBytes);
        addBacklog(payloadBytes);
        inbound.getCarrier().writeLargeReply(channel, payload, onWriteCompletion);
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

  void flushBuffer() {
    int byteCount = buffer.getSize();
    if (byteCount == 0) {
      return;
    }
    Session session = selectSession();
    if (session != null) {
      addBacklog(byteCount);
      session.getCarrier().writeMessages(buffer.getWriter(), priority, onWriteCompletion);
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
    if (selectSession() == null) {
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
    backgroundIntervalCount = 0;
    priority = WritePriority.LOW;
    buffer.clear();
  }
}

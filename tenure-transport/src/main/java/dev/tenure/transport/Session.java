package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler.Cancellable;
import dev.tenure.core.request.Request;
import org.jspecify.annotations.Nullable;

/**
 * The messages that one local loop receives from one remote loop over one authenticated connection.
 * Used on the local loop only.
 *
 * <p>A frame's type is a {@link Channel} ordinal, {@link #RELAY_FRAGMENT_FRAME} or {@link
 * #FRAGMENT_FRAME}. No message is delivered on a channel that the sender's role excludes.
 */
final class Session implements FrameDecoder.Listener {
  static final int FRAGMENT_FRAME = 0xFC;

  /** A {@link #FRAGMENT_FRAME} of a message on {@link Channel#CLIENT_RELAY}. */
  static final int RELAY_FRAGMENT_FRAME = 0xFB;

  /** A request that takes longer to arrive has timed out, and only keeps memory from others. */
  static final long LARGE_FRAME_TIMEOUT_NS = 8_000_000_000L;

  private static final int MAX_CLIENT_PAYLOAD_BYTES = Request.MAX_PAYLOAD_BYTES + 1024;
  private static final long PROGRESS_INTERVAL_NS = 100_000_000;
  private static final Channel[] CHANNELS = Channel.values();

  private final TcpNetwork network;
  private final Peer peer;
  private final Carrier carrier;
  private final FrameDecoder decoder;
  private final Role remoteRole;
  private final KeepaliveExchange keepalives;
  private final FragmentAssembler assembler = new FragmentAssembler();
  private long partialFrameProgressNs;
  private KeepaliveExchange.@Nullable Keepalive lastKeepalive;

  /** Null unless the incomplete frame has, or awaits, a reservation in {@link ClientInput}. */
  private @Nullable Cancellable largeFrameTimer;

  /** {@code decoder} is the one in which {@code carrier} decodes this session's input. */
  Session(
      TcpNetwork network,
      Peer peer,
      Carrier carrier,
      FrameDecoder decoder,
      Role remoteRole,
      KeepaliveExchange keepalives) {
    this.network = network;
    this.peer = peer;
    this.carrier = carrier;
    this.decoder = decoder;
    this.remoteRole = remoteRole;
    this.keepalives = keepalives;
  }

  /** Gives this session to its peer, or throws if the node has too many clients. */
  void open(boolean isOutbound) {
    if (remoteRole == Role.CLIENT) {
      network.getClientInput().addSession(this);
    }
    peer.attachSession(this, isOutbound);
  }

  Peer getPeer() {
    return peer;
  }

  Carrier getCarrier() {
    return carrier;
  }

  void requestKeepalive() {
    network.getOutbox().postTask(keepalives::sendRequest);
  }

  /** Tells the peer of a keepalive that has arrived for its loop since the previous call. */
  @SuppressWarnings("ReferenceEquality") // Consecutive keepalives are usually equal.
  void collectKeepalive() {
    KeepaliveExchange.Keepalive keepalive = keepalives.getLastKeepalive();
    if (keepalive != null
        && keepalive != lastKeepalive
        && keepalive.isLoopLive(peer.getAddress().loop())) {
      peer.recordSignOfLife();
    }
    lastKeepalive = keepalive;
  }

  /** See {@link Network#isReceivingFrom}. */
  boolean isReceivingFrame() {
    // A busy node writes fragments only once per loop iteration, which can exceed the interval.
    return assembler.hasIncompleteReply()
        || (decoder.getIncompleteFrameBytes() > 0
            && network.getLoop().getNowNs() - partialFrameProgressNs < PROGRESS_INTERVAL_NS);
  }

  @Override
  public int getMaxPayloadBytes() {
    return remoteRole == Role.CLIENT ? MAX_CLIENT_PAYLOAD_BYTES : Network.MAX_MESSAGE_BYTES;
  }

  @Override
  public void handleFrame(int type, ByteReader payload) {
    endLargeFrame();
    peer.recordSignOfLife();
    switch (type) {
      case FRAGMENT_FRAME -> handleFragmentFrame(Channel.CLIENT, payload);
      case RELAY_FRAGMENT_FRAME -> handleFragmentFrame(Channel.CLIENT_RELAY, payload);
      default -> handleMessageFrame(type, payload);
    }
  }

  /** Follows each batch of input that the decoder has consumed. */
  void finishInput() {
    if (decoder.getIncompleteFrameBytes() == 0) {
      return;
    }
    partialFrameProgressNs = network.getLoop().getNowNs();
    peer.recordSignOfLife();
    if (remoteRole == Role.CLIENT
        && largeFrameTimer == null
        && decoder.getDeclaredBytes() > ClientInput.SMALL_FRAME_BYTES) {
      largeFrameTimer = network.getLoop().schedule(LARGE_FRAME_TIMEOUT_NS, carrier::close);
      carrier.setInputSuspended(true);
      network.getClientInput().reserveFrame(this, decoder.getDeclaredBytes());
    }
  }

  /** Reads on, now that the large frame has its reservation. */
  void resumeFrame() {
    carrier.setInputSuspended(false);
  }

  /** Releases the reservation of the frame that has just been completed, if it has one. */
  void endLargeFrame() {
    if (largeFrameTimer != null) {
      largeFrameTimer.cancel();
      largeFrameTimer = null;
      network.getClientInput().releaseFrame(this);
      resumeFrame();
    }
  }

  void handleClose() {
    if (largeFrameTimer != null) {
      largeFrameTimer.cancel();
    }
    if (remoteRole == Role.CLIENT) {
      network.getClientInput().removeSession(this);
    }
    peer.detachSession(this);
  }

  private void handleMessageFrame(int type, ByteReader payload) {
    if (type >= CHANNELS.length) {
      throw new MalformedDataException("unknown frame type " + type);
    }
    if (!remoteRole.maySendOn(CHANNELS[type])) {
      throw new MalformedDataException(
          "the " + remoteRole + " role may not send on the " + CHANNELS[type] + " channel");
    }
    network.deliverMessage(peer.getAddress(), CHANNELS[type], payload);
  }

  private void handleFragmentFrame(Channel channel, ByteReader fragment) {
    if (!TcpNetwork.isClientAddress(network.getLocalAddress())) {
      throw new MalformedDataException("only a connected client accepts a fragment frame");
    }
    ByteReader reply = assembler.addFragment(fragment);
    if (reply != null) {
      handleMessageFrame(channel.ordinal(), reply);
    }
  }
}

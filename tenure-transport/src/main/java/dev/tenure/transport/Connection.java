package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler.Cancellable;
import dev.tenure.core.request.Request;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection: the handshake, and then messages in both directions.
 *
 * <p>A frame's type is a {@link Channel} ordinal, {@link #RELAY_FRAGMENT_FRAME}, {@link
 * #FRAGMENT_FRAME}, {@link #ACKNOWLEDGMENT_FRAME}, {@link #HANDSHAKE_FRAME} or {@link
 * #ERROR_FRAME}. No message is delivered before the handshake is complete, or on a channel that the
 * sender's role excludes. Any violation is answered with an error frame and closes this connection
 * alone.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every socket failure ends in handleClose.
final class Connection extends ChannelInboundHandlerAdapter
    implements FrameDecoder.Listener, SilenceDetector.Listener {
  static final int FRAGMENT_FRAME = 0xFC;

  /** A {@link #FRAGMENT_FRAME} of a message on {@link Channel#CLIENT_RELAY}. */
  static final int RELAY_FRAGMENT_FRAME = 0xFB;

  static final int ACKNOWLEDGMENT_FRAME = 0xFD;
  static final int HANDSHAKE_FRAME = 0xFE;
  static final int ERROR_FRAME = 0xFF;

  private static final int MAX_UNAUTHENTICATED_PAYLOAD_BYTES = 1024;
  private static final int MAX_CLIENT_PAYLOAD_BYTES = Request.MAX_PAYLOAD_BYTES + 1024;
  private static final int MAX_ERROR_BYTES = 1024;
  static final long HANDSHAKE_TIMEOUT_NS = 10_000_000_000L;

  /** A request that takes longer to arrive has timed out, and only keeps memory from others. */
  static final long LARGE_FRAME_TIMEOUT_NS = 8_000_000_000L;

  private static final long PROGRESS_INTERVAL_NS = 100_000_000;
  private static final Channel[] CHANNELS = Channel.values();

  private enum State {
    HANDSHAKING,
    OPEN,
    CLOSED
  }

  private final TcpNetwork network;
  private final SocketChannel socket;
  private final SocketWriter writer;
  private final Handshake handshake;
  private final Cancellable handshakeTimer;
  private final FrameDecoder decoder = new FrameDecoder();
  private final FragmentAssembler assembler = new FragmentAssembler();
  private final SilenceDetector silenceDetector;
  private long partialFrameProgressNs;
  private State state = State.HANDSHAKING;
  private @Nullable Peer peer;
  private boolean isFromClient;

  /** Whether the incomplete frame has, or awaits, a reservation in {@link ClientInput}. */
  private boolean isFrameLarge;

  private @Nullable Cancellable frameTimer;

  /** Creates the handler of {@code socket}. {@code destination} is null for an accepted socket. */
  Connection(TcpNetwork network, SocketChannel socket, @Nullable Peer destination) {
    this.network = network;
    this.socket = socket;
    this.writer = new SocketWriter(socket, network.getTransferBuffer());
    this.peer = destination;
    this.silenceDetector = new SilenceDetector(network.getLoop(), this);
    this.handshake =
        new Handshake(network.getCredentials(), network.getLocalAddress(), network.getClusterId());
    this.handshakeTimer = network.getLoop().schedule(HANDSHAKE_TIMEOUT_NS, this::close);
    socket.closeFuture().addListener(unused -> handleClose());
  }

  /** See {@link SocketWriter#writeBytes}. */
  void writeMessages(ByteWriter frames, IntConsumer onCompletion) {
    silenceDetector.recordMessageOutput();
    writer.writeBytes(frames, onCompletion);
  }

  /** See {@link Network#isReceivingFrom}. */
  boolean isReceivingFrame() {
    // A busy node writes fragments only once per loop iteration, which can exceed the interval.
    return assembler.hasIncompleteReply()
        || (hasIncompleteMessage()
            && network.getLoop().getNowNs() - partialFrameProgressNs < PROGRESS_INTERVAL_NS);
  }

  @Override
  public boolean isInputSuspended() {
    return state == State.OPEN && !socket.config().isAutoRead();
  }

  @Override
  public void writeAcknowledgment() {
    if (state == State.OPEN) {
      writeControlFrame(ACKNOWLEDGMENT_FRAME, new byte[0]);
    }
  }

  @Override
  public void handleSilence() {
    closeWithError("closed, because nothing has answered its messages for seconds");
  }

  /** Reads on, now that the large frame has its reservation. */
  void resumeFrame() {
    socket.config().setAutoRead(true);
  }

  Handshake getHandshake() {
    return handshake;
  }

  void close() {
    state = State.CLOSED;
    socket.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (peer != null) {
      writeControlFrame(HANDSHAKE_FRAME, handshake.createHello(peer.getAddress()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    network.getLoop().beginInput();
    ByteBuf input = (ByteBuf) message;
    int length = input.readableBytes();
    byte[] bytes = network.getReadBuffer(length);
    input.readBytes(bytes, 0, length).release();
    if (state == State.CLOSED) {
      return;
    }
    try {
      decoder.decodeFrames(bytes, length, this);
      if (hasIncompleteMessage()) {
        partialFrameProgressNs = network.getLoop().getNowNs();
        silenceDetector.recordInput(/* isMessage= */ true);
      }
      if (isFromClient
          && !isFrameLarge
          && state == State.OPEN
          && decoder.getDeclaredBytes() > ClientInput.SMALL_FRAME_BYTES) {
        beginLargeFrame();
      }
    } catch (MalformedDataException | HandshakeException e) {
      String reason = String.valueOf(e.getMessage());
      writeControlFrame(ERROR_FRAME, reason.getBytes(StandardCharsets.UTF_8));
      closeWithError(reason);
    } catch (Throwable failure) {
      network.getLoop().reportFailure(failure);
      close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A timeout says nothing about credentials: the other end may only be paused.
    if (event instanceof SslHandshakeCompletionEvent completion
        && completion.cause() instanceof SSLException failure
        && !(failure instanceof SslHandshakeTimeoutException)) {
      exceptionCaught(context, failure);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof DecoderException || failure instanceof SSLException) {
      closeWithError("TLS failed: " + failure.getMessage());
    } else if (failure instanceof IOException) {
      close();
    } else {
      closeWithError(failure.toString());
    }
  }

  @Override
  public int getMaxPayloadBytes() {
    if (!handshake.isComplete()) {
      return MAX_UNAUTHENTICATED_PAYLOAD_BYTES;
    }
    return handshake.getRemoteRole() == Role.CLIENT
        ? MAX_CLIENT_PAYLOAD_BYTES
        : Network.MAX_MESSAGE_BYTES;
  }

  @Override
  public void handleFrame(int type, ByteReader payload) {
    if (state == State.CLOSED) {
      return;
    }
    if (isFrameLarge) {
      endLargeFrame();
    }
    silenceDetector.recordInput(/* isMessage= */ type < CHANNELS.length);
    switch (type) {
      case ACKNOWLEDGMENT_FRAME -> {}
      case FRAGMENT_FRAME -> handleFragmentFrame(Channel.CLIENT, payload);
      case RELAY_FRAGMENT_FRAME -> handleFragmentFrame(Channel.CLIENT_RELAY, payload);
      case HANDSHAKE_FRAME -> handleHandshakeFrame(payload);
      case ERROR_FRAME -> handleErrorFrame(payload);
      default -> handleMessageFrame(type, payload);
    }
  }

  private boolean hasIncompleteMessage() {
    return decoder.getIncompleteFrameBytes() > 0 || assembler.hasIncompleteReply();
  }

  private void beginLargeFrame() {
    isFrameLarge = true;
    frameTimer = network.getLoop().schedule(LARGE_FRAME_TIMEOUT_NS, this::close);
    socket.config().setAutoRead(false);
    network.getClientInput().reserveFrame(this, decoder.getDeclaredBytes());
  }

  private void endLargeFrame() {
    isFrameLarge = false;
    Objects.requireNonNull(frameTimer).cancel();
    network.getClientInput().releaseFrame(this);
    resumeFrame();
  }

  private void handleMessageFrame(int type, ByteReader payload) {
    if (state != State.OPEN || peer == null) {
      throw new MalformedDataException("expected a handshake frame, got frame type " + type);
    }
    if (type >= CHANNELS.length) {
      throw new MalformedDataException("unknown frame type " + type);
    }
    Role role = handshake.getRemoteRole();
    if (!role.maySendOn(CHANNELS[type])) {
      throw new MalformedDataException(
          "the " + role + " role may not send on the " + CHANNELS[type] + " channel");
    }
    network.deliverMessage(peer.getAddress(), CHANNELS[type], payload);
  }

  private void handleFragmentFrame(Channel channel, ByteReader fragment) {
    if (state != State.OPEN || !TcpNetwork.isClientAddress(network.getLocalAddress())) {
      throw new MalformedDataException("only a connected client accepts a fragment frame");
    }
    ByteReader reply = assembler.addFragment(fragment);
    if (reply != null) {
      silenceDetector.recordInput(/* isMessage= */ true);
      handleMessageFrame(channel.ordinal(), reply);
    }
  }

  private void handleHandshakeFrame(ByteReader payload) {
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    if (tls == null && network.getCredentials().usesTls()) {
      throw new HandshakeException(
          "this cluster requires TLS; put its "
              + Credentials.CA_CERTIFICATE_FILE
              + " in the credentials directory");
    }
    boolean mayBeNode = tls == null || hasRemoteCertificate(tls);
    byte[] answer = handshake.handleFrame(payload, mayBeNode);
    if (handshake.isComplete() && peer == null && handshake.getRemoteRole() == Role.CLIENT) {
      network.getClientInput().addConnection(this);
      isFromClient = true;
      Sockets.limitUnsentBytes(socket);
    }
    if (answer != null) {
      writeControlFrame(HANDSHAKE_FRAME, answer);
    }
    // A failed write of the answer has already closed the connection.
    if (!handshake.isComplete() || state == State.CLOSED) {
      return;
    }
    state = State.OPEN;
    finishHandshake();
    if (tls == null) {
      writer.allowDirectWrites();
    }
    if (isFromClient || network.getCredentials().getRole() == Role.CLIENT) {
      Sockets.limitRequestBuffer(socket, /* isClientEnd= */ !isFromClient);
    }
    if (peer == null) {
      peer = network.acceptPeer(handshake.getRemoteRole(), handshake.getRemoteAddress());
      peer.attachInbound(this);
    } else {
      peer.attachOutbound(this);
    }
  }

  private void finishHandshake() {
    handshakeTimer.cancel();
    network.getConnector().removeUnauthenticated(socket);
  }

  private void handleErrorFrame(ByteReader payload) {
    byte[] reason = payload.readRaw(Math.min(payload.getRemaining(), MAX_ERROR_BYTES));
    closeWithError("the other end reported: " + new String(reason, StandardCharsets.UTF_8));
  }

  private static boolean hasRemoteCertificate(SslHandler tls) {
    try {
      return tls.engine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException unused) {
      return false;
    }
  }

  private void writeControlFrame(int type, byte[] payload) {
    writer.writeBytes(
        new ByteWriter().writeInt(payload.length).writeByte(type).writeRaw(payload), unused -> {});
  }

  private void closeWithError(String reason) {
    if (state == State.CLOSED) {
      return;
    }
    network.reportConnectionError(
        peer == null ? socket.remoteAddress() : peer.getAddress(), reason);
    if (state == State.HANDSHAKING && peer != null) {
      network.reportRejection(peer.getAddress(), reason);
    }
    close();
  }

  private void handleClose() {
    int incompleteBytes = decoder.getIncompleteFrameBytes();
    if (incompleteBytes > 0) {
      closeWithError("truncated frame: the stream ended after " + incompleteBytes + " bytes of it");
    }
    state = State.CLOSED;
    finishHandshake();
    if (frameTimer != null) {
      frameTimer.cancel();
    }
    if (isFromClient) {
      network.getClientInput().removeConnection(this);
    }
    if (peer != null) {
      peer.detachConnection(this);
    }
  }
}

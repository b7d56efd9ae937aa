package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Scheduler.Cancellable;
import dev.tenure.transport.RemoteProcess.SessionRequest;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection between two processes: the handshake, and then frames in both directions. Used
 * on the I/O loop, unless a method says otherwise.
 *
 * <p>If both processes have one loop, it carries one {@link Session} directly, and otherwise a
 * {@link Multiplexer}. Their frames are mixed with {@link #ACKNOWLEDGMENT_FRAME}, {@link
 * #HANDSHAKE_FRAME} and {@link #ERROR_FRAME}. No message is delivered before the handshake is
 * complete. Any violation is answered with an error frame and closes this connection alone.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every socket failure ends in handleClose.
final class Connection extends ChannelInboundHandlerAdapter
    implements Carrier, FrameDecoder.Listener, SilenceDetector.Listener {
  static final int ACKNOWLEDGMENT_FRAME = 0xFD;
  static final int HANDSHAKE_FRAME = 0xFE;
  static final int ERROR_FRAME = 0xFF;

  private static final int MAX_UNAUTHENTICATED_PAYLOAD_BYTES = 1024;
  private static final int MAX_ERROR_BYTES = 1024;
  private static final long HANDSHAKE_TIMEOUT_NS = 10_000_000_000L;

  private enum State {
    HANDSHAKING,
    OPEN,
    CLOSED
  }

  private final ConnectionPool pool;
  private final SocketChannel socket;
  private final boolean isOutbound;
  private final SocketWriter writer;
  private final WritePacer.Slot writeSlot;
  private final Handshake handshake;
  private final Cancellable handshakeTimer;
  private final FrameDecoder decoder = new FrameDecoder();
  private final SilenceDetector silenceDetector;
  private final List<SessionRequest> servedRequests = new ArrayList<>();
  private State state = State.HANDSHAKING;

  /** Null if the other end is a client or an administrator, or has yet to authenticate itself. */
  private @Nullable RemoteProcess process;

  // An open connection has one of these two.
  private @Nullable Session session;
  private @Nullable Multiplexer multiplexer;

  private @Nullable FragmentWriter fragmentWriter;

  /** Null until the handshake is complete. */
  private @Nullable KeepaliveExchange keepalives;

  /** Creates the handler of {@code socket}. {@code destination} is null for an accepted socket. */
  Connection(ConnectionPool pool, SocketChannel socket, @Nullable RemoteProcess destination) {
    this.pool = pool;
    this.socket = socket;
    this.isOutbound = destination != null;
    this.process = destination;
    this.writer = new SocketWriter(socket, pool.getTransferBuffer());
    this.writeSlot = pool.getWritePacer().createSlot(this::writeDeferredOutput);
    this.silenceDetector = new SilenceDetector(pool.getLoop(), this);
    this.handshake = pool.createHandshake();
    this.handshakeTimer = pool.getLoop().schedule(HANDSHAKE_TIMEOUT_NS, this::close);
    socket.closeFuture().addListener(unused -> handleClose());
  }

  /** Thread-safe. */
  boolean isOutbound() {
    return isOutbound;
  }

  Handshake getHandshake() {
    return handshake;
  }

  WritePacer.Slot getWriteSlot() {
    return writeSlot;
  }

  /** Makes sure that the loop of {@code request} has a session, whose end it will learn. */
  void openSession(SessionRequest request) {
    servedRequests.add(request);
    if (multiplexer != null) {
      multiplexer.openStream(request.network().getLocalAddress().loop(), request.address().loop());
    }
  }

  /** Gives a session on this connection to each pair of loops that has one on {@code other}. */
  void openSessionsOf(Connection other) {
    if (multiplexer != null && other.multiplexer != null) {
      multiplexer.openStreamsOf(other.multiplexer);
    }
  }

  /** Called on the loop of {@code network}, after the handshake, whose results no longer change. */
  Session createSession(
      TcpNetwork network, int remoteLoop, Carrier carrier, FrameDecoder sessionDecoder) {
    Role role = handshake.getRemoteRole();
    Peer peer = network.acceptPeer(handshake, remoteLoop);
    return new Session(
        network, peer, carrier, sessionDecoder, role, Objects.requireNonNull(keepalives));
  }

  /** See {@link KeepaliveExchange#answerUnreadRequest}. */
  void answerUnreadRequest() {
    if (keepalives != null) {
      keepalives.answerUnreadRequest();
    }
  }

  /** See {@link SocketWriter#writeBytes}. */
  void writeFrames(ByteWriter frames, IntConsumer onCompletion) {
    int byteCount = frames.getSize();
    long startNs = pool.getNowNs();
    silenceDetector.recordMessageOutput();
    if (keepalives != null) {
      keepalives.recordMessageOutput(startNs);
    }
    writer.writeBytes(frames, onCompletion);
    long endNs = pool.getNowNs();
    writeSlot.recordWrite(startNs, endNs, byteCount);
    pool.countWrite(byteCount, endNs - startNs);
  }

  /** Tells the other end that its input is invalid, and closes the connection. */
  void rejectInput(RuntimeException violation) {
    if (state != State.CLOSED) {
      String reason = String.valueOf(violation.getMessage());
      writeControlFrame(ERROR_FRAME, reason.getBytes(StandardCharsets.UTF_8));
      closeWithError(reason);
    }
  }

  @Override
  public boolean deferWrite(WritePriority priority) {
    // No other session can share the write, so waiting for one is pointless.
    WritePriority ownPriority = priority.selectHigher(WritePriority.NORMAL);
    boolean mustWait = writeSlot.mustWait(ownPriority);
    if (mustWait) {
      writeSlot.requestWrite(ownPriority);
    }
    return mustWait;
  }

  @Override
  public void writeMessages(ByteWriter frames, WritePriority priority, IntConsumer onCompletion) {
    writeSlot.cancelRequest();
    writeFrames(frames, onCompletion);
  }

  @Override
  public void writeLargeReply(Channel channel, ByteReader payload, IntConsumer onCompletion) {
    if (fragmentWriter == null) {
      fragmentWriter = new FragmentWriter(pool, this::writeFrames);
    }
    fragmentWriter.addReply(channel, payload, onCompletion);
  }

  @Override
  public void setInputSuspended(boolean isSuspended) {
    socket.config().setAutoRead(!isSuspended);
  }

  @Override
  public void close() {
    state = State.CLOSED;
    socket.close();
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

  @Override
  public void channelActive(ChannelHandlerContext context) {
    writeSlot.setRoundTrip(Sockets.readRoundTripNs(socket));
    if (process != null) {
      writeControlFrame(HANDSHAKE_FRAME, handshake.createHello(process.getAddress()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pool.getLoop().beginInput();
    ByteBuf input = (ByteBuf) message;
    int length = input.readableBytes();
    byte[] bytes = pool.getReadBuffer(length);
    input.readBytes(bytes, 0, length).release();
    if (state == State.CLOSED) {
      return;
    }
    try {
      decoder.decodeFrames(bytes, length, this);
      if (decoder.getIncompleteFrameBytes() > 0) {
        silenceDetector.recordInput(/* isMessage= */ true);
        answerUnreadRequest();
      }
      if (session != null && state == State.OPEN) {
        session.finishInput();
      }
    } catch (MalformedDataException | HandshakeException e) {
      rejectInput(e);
    } catch (Throwable failure) {
      pool.getLoop().reportFailure(failure);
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
    if (session != null) {
      return session.getMaxPayloadBytes();
    }
    return multiplexer == null ? MAX_UNAUTHENTICATED_PAYLOAD_BYTES : Multiplexer.MAX_PAYLOAD_BYTES;
  }

  @Override
  public void handleFrame(int type, ByteReader payload) {
    if (state == State.CLOSED) {
      return;
    }
    if (session != null) {
      session.endLargeFrame();
    }
    silenceDetector.recordInput(/* isMessage= */ type < ACKNOWLEDGMENT_FRAME);
    switch (type) {
      case ACKNOWLEDGMENT_FRAME -> {
        if (keepalives != null) {
          keepalives.handleAcknowledgment(payload);
        }
      }
      case HANDSHAKE_FRAME -> handleHandshakeFrame(payload);
      case ERROR_FRAME -> handleErrorFrame(payload);
      default -> handleMessageFrame(type, payload);
    }
  }

  private void handleMessageFrame(int type, ByteReader payload) {
    if (session != null) {
      session.handleFrame(type, payload);
    } else if (multiplexer != null) {
      multiplexer.handleFrame(type, payload);
    } else {
      throw new MalformedDataException("expected a handshake frame, got frame type " + type);
    }
  }

  private void handleHandshakeFrame(ByteReader payload) {
    SslHandler tls = socket.pipeline().get(SslHandler.class);
    if (tls == null && pool.getCredentials().usesTls()) {
      throw new HandshakeException(
          "this cluster requires TLS; put its "
              + Credentials.CA_CERTIFICATE_FILE
              + " in the credentials directory");
    }
    boolean mayBeNode = tls == null || hasRemoteCertificate(tls);
    byte[] answer = handshake.handleFrame(payload, mayBeNode);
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
    startSessions();
  }

  private void startSessions() {
    Role remoteRole = handshake.getRemoteRole();
    boolean isMultiplexed = pool.getMesh().getLoopCount() > 1 || handshake.getRemoteLoopCount() > 1;
    if (isMultiplexed || remoteRole == Role.CLIENT) {
      Sockets.limitUnsentBytes(socket);
    }
    if (remoteRole == Role.CLIENT || pool.getCredentials().getRole() == Role.CLIENT) {
      Sockets.limitRequestBuffer(socket, /* isClientEnd= */ isOutbound);
    }
    if (remoteRole == Role.NODE) {
      process = pool.getRemoteProcess(handshake.getRemoteAddress());
    }
    keepalives =
        new KeepaliveExchange(
            pool,
            process == null ? handshake.getCaller().createAddress("client") : process.getAddress(),
            payload -> writeControlFrame(ACKNOWLEDGMENT_FRAME, payload),
            () -> state == State.OPEN && !writer.isCongested());
    if (isMultiplexed) {
      multiplexer = new Multiplexer(pool, this);
      // Loop 0 counts every connection of a client against its limit.
      multiplexer.openStream(0, 0);
    } else {
      TcpNetwork network = Objects.requireNonNull(pool.getMesh().findNetwork(0));
      session = createSession(network, 0, this, decoder);
      session.open(isOutbound);
    }
    // A failed write of the buffered messages has already closed the connection.
    if (process != null && state == State.OPEN) {
      process.addConnection(this);
    }
  }

  private void finishHandshake() {
    handshakeTimer.cancel();
    pool.getConnector().removeUnauthenticated(socket);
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

  private void writeDeferredOutput() {
    if (session != null) {
      session.getPeer().flushBuffer();
    } else if (multiplexer != null) {
      multiplexer.writeSegments();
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
    pool.reportConnectionError(
        process == null ? socket.remoteAddress() : process.getAddress(), reason);
    if (state == State.HANDSHAKING && process != null) {
      process.reportRejection(reason);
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
    if (process != null) {
      process.removeConnection(this);
    }
    if (fragmentWriter != null) {
      fragmentWriter.discardReplies();
    }
    if (session != null) {
      session.handleClose();
    }
    if (multiplexer != null) {
      multiplexer.handleClose();
    }
    servedRequests.forEach(SessionRequest::reportEnd);
  }
}

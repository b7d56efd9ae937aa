package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop's end of one stream of a {@link Multiplexer}, which it uses like a socket. Used on that
 * loop only. Its counterpart on the I/O loop is the {@link StreamQueue}.
 */
final class Stream implements Carrier, FrameDecoder.Listener {
  /** A write is complete at once while the queue holds no more than this, as with a socket. */
  private static final int SEND_BUFFER_BYTES = 128 << 10;

  private final TcpNetwork network;
  private final Connection connection;
  private final StreamQueue queue;
  private final FrameDecoder decoder = new FrameDecoder();
  private final Queue<byte[]> undecodedSegments = new ArrayDeque<>();

  /** Null before {@link #open}, and once the input is invalid or the connection is closed. */
  private @Nullable Session session;

  private boolean isInputSuspended;

  /** The credit that decoded segments have freed, and that the sender has not got back. */
  private int freedCredit;

  Stream(TcpNetwork network, Connection connection, StreamQueue queue) {
    this.network = network;
    this.connection = connection;
    this.queue = queue;
  }

  void open(int remoteLoop) {
    Session opened = connection.createSession(network, remoteLoop, this, decoder);
    session = opened;
    try {
      opened.open(connection.isOutbound());
    } catch (MalformedDataException e) {
      rejectInput(e);
    }
  }

  void receiveSegment(byte[] segment) {
    undecodedSegments.add(segment);
    decodeSegments();
  }

  void handleClose() {
    Session closed = session;
    session = null;
    decodeSegments();
    if (closed != null) {
      closed.handleClose();
    }
  }

  @Override
  public boolean deferWrite(WritePriority priority) {
    return false;
  }

  @Override
  public void writeMessages(ByteWriter frames, WritePriority priority, IntConsumer onCompletion) {
    byte[] bytes = frames.toByteArray();
    boolean isAccepted = queue.reserveSendBuffer(bytes.length) <= SEND_BUFFER_BYTES;
    IntConsumer callback = isAccepted ? null : bindToLoop(onCompletion);
    network.getLoop().getPacer().countHandoff();
    network.getOutbox().postTask(() -> queue.addBatch(bytes, priority, callback));
    if (isAccepted) {
      onCompletion.accept(bytes.length);
    }
  }

  @Override
  public void writeLargeReply(Channel channel, ByteReader payload, IntConsumer onCompletion) {
    IntConsumer callback = bindToLoop(onCompletion);
    network.getOutbox().postTask(() -> queue.addLargeReply(channel, payload, callback));
  }

  @Override
  public void setInputSuspended(boolean isSuspended) {
    isInputSuspended = isSuspended;
    if (!isSuspended && !undecodedSegments.isEmpty()) {
      // The caller may be a handler of this decoder, or of another session.
      network.getLoop().execute(this::decodeSegments);
    }
  }

  @Override
  public void close() {
    network.getOutbox().postTask(connection::close);
  }

  @Override
  public int getMaxPayloadBytes() {
    return session == null ? 0 : session.getMaxPayloadBytes();
  }

  @Override
  public void handleFrame(int type, ByteReader payload) {
    if (session != null) {
      session.handleFrame(type, payload);
    }
  }

  private void decodeSegments() {
    while (!undecodedSegments.isEmpty() && (session == null || !isInputSuspended)) {
      byte[] segment = undecodedSegments.remove();
      int cost = StreamQueue.computeCost(segment.length);
      queue.releaseInput(cost);
      if (session != null) {
        freedCredit += cost;
        decodeSegment(segment);
      }
    }
    if (freedCredit >= queue.getReceiveWindow() / 4) {
      int credit = freedCredit;
      freedCredit = 0;
      network.getOutbox().postTask(() -> queue.returnCredit(credit));
    }
  }

  private void decodeSegment(byte[] segment) {
    try {
      decoder.decodeFrames(segment, segment.length, this);
      if (session != null) {
        session.finishInput();
      }
    } catch (MalformedDataException e) {
      rejectInput(e);
    }
  }

  private void rejectInput(MalformedDataException violation) {
    handleClose();
    network.getOutbox().postTask(() -> connection.rejectInput(violation));
  }

  /** Returns a callback for the I/O loop, which runs {@code callback} on this stream's loop. */
  private IntConsumer bindToLoop(IntConsumer callback) {
    return byteCount -> network.getInbox().postTask(() -> callback.accept(byteCount));
  }
}

package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries one <em>stream</em> for each pair of loops over a {@link Connection}, so that they share
 * its writes. Used on the I/O loop, unless a method says otherwise.
 *
 * <p>A stream begins with its first frame, and ends with the connection. Streams with output take
 * turns, one short segment at a time, and the kernel holds few unsent bytes. So a large transfer
 * delays another stream by about one write. Each frame's payload starts with the indexes of the
 * sending and the receiving loop.
 */
final class Multiplexer {
  /** Has the next bytes of a stream, which need not be whole frames. */
  static final int SEGMENT_FRAME = 0xFA;

  /** Returns credit; see {@link StreamQueue}. */
  static final int CREDIT_FRAME = 0xF9;

  static final int MAX_PAYLOAD_BYTES = 32 << 10;

  /** The most that Linux lets a socket have in flight by default. */
  static final int WINDOW_BYTES = 4 << 20;

  /** Small, since a client can shed only those requests that it has not sent. */
  static final int REQUEST_WINDOW_BYTES = 256 << 10;

  /** Output of this size is written at once, since a larger write would save nothing. */
  private static final int WRITE_BYTES = 48 << 10;

  /** After this many writes the I/O loop serves its other connections. */
  private static final int MAX_CONSECUTIVE_WRITES = 8;

  private final ConnectionPool pool;
  private final Connection connection;
  private final int remoteLoopCount;
  private final boolean isFromClient;
  private final @Nullable StreamQueue[] queues;
  private final Queue<StreamQueue> scheduledQueues = new ArrayDeque<>();
  private final ByteWriter creditFrames = new ByteWriter();
  private final IntConsumer onWriteCompletion = this::handleWriteCompletion;

  /** The size of the output that has become ready since the last write. */
  private long addedBytes;

  private boolean isWriting;
  private boolean isWritePending;

  Multiplexer(ConnectionPool pool, Connection connection) {
    this.pool = pool;
    this.connection = connection;
    remoteLoopCount = connection.getHandshake().getRemoteLoopCount();
    isFromClient = connection.getHandshake().getRemoteRole() == Role.CLIENT;
    queues = new StreamQueue[pool.getMesh().getLoopCount() * remoteLoopCount];
  }

  ConnectionPool getPool() {
    return pool;
  }

  Connection getConnection() {
    return connection;
  }

  int getSendWindow() {
    return pool.getCredentials().getRole() == Role.CLIENT ? REQUEST_WINDOW_BYTES : WINDOW_BYTES;
  }

  /** Thread-safe. */
  int getReceiveWindow() {
    return isFromClient ? REQUEST_WINDOW_BYTES : WINDOW_BYTES;
  }

  /** Returns the queue of a stream. A new one gives the local loop a {@link Session}. */
  StreamQueue openStream(int localLoop, int remoteLoop) {
    TcpNetwork network = pool.getMesh().findNetwork(localLoop);
    if (network == null || remoteLoop >= remoteLoopCount) {
      throw new MalformedDataException(
          "there is no stream from loop %d to loop %d".formatted(remoteLoop, localLoop));
    }
    int index = localLoop * remoteLoopCount + remoteLoop;
    StreamQueue queue = queues[index];
    if (queue == null) {
      queue = new StreamQueue(this, network, remoteLoop);
      queues[index] = queue;
      queue.open();
    }
    return queue;
  }

  /** Opens the streams that {@code other}, a connection to the same process, has. */
  void openStreamsOf(Multiplexer other) {
    for (int index = 0; index < queues.length && other.queues.length == queues.length; index++) {
      if (other.queues[index] != null) {
        openStream(index / remoteLoopCount, index % remoteLoopCount);
      }
    }
  }

  void handleFrame(int type, ByteReader payload) {
    if (type != SEGMENT_FRAME && type != CREDIT_FRAME) {
      throw new MalformedDataException("expected a frame of a stream, got frame type " + type);
    }
    int remoteLoop = payload.readByte();
    StreamQueue queue = openStream(payload.readByte(), remoteLoop);
    if (type == SEGMENT_FRAME) {
      queue.handleSegment(payload);
    } else {
      queue.handleCredit(payload.readVarInt());
    }
  }

  /** Thread-safe. */
  void addUndecodedInput(int byteCount) {
    if (isFromClient) {
      pool.addUndecodedRequests(byteCount);
    }
  }

  /** Throws if the sender is a client, and the windows of all clients hold too much together. */
  void requireInputMemory() {
    if (isFromClient && pool.hasTooManyUndecodedRequests()) {
      throw new MalformedDataException("overloaded: the node has too many unread requests");
    }
  }

  /** Returns the buffer whose frames precede the segments of the next write. */
  ByteWriter getCreditFrames() {
    return creditFrames;
  }

  void scheduleQueue(StreamQueue queue) {
    scheduledQueues.add(queue);
  }

  void requestWrite(WritePriority priority, int byteCount) {
    addedBytes += byteCount;
    if (addedBytes >= WRITE_BYTES) {
      writeSegments();
    } else {
      connection.getWriteSlot().requestWrite(priority);
    }
  }

  void writeSegments() {
    // A completion callback may add output, while the pool's buffer is in use.
    if (isWriting) {
      return;
    }
    isWriting = true;
    addedBytes = 0;
    connection.getWriteSlot().cancelRequest();
    for (int count = 0; count < MAX_CONSECUTIVE_WRITES && canWrite(); count++) {
      ByteWriter output = pool.getSegmentBuffer();
      output.truncate(0);
      output.writeRaw(creditFrames.getBuffer(), 0, creditFrames.getSize());
      creditFrames.truncate(0);
      while (output.getSize() < WRITE_BYTES && !scheduledQueues.isEmpty()) {
        scheduledQueues.remove().appendSegment(output);
      }
      isWritePending = true;
      connection.writeFrames(output, onWriteCompletion);
    }
    isWriting = false;
    if (canWrite()) {
      // Unlike a task, a timer waits for the loop's next iteration.
      pool.getLoop().schedule(0, this::writeSegments);
    }
  }

  void handleClose() {
    scheduledQueues.clear();
    creditFrames.truncate(0);
    for (StreamQueue queue : queues) {
      if (queue != null) {
        queue.handleClose();
      }
    }
  }

  private boolean canWrite() {
    return !isWritePending && (!scheduledQueues.isEmpty() || creditFrames.getSize() > 0);
  }

  private void handleWriteCompletion(int unusedByteCount) {
    isWritePending = false;
    writeSegments();
  }
}

package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The I/O loop's end of one stream of a {@link Multiplexer}: its unsent output, and its flow
 * control in both directions. Used on the I/O loop, unless a method says otherwise.
 *
 * <p>A segment costs <em>credit</em>, which the receiver returns once its loop has decoded the
 * segment. So a loop that does not read stops its own streams, and never the connection.
 */
final class StreamQueue {
  private static final int MAX_SEGMENT_BYTES = 16 << 10;

  /** The memory of a queued segment beside its bytes, so that credit also bounds their number. */
  private static final int SEGMENT_OVERHEAD_BYTES = 64;

  private record Batch(ByteReader unsent, int size, @Nullable IntConsumer onCompletion) {}

  private final Multiplexer multiplexer;
  private final Mailbox inbox;
  private final Stream stream;
  private final int localLoop;
  private final int remoteLoop;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final AtomicLong unsentBytes = new AtomicLong();
  private @Nullable FragmentWriter fragmentWriter;
  private int sendCredit;
  private int receiveCredit;

  /** Whether the multiplexer will call {@link #appendSegment}. */
  private boolean isScheduled;

  private boolean isClosed;

  StreamQueue(Multiplexer multiplexer, TcpNetwork network, int remoteLoop) {
    this.multiplexer = multiplexer;
    this.inbox = network.getInbox();
    this.localLoop = network.getLocalAddress().loop();
    this.remoteLoop = remoteLoop;
    this.sendCredit = multiplexer.getSendWindow();
    this.receiveCredit = multiplexer.getReceiveWindow();
    this.stream = new Stream(network, multiplexer.getConnection(), this);
  }

  static int computeCost(int segmentBytes) {
    return segmentBytes + SEGMENT_OVERHEAD_BYTES;
  }

  void open() {
    inbox.postTask(() -> stream.open(remoteLoop));
  }

  /** Thread-safe. */
  int getReceiveWindow() {
    return multiplexer.getReceiveWindow();
  }

  /** Precedes each {@link #addBatch}, and returns the size of all unsent output. Thread-safe. */
  long reserveSendBuffer(int byteCount) {
    return unsentBytes.addAndGet(byteCount);
  }

  /** Reports that a segment of {@code cost} is no longer in memory. Thread-safe. */
  void releaseInput(int cost) {
    multiplexer.addUndecodedInput(-cost);
  }

  /** Queues whole frames. {@code onCompletion} runs once they have left the queue. */
  void addBatch(byte[] frames, WritePriority priority, @Nullable IntConsumer onCompletion) {
    batches.add(new Batch(new ByteReader(frames), frames.length, onCompletion));
    if (isClosed) {
      discardBatches();
    } else {
      scheduleSegment();
      multiplexer.requestWrite(priority, frames.length);
    }
  }

  void addLargeReply(Channel channel, ByteReader payload, IntConsumer onCompletion) {
    if (isClosed) {
      onCompletion.accept(payload.getRemaining());
      return;
    }
    if (fragmentWriter == null) {
      fragmentWriter = new FragmentWriter(multiplexer.getPool(), this::addFragment);
    }
    fragmentWriter.addReply(channel, payload, onCompletion);
  }

  /** Appends the next segment to {@code output}, and schedules the one after it. */
  void appendSegment(ByteWriter output) {
    isScheduled = false;
    int frameStart = beginFrame(output, Multiplexer.SEGMENT_FRAME);
    int maxBytes = Math.min(MAX_SEGMENT_BYTES, sendCredit - SEGMENT_OVERHEAD_BYTES);
    int segmentBytes = 0;
    while (segmentBytes < maxBytes && !batches.isEmpty()) {
      ByteReader unsent = batches.element().unsent;
      int byteCount = Math.min(maxBytes - segmentBytes, unsent.getRemaining());
      output.writeRaw(unsent.getBuffer(), unsent.skipBytes(byteCount), byteCount);
      segmentBytes += byteCount;
      if (!unsent.hasRemaining()) {
        completeBatch(batches.remove());
      }
    }
    endFrame(output, frameStart);
    sendCredit -= computeCost(segmentBytes);
    scheduleSegment();
  }

  void handleSegment(ByteReader segment) {
    int cost = computeCost(segment.getRemaining());
    if (cost > receiveCredit) {
      throw new MalformedDataException(
          "segment of cost %d exceeds the credit of %d".formatted(cost, receiveCredit));
    }
    if (getReceiveWindow() - receiveCredit > getReceiveWindow() / 2) {
      multiplexer.requireInputMemory();
    }
    receiveCredit -= cost;
    multiplexer.addUndecodedInput(cost);
    byte[] bytes = segment.readRaw(segment.getRemaining());
    inbox.postTask(() -> stream.receiveSegment(bytes));
  }

  void handleCredit(int credit) {
    if (credit < 0 || credit > multiplexer.getSendWindow() - sendCredit) {
      throw new MalformedDataException("credit of " + credit + " exceeds what has been spent");
    }
    sendCredit += credit;
    if (!batches.isEmpty()) {
      scheduleSegment();
      multiplexer.requestWrite(WritePriority.HIGH, credit);
    }
  }

  void returnCredit(int credit) {
    if (!isClosed) {
      receiveCredit += credit;
      ByteWriter output = multiplexer.getCreditFrames();
      int frameStart = beginFrame(output, Multiplexer.CREDIT_FRAME);
      endFrame(output.writeVarInt(credit), frameStart);
      multiplexer.requestWrite(WritePriority.HIGH, 0);
    }
  }

  void handleClose() {
    isClosed = true;
    if (fragmentWriter != null) {
      fragmentWriter.discardReplies();
    }
    discardBatches();
    inbox.postTask(stream::handleClose);
  }

  private void addFragment(ByteWriter frame, IntConsumer onCompletion) {
    reserveSendBuffer(frame.getSize());
    addBatch(frame.toByteArray(), WritePriority.HIGH, onCompletion);
  }

  private void scheduleSegment() {
    if (!isScheduled && !batches.isEmpty() && sendCredit > SEGMENT_OVERHEAD_BYTES) {
      isScheduled = true;
      multiplexer.scheduleQueue(this);
    }
  }

  private void discardBatches() {
    while (!batches.isEmpty()) {
      completeBatch(batches.remove());
    }
  }

  private void completeBatch(Batch batch) {
    unsentBytes.addAndGet(-batch.size);
    if (batch.onCompletion != null) {
      batch.onCompletion.accept(batch.size);
    }
  }

  private int beginFrame(ByteWriter output, int type) {
    int frameStart = output.getSize();
    output.writeInt(0).writeByte(type).writeByte(localLoop).writeByte(remoteLoop);
    return frameStart;
  }

  private static void endFrame(ByteWriter output, int frameStart) {
    output.setInt(frameStart, output.getSize() - frameStart - FrameDecoder.HEADER_BYTES);
  }
}

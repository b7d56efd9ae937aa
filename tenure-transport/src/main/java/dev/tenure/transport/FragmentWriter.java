package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Channel;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Writes the large replies of one client in fragments, between which its other frames pass. Used on
 * the I/O loop only.
 *
 * <p>A fragment is written only once the kernel has accepted the previous one, so a small frame
 * waits for at most one fragment and the kernel's unsent bytes. Replies are ordered by the byte
 * count at which each would end if it were alone, so shorter ones overtake and none starves.
 *
 * <p>A fragment's payload is the reply's number, the reply's length, and its next bytes.
 */
final class FragmentWriter {
  static final int FRAGMENT_BYTES = 64 << 10;

  /** Bounds the time of a short loop iteration if the socket accepts everything, as on loopback. */
  private static final int MIN_FRAGMENT_LIMIT = 4;

  /**
   * A longer iteration may write one fragment for each such interval. With a fixed limit, a busy
   * loop would write so slowly that replies arrive after the client's timeout.
   */
  private static final long FRAGMENT_INTERVAL_NS = 1_000_000;

  private record LargeReply(
      int frameType,
      long number,
      int length,
      long endByteCount,
      ByteReader unwritten,
      IntConsumer onCompletion) {}

  private final ConnectionPool pool;
  private final BiConsumer<ByteWriter, IntConsumer> output;
  private final Queue<LargeReply> replies =
      new PriorityQueue<>(
          Comparator.comparingLong(LargeReply::endByteCount).thenComparingLong(LargeReply::number));
  private long replyCount;
  private long writtenByteCount;

  private long lastWriteNs;

  /** Whether replies were left after the write at {@link #lastWriteNs}. */
  private boolean hasDeferredReplies;

  private boolean isWriteScheduled;
  private boolean isWritePending;

  /** {@code output} writes a frame, and calls back once it can take the next. */
  FragmentWriter(ConnectionPool pool, BiConsumer<ByteWriter, IntConsumer> output) {
    this.pool = pool;
    this.output = output;
  }

  /**
   * Takes ownership of {@code payload}, and calls {@code onCompletion} with its size once it is
   * written or discarded.
   */
  void addReply(Channel channel, ByteReader payload, IntConsumer onCompletion) {
    int frameType =
        channel == Channel.CLIENT ? Session.FRAGMENT_FRAME : Session.RELAY_FRAGMENT_FRAME;
    int length = payload.getRemaining();
    replies.add(
        new LargeReply(
            frameType, replyCount++, length, writtenByteCount + length, payload, onCompletion));
    scheduleWrite();
  }

  void discardReplies() {
    replies.forEach(reply -> reply.onCompletion.accept(reply.length));
    replies.clear();
  }

  /** Returns how many fragments one iteration may write after waiting for {@code waitNs}. */
  static long computeFragmentLimit(long waitNs) {
    return Math.max(MIN_FRAGMENT_LIMIT, waitNs / FRAGMENT_INTERVAL_NS);
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && !isWritePending && !replies.isEmpty()) {
      isWriteScheduled = true;
      // Unlike a task, a timer waits for the loop's next iteration.
      pool.getLoop().schedule(0, this::writeFragments);
    }
  }

  private void writeFragments() {
    ByteWriter frame = pool.getFragmentBuffer();
    long fragmentLimit =
        computeFragmentLimit(hasDeferredReplies ? pool.getLoop().getNowNs() - lastWriteNs : 0);
    for (int count = 0; count < fragmentLimit && !isWritePending && !replies.isEmpty(); count++) {
      writeFragment(replies.element(), frame);
    }
    lastWriteNs = pool.getLoop().getNowNs();
    hasDeferredReplies = !replies.isEmpty();
    isWriteScheduled = false;
    scheduleWrite();
  }

  private void writeFragment(LargeReply reply, ByteWriter frame) {
    ByteReader unwritten = reply.unwritten;
    int byteCount = Math.min(FRAGMENT_BYTES, unwritten.getRemaining());
    frame.truncate(0);
    frame
        .writeInt(0)
        .writeByte(reply.frameType)
        .writeVarLong(reply.number)
        .writeVarInt(reply.length)
        .writeRaw(unwritten.getBuffer(), unwritten.skipBytes(byteCount), byteCount)
        .setInt(0, frame.getSize() - FrameDecoder.HEADER_BYTES);
    writtenByteCount += byteCount;
    if (!unwritten.hasRemaining()) {
      replies.remove();
      reply.onCompletion.accept(reply.length);
    }
    isWritePending = true;
    output.accept(frame, unused -> handleWriteCompletion());
  }

  private void handleWriteCompletion() {
    isWritePending = false;
    scheduleWrite();
  }
}

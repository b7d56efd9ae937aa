package dev.tenure.core.flow;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * How long work queues at a shard's leader, which it reports at the end of its messages to other
 * shards. A node of version 8 writes no such bytes, and ignores them.
 *
 * @param loopNs the wait of any message for the event loop
 * @param handDownNs the wait of a handed-down event for its start, including that for the loop
 * @param deferralNs in a prepare, the wait of the sender's events for their window to the receiver
 */
public record QueueDelays(long loopNs, long handDownNs, long deferralNs) {
  static final long UNKNOWN_NS = -1;

  private static final int SPREADING_WEIGHT = 4;

  /** Those of a message without a report. */
  public static final QueueDelays UNKNOWN = new QueueDelays(UNKNOWN_NS, UNKNOWN_NS);

  public static final QueueDelays NONE = new QueueDelays(0, 0);

  public QueueDelays(long loopNs, long handDownNs) {
    this(loopNs, handDownNs, 0);
  }

  /**
   * Returns what a spreading shard reports for {@code loopNs}, so that its senders keep its queue
   * shorter. Each of a move's dozen steps waits there.
   */
  public static long weighForSpreading(long loopNs) {
    return Math.max(
        loopNs, Math.min(SPREADING_WEIGHT * loopNs, FlowLimits.DEFAULT.targetDelayNs()));
  }

  public QueueDelays withDeferral(long waitNs) {
    return waitNs == deferralNs ? this : new QueueDelays(loopNs, handDownNs, waitNs);
  }

  /** Reads the rest of a message. */
  public static QueueDelays readFrom(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return UNKNOWN;
    }
    long loopNs = TimeUnit.MILLISECONDS.toNanos(reader.readVarInt());
    long handDownNs = TimeUnit.MILLISECONDS.toNanos(reader.readVarInt());
    long deferralNs = TimeUnit.MILLISECONDS.toNanos(reader.readVarInt());
    return handDownNs == 0 && loopNs == 0 && deferralNs == 0
        ? NONE
        : new QueueDelays(loopNs, handDownNs, deferralNs);
  }

  /** Returns whether the loop is so far behind that its answers are late, and rarely lost. */
  public boolean isSaturated() {
    return loopNs > FlowLimits.DEFAULT.targetDelayNs();
  }

  public void writeTo(ByteWriter writer) {
    if (loopNs != UNKNOWN_NS) {
      writer
          .writeVarInt((int) TimeUnit.NANOSECONDS.toMillis(loopNs))
          .writeVarInt((int) TimeUnit.NANOSECONDS.toMillis(handDownNs))
          .writeVarInt((int) TimeUnit.NANOSECONDS.toMillis(deferralNs));
    }
  }
}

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
 */
public record QueueDelays(long loopNs, long handDownNs) {
  static final long UNKNOWN_NS = -1;

  /** Those of a message without a report. */
  public static final QueueDelays UNKNOWN = new QueueDelays(UNKNOWN_NS, UNKNOWN_NS);

  public static final QueueDelays NONE = new QueueDelays(0, 0);

  /** Reads the rest of a message. */
  public static QueueDelays readFrom(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return UNKNOWN;
    }
    long loopNs = TimeUnit.MILLISECONDS.toNanos(reader.readVarInt());
    long handDownNs = TimeUnit.MILLISECONDS.toNanos(reader.readVarInt());
    return handDownNs == 0 && loopNs == 0 ? NONE : new QueueDelays(loopNs, handDownNs);
  }

  /** Returns whether the loop is so far behind that its answers are late, and rarely lost. */
  public boolean isSaturated() {
    return loopNs > FlowLimits.DEFAULT.targetDelayNs();
  }

  public void writeTo(ByteWriter writer) {
    if (loopNs != UNKNOWN_NS) {
      writer
          .writeVarInt((int) TimeUnit.NANOSECONDS.toMillis(loopNs))
          .writeVarInt((int) TimeUnit.NANOSECONDS.toMillis(handDownNs));
    }
  }
}

package dev.tenure.transport;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Channel;
import java.util.function.IntConsumer;

/**
 * The ordered byte stream beneath a {@link Session}: a whole {@link Connection} if both processes
 * have one loop, and otherwise a {@link Stream} of one. Used on the session's loop only.
 */
interface Carrier {
  /** Returns true if the carrier will call {@link Peer#flushBuffer} once it may write. */
  boolean deferWrite(WritePriority priority);

  /**
   * Writes whole {@code frames}, and calls {@code onCompletion} with their size once a bounded send
   * buffer has accepted all or the write has failed. That may happen before this method returns.
   */
  void writeMessages(ByteWriter frames, WritePriority priority, IntConsumer onCompletion);

  /** See {@link FragmentWriter#addReply}. */
  void writeLargeReply(Channel channel, ByteReader payload, IntConsumer onCompletion);

  /** Stops or resumes the delivery of input, which the sender then notices as backpressure. */
  void setInputSuspended(boolean isSuspended);

  /** Closes the connection, with all its sessions. */
  void close();
}

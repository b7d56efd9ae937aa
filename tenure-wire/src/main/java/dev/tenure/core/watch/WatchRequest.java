package dev.tenure.core.watch;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ContextKey;
import java.util.List;

/**
 * A request about a client's <em>session</em> at a shard's leader: the contexts that it watches
 * there. A session ends with the leader's term. Any request may be repeated, or arrive late.
 */
public sealed interface WatchRequest extends Message {
  /** The longest time for which a leader holds a {@link Poll}. */
  int POLL_WAIT_MS = 2_000;

  /** The id in the {@link Edit} that opens a session. */
  long NEW_SESSION = 0;

  static WatchRequest readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? new Poll(reader.readLong(), reader.readVarLong())
        : new Edit(
            reader.readLong(),
            reader.readVarLong(),
            reader.readList(ContextKey::readFrom),
            reader.readList(ContextKey::readFrom));
  }

  long sessionId();

  /**
   * Changes the session's contexts.
   *
   * @param number counts the session's edits. A client sends the next once this one is answered
   */
  record Edit(long sessionId, long number, List<ContextKey> added, List<ContextKey> removed)
      implements WatchRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeBoolean(false)
          .writeLong(sessionId)
          .writeVarLong(number)
          .writeList(added, ContextKey::writeTo)
          .writeList(removed, ContextKey::writeTo);
    }
  }

  /** Asks for the changes that follow the first {@code receivedCount} answers. */
  record Poll(long sessionId, long receivedCount) implements WatchRequest {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBoolean(true).writeLong(sessionId).writeVarLong(receivedCount);
    }
  }
}

package dev.tenure.core.watch;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ContextKey;
import java.util.List;

/**
 * The answer to a {@link WatchRequest}.
 *
 * @param changed the contexts that were written; none for an edit
 */
public record WatchResponse(long sessionId, List<ContextKey> changed) implements Message {
  /** The session does not exist, so any of its contexts may have changed unnoticed. */
  public static final WatchResponse ENDED = new WatchResponse(WatchRequest.NEW_SESSION, List.of());

  public static WatchResponse readFrom(ByteReader reader) {
    return new WatchResponse(reader.readLong(), reader.readList(ContextKey::readFrom));
  }

  public boolean isEnded() {
    return sessionId == WatchRequest.NEW_SESSION;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeLong(sessionId).writeList(changed, ContextKey::writeTo);
  }
}

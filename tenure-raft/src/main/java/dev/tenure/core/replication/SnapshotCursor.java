package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** A snapshot in progress, read on the event loop one chunk at a time. It may be abandoned. */
@FunctionalInterface
public interface SnapshotCursor {
  int DEFAULT_CHUNK_BYTES = 64 << 10;

  /**
   * Returns the next chunk, or null after the last. It normally has about {@code targetBytes}, and
   * must fit in a message.
   */
  byte @Nullable [] readChunk(int targetBytes);

  /** Like {@link #readChunk(int)}, but the next call may reuse the chunk's buffer. */
  default @Nullable ByteReader viewChunk(int targetBytes) {
    byte[] chunk = readChunk(targetBytes);
    return chunk == null ? null : new ByteReader(chunk);
  }

  default byte @Nullable [] readChunk() {
    return readChunk(DEFAULT_CHUNK_BYTES);
  }
}

package dev.tenure.core.replication;

import org.jspecify.annotations.Nullable;

/** A snapshot in progress, read on the event loop one chunk at a time. It may be abandoned. */
@FunctionalInterface
public interface SnapshotCursor {
  /**
   * Returns the next chunk, or null after the last. It is normally about 64 KiB, and must fit in a
   * message.
   */
  byte @Nullable [] readChunk();
}

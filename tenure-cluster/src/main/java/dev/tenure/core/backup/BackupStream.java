package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.replication.SnapshotCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's snapshot chunks, interleaved with the entries that commit meanwhile.
 *
 * <p>A chunk is read only when no entry is queued, so it has the values at its own position in the
 * stream. Applying the stream in order therefore gives an exact state at every entry after the last
 * chunk. A <em>position</em> is a count of the entries of the leader's term.
 */
final class BackupStream {
  static final long MAX_BACKLOG_BYTES = 32 << 20;

  /** A page of this size takes no further batch. With the largest batch, it fits in a message. */
  static final int FULL_PAGE_BYTES = 768 << 10;

  /** Bounds the time for which one read occupies the event loop. */
  private static final int MAX_PAGE_CHUNKS = 2;

  private final ArrayDeque<byte[]> backlog = new ArrayDeque<>();
  private @Nullable SnapshotCursor cursor;
  private long backlogBytes;
  private long position;

  BackupStream(SnapshotCursor cursor, long position) {
    this.cursor = cursor;
    this.position = position;
  }

  /** Queues a committed entry, or returns false if the backlog is full. */
  boolean offerEntry(ByteReader entry) {
    if (backlogBytes + entry.getRemaining() > MAX_BACKLOG_BYTES) {
      return false;
    }
    backlogBytes += entry.getRemaining();
    int start = entry.getPosition();
    return backlog.add(Arrays.copyOfRange(entry.getBuffer(), start, start + entry.getRemaining()));
  }

  BackupPage readPage(long endPosition) {
    List<byte[]> batches = new ArrayList<>();
    int pageBytes = 0;
    for (;
        pageBytes < FULL_PAGE_BYTES && !backlog.isEmpty() && position < endPosition;
        position++) {
      byte[] entry = backlog.remove();
      batches.add(entry);
      backlogBytes -= entry.length;
      pageBytes += entry.length;
    }
    for (int count = 0;
        count < MAX_PAGE_CHUNKS
            && pageBytes < FULL_PAGE_BYTES
            && cursor != null
            && backlog.isEmpty();
        count++) {
      byte[] chunk = cursor.readChunk();
      if (chunk == null) {
        cursor = null;
      } else {
        batches.add(chunk);
        pageBytes += chunk.length;
      }
    }
    return new BackupPage(
        batches, cursor == null && (backlog.isEmpty() || position == endPosition));
  }
}

package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.ProcessTally;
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
  /** An array's header, and its slot in the queue. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  /** A page of this size takes no further batch. With the largest batch, it fits in a message. */
  static final int FULL_PAGE_BYTES = 768 << 10;

  /** Bounds the time for which one read occupies the event loop. */
  private static final int MAX_PAGE_CHUNKS = 2;

  private final ArrayDeque<byte[]> backlog = new ArrayDeque<>();
  private final ProcessTally backlogUsage;
  private @Nullable SnapshotCursor cursor;
  private long backlogBytes;
  private long position;

  /** {@code backlogUsage} sums the backlogs of the node's streams. */
  BackupStream(SnapshotCursor cursor, long position, ProcessTally backlogUsage) {
    this.backlogUsage = backlogUsage;
    this.cursor = cursor;
    this.position = position;
  }

  /** Queues a committed entry, or returns false if the node's backlogs have {@code maxBytes}. */
  boolean offerEntry(ByteReader entry, long maxBytes) {
    if (backlogUsage.getTotalBytes() >= maxBytes) {
      return false;
    }
    addBacklogBytes((long) entry.getRemaining() + ENTRY_OVERHEAD_BYTES);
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
      addBacklogBytes(-(long) entry.length - ENTRY_OVERHEAD_BYTES);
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

  void close() {
    backlog.clear();
    addBacklogBytes(-backlogBytes);
  }

  private void addBacklogBytes(long byteCount) {
    backlogBytes += byteCount;
    backlogUsage.addBytes(byteCount);
  }
}

package dev.tenure.core.cache;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one read has fetched from the snapshots of other shards. A snapshot never changes, so the
 * answers stay encoded, and this is only a hash index of them. It shares nothing with the node's
 * cache, and evicts nothing. One thread at a time may use it.
 */
public final class SnapshotCache {
  /** The collector never copies an array of this size, which fills its regions. */
  private static final int MAX_BUFFER_BYTES = (4 << 20) - 64;

  private record Answer(int shard, int buffer, int offset, int length) {}

  private final List<byte[]> buffers = new ArrayList<>();
  private final List<Answer> newAnswers = new ArrayList<>();

  /** The unused size of the last buffer. */
  private int freeBytes;

  /** Open addressing by the context's hash, so the rows of one context are in one probe run. */
  private int[] @Nullable [] rows = new int[16][];

  private int rowCount;
  private final FetchedRow cursor = new FetchedRow(buffers);

  /** Encodes {@code slices} for {@link #addAnswer}, so that no event loop has to decode them. */
  public static byte[] encodeSlices(List<Slice> slices) {
    return new ByteWriter().writeList(slices, Slice::writeTo).toByteArray();
  }

  /** Copies {@code encodedSlices}, which runs can read after {@link #indexAnswers}. */
  public void addAnswer(int shard, byte[] encodedSlices) {
    int length = encodedSlices.length;
    if (length > freeBytes) {
      long grownBytes = buffers.isEmpty() ? 0 : 2L * buffers.getLast().length;
      freeBytes = Math.max(length, (int) Math.min(grownBytes, MAX_BUFFER_BYTES));
      buffers.add(new byte[freeBytes]);
    }
    int offset = buffers.getLast().length - freeBytes;
    System.arraycopy(encodedSlices, 0, buffers.getLast(), offset, length);
    freeBytes -= length;
    newAnswers.add(new Answer(shard, buffers.size() - 1, offset, length));
  }

  public void indexAnswers() {
    newAnswers.forEach(this::indexAnswer);
    newAnswers.clear();
  }

  private void indexAnswer(Answer answer) {
    int shard = answer.shard();
    ByteReader reader =
        new ByteReader(buffers.get(answer.buffer()), answer.offset(), answer.length());
    for (int sliceCount = reader.readCount(); sliceCount > 0; sliceCount--) {
      if (2 * rowCount >= rows.length) {
        growTable();
      }
      int contextOffset = reader.getPosition();
      ContextKey context = ContextKey.readFrom(reader);
      int slot = findSlot(shard, context);
      int[] row = rows[slot];
      if (row == null) {
        row = FetchedRow.createRow(shard, context, answer.buffer(), contextOffset);
        rowCount++;
      }
      rows[slot] = cursor.moveTo(row).addSlice(answer.buffer(), reader);
    }
  }

  /** Returns a cursor that is valid until the next call, or null if nothing has been fetched. */
  @Nullable FetchedRow findRow(int shard, ContextKey context) {
    int[] row = rows[findSlot(shard, context)];
    return row == null ? null : cursor.moveTo(row);
  }

  /** Returns a shard at which {@code context} was fetched with a resident header, or -1. */
  int findResidentShard(ContextKey context) {
    int mask = rows.length - 1;
    for (int slot = context.hashCode() & mask; ; slot = (slot + 1) & mask) {
      int[] row = rows[slot];
      if (row == null) {
        return -1;
      } else if (cursor.moveTo(row).hasContext(context)
          && Header.isResident(cursor.getValue(UnitKeys.HEADER, null))) {
        return cursor.getShard();
      }
    }
  }

  /** Returns the slot of the row, or the free slot for it. */
  private int findSlot(int shard, ContextKey context) {
    int mask = rows.length - 1;
    for (int slot = context.hashCode() & mask; ; slot = (slot + 1) & mask) {
      int[] row = rows[slot];
      if (row == null || (cursor.moveTo(row).getShard() == shard && cursor.hasContext(context))) {
        return slot;
      }
    }
  }

  private void growTable() {
    int[] @Nullable [] oldRows = rows;
    rows = new int[4 * oldRows.length][];
    int mask = rows.length - 1;
    for (int[] row : oldRows) {
      if (row != null) {
        int slot = cursor.moveTo(row).getHash() & mask;
        while (rows[slot] != null) {
          slot = (slot + 1) & mask;
        }
        rows[slot] = row;
      }
    }
  }
}

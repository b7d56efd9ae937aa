package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The <em>undos</em> of a leader's uncommitted writes, in log order. An undo is the write that
 * restores the previous value, encoded as in a {@link WriteBatch}. It follows two bytes with the
 * offset of the undo in its chunk that names its context, so a long id is not repeated.
 *
 * <p>The undos are in a queue of <em>chunks</em>. The <em>location</em> of one is the index of its
 * chunk and its offset there, and is valid until the next {@link #discardUndos}.
 */
final class UndoLog {
  /** Every undo starts at an offset of this many bits. */
  private static final int OFFSET_BITS = 14;

  private static final int CHUNK_BYTES = 1 << OFFSET_BITS;

  /** Has room for the undo that fills a chunk, unless that is large. */
  private static final int CHUNK_CAPACITY = CHUNK_BYTES + CHUNK_BYTES / 8;

  private static final int MAX_SPARE_CHUNKS = 16;

  private static final class Chunk {
    final ByteWriter writer;

    /** For each undo, the hash of its row (32 bits) and its offset (32 bits). */
    long[] undos = new long[8];

    // The undos that are not discarded.
    int start;
    int end;

    // The last undo that names its context, and the length of that context.
    int namingOffset;
    int contextLength;

    Chunk(int capacity) {
      this.writer = new ByteWriter(capacity);
    }

    void clear() {
      writer.truncate(0);
      start = 0;
      end = 0;
      contextLength = 0;
    }

    boolean isLastContext(WriteReader write) {
      int offset = namingOffset + Short.BYTES + 1;
      return contextLength == write.contextLength
          && Arrays.equals(
              writer.getBuffer(),
              offset,
              offset + contextLength,
              write.data,
              write.contextOffset,
              write.contextOffset + contextLength);
    }
  }

  private final List<Chunk> chunks = new ArrayList<>();
  private final ArrayDeque<Chunk> spareChunks = new ArrayDeque<>();
  private final WriteReader reader = new WriteReader();
  private Chunk openChunk = new Chunk(0);

  UndoLog() {
    chunks.add(openChunk);
  }

  /** Applies {@code write} to {@code store}, and adds its undo. */
  void applyWrite(WriteReader write, UnitStore store) {
    Chunk chunk = openChunk;
    ByteWriter writer = chunk.writer;
    if (chunk.end == chunk.undos.length) {
      chunk.undos = Arrays.copyOf(chunk.undos, 2 * chunk.end);
    }
    chunk.undos[chunk.end++] = (long) write.rowHash << Integer.SIZE | writer.getSize();
    boolean namesContext = !chunk.isLastContext(write);
    if (namesContext) {
      chunk.namingOffset = writer.getSize();
      chunk.contextLength = write.contextLength;
    }
    writer.writeByte(chunk.namingOffset >> Byte.SIZE).writeByte(chunk.namingOffset & 0xFF);
    write.copyContextAndKey(writer, namesContext);
    store.applyWrite(write, writer);
    if (writer.getSize() >= CHUNK_BYTES) {
      openChunk = spareChunks.isEmpty() ? new Chunk(CHUNK_CAPACITY) : spareChunks.removeLast();
      chunks.add(openChunk);
    }
  }

  /** Discards the {@code count} oldest undos. */
  @SuppressWarnings("ReferenceEquality")
  void discardUndos(int count) {
    for (int remainingCount = count; remainingCount > 0; ) {
      Chunk chunk = chunks.getFirst();
      int discardedCount = Math.min(remainingCount, chunk.end - chunk.start);
      remainingCount -= discardedCount;
      chunk.start += discardedCount;
      if (chunk.start == chunk.end) {
        chunk.clear();
        if (chunk != openChunk) {
          releaseChunk(chunks.removeFirst());
        } else if (remainingCount > 0) {
          throw new IllegalStateException(remainingCount + " undos are missing");
        }
      }
    }
  }

  /**
   * Returns the hash (32 bits) and the location (32 bits) of each undo whose hash has the bits of
   * {@code hashPrefix} under {@code hashMask}, in log order.
   */
  long[] listUndos(int hashPrefix, int hashMask) {
    LongStream.Builder undos = LongStream.builder();
    for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
      Chunk chunk = chunks.get(chunkIndex);
      for (int index = chunk.start; index < chunk.end; index++) {
        if ((((int) (chunk.undos[index] >> Integer.SIZE) ^ hashPrefix) & hashMask) == 0) {
          undos.add(chunk.undos[index] + Math.multiplyExact(chunkIndex, CHUNK_BYTES));
        }
      }
    }
    return undos.build().toArray();
  }

  /** Returns a view of the undo at {@code location}, which the next call reuses. */
  WriteReader readUndo(int location) {
    ByteWriter writer = chunks.get(location >> OFFSET_BITS).writer;
    byte[] data = writer.getBuffer();
    int offset = location & (CHUNK_BYTES - 1);
    int namingOffset = data[offset] << Byte.SIZE | (data[offset + 1] & 0xFF);
    if (namingOffset != offset) {
      readWrite(writer, namingOffset);
    }
    readWrite(writer, offset);
    return reader;
  }

  private void readWrite(ByteWriter writer, int undoOffset) {
    reader.setRange(writer.getBuffer(), undoOffset + Short.BYTES, writer.getSize());
    reader.readWrite();
  }

  private void releaseChunk(Chunk chunk) {
    if (chunk.writer.getBuffer().length > 2 * CHUNK_BYTES) {
      reader.close();
    } else if (spareChunks.size() < MAX_SPARE_CHUNKS) {
      spareChunks.addLast(chunk);
    }
  }
}

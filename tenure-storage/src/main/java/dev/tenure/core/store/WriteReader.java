package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the writes of a {@link WriteBatch} in place, and is a view of the last one. Invalid input
 * throws {@link MalformedDataException}.
 */
final class WriteReader extends UnitView {
  /** The {@link #rowVersion} while {@link #rowHash} is not computed either. */
  static final long NO_HASH = TableCursor.NO_VERSION - 1;

  // The encoded context of the write.
  int contextOffset;
  int contextLength;
  int classId;

  /** Whether the write names its context, which may then differ from that of the one before. */
  boolean isNewContext;

  /** The address of the context's row when the table had {@link #rowVersion}. */
  long row;

  long rowVersion;
  int rowHash;

  private int idOffset;
  private int position;
  private int limit;

  /** Returns a view of a write in a batch of its own. */
  static WriteReader ofWrite(ContextKey context, byte[] key, byte @Nullable [] value) {
    WriteBatch batch = new WriteBatch();
    WriteReader write = new WriteReader();
    batch.beginWrite(context, key, 0, key.length, write);
    batch.finishWrite(value, 0, value == null ? 0 : value.length, write);
    return write;
  }

  /** Starts at the first write of {@code batch}. */
  void openBatch(ByteReader batch) {
    int start = batch.getPosition();
    if (!batch.hasRemaining() || batch.getBuffer()[start] != WriteBatch.FORMAT_VERSION) {
      new ByteReader(batch.getBuffer(), start, batch.getRemaining())
          .requireFormatVersion("write batch", WriteBatch.FORMAT_VERSION);
    }
    contextLength = 0;
    setRange(batch.getBuffer(), start + 1, start + batch.getRemaining());
  }

  /** Continues at {@code offset}, with a write that names its context or has that of the last. */
  void setRange(byte[] buffer, int offset, int end) {
    setData(buffer);
    position = offset;
    limit = end;
  }

  /** Releases the array. */
  void close() {
    setRange(UnitKeys.MIN, 0, 0);
  }

  boolean hasNextWrite() {
    return position < limit;
  }

  void readWrite() {
    isNewContext = data[position++] != 0 || contextLength == 0;
    if (isNewContext) {
      contextOffset = skipBytes(Integer.BYTES);
      classId = Words.getBigEndianInt(data, contextOffset);
      idOffset = skipBytes(readLength());
      contextLength = position - contextOffset;
      rowVersion = NO_HASH;
    }
    keyLength = readLength();
    keyOffset = skipBytes(keyLength);
    valueLength = readLength() - 1;
    valueOffset = skipBytes(Math.max(valueLength, 0));
  }

  /** Writes what precedes the value, with the context only if {@code namesContext}. */
  void copyContextAndKey(ByteWriter target, boolean namesContext) {
    target.writeBoolean(namesContext);
    if (namesContext) {
      target.writeRaw(data, contextOffset, contextLength);
    }
    target.writeVarInt(keyLength).writeRaw(data, keyOffset, keyLength);
  }

  boolean isSystemContext() {
    return ContextKey.isSystemClass(classId);
  }

  /** Returns whether the context is {@code table}, one of the system contexts with an empty id. */
  boolean isInTable(ContextKey table) {
    return classId == table.getClassId() && hasEmptyId();
  }

  boolean hasEmptyId() {
    return contextLength == Integer.BYTES + 1;
  }

  /** Returns the {@link ContextKey#hashCode} of the context. */
  int computeContextHash() {
    return ContextKey.computePlacementHash(
        classId, data, idOffset, contextOffset + contextLength - idOffset);
  }

  ContextKey decodeContext() {
    return ContextKey.readFrom(new ByteReader(data, contextOffset, contextLength));
  }

  private int readLength() {
    int first = data[skipBytes(1)];
    return first >= 0 ? first : readWideLength(first);
  }

  private int readWideLength(int first) {
    long length = first & 0x7F;
    for (int shift = 7; shift < Integer.SIZE; shift += 7) {
      int next = data[skipBytes(1)];
      length |= (long) (next & 0x7F) << shift;
      if (next >= 0 && length <= Integer.MAX_VALUE) {
        return (int) length;
      }
    }
    throw new MalformedDataException("a length in a write batch exceeds 31 bits");
  }

  private int skipBytes(int length) {
    int start = position;
    if (length > limit - start) {
      throw createTruncationError(length);
    }
    position = start + length;
    return start;
  }

  private MalformedDataException createTruncationError(int length) {
    return new MalformedDataException(
        "expected " + length + " more bytes, but " + (limit - position) + " remain");
  }
}

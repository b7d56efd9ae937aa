package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes physical writes: the format of both log entries and snapshot chunks.
 *
 * <p>After the version byte, each write is a flag that says whether a context key follows (else the
 * previous write's applies), the unit key, and the value or its absence. Applying a batch twice
 * changes nothing more, which is what makes fuzzy snapshots correct.
 */
public final class WriteBatch {
  static final int FORMAT_VERSION = 1;
  private static final int MAX_RETAINED_BYTES = 128 << 10;

  /** Receives decoded writes. A null value removes the unit. */
  @FunctionalInterface
  public interface Visitor {
    void visitWrite(ContextKey context, byte[] key, byte @Nullable [] value);
  }

  private final ByteWriter writer = new ByteWriter(512).writeByte(FORMAT_VERSION);

  /** Where the last write's context is encoded, or 0 if there is no write. */
  private int contextOffset;

  public static void decode(byte[] batch, Visitor visitor) {
    decode(batch, _ -> true, visitor);
  }

  /** Skips the writes of contexts whose class id {@code classFilter} rejects, without a copy. */
  public static void decode(byte[] batch, IntPredicate classFilter, Visitor visitor) {
    WriteReader write = new WriteReader();
    write.openBatch(new ByteReader(batch));
    ContextKey context = null;
    while (write.hasNextWrite()) {
      write.readWrite();
      if (!classFilter.test(write.classId)) {
        continue;
      }
      if (write.isNewContext || context == null) {
        context = write.decodeContext();
      }
      visitor.visitWrite(context, write.copyKey(), write.copyValue());
    }
  }

  /** Writes a value inside {@code data}. The {@code length} may be {@link UnitView#ABSENT}. */
  static void writeValue(byte[] data, int offset, int length, ByteWriter target) {
    target.writeVarInt(length + 1);
    if (length > 0) {
      target.writeRaw(data, offset, length);
    }
  }

  public void addWrite(ContextKey context, byte[] key, byte @Nullable [] value) {
    writeContext(context, !isLastContext(context));
    writer.writeBytes(key).writeNullableBytes(value);
  }

  /**
   * Adds the context and the key of a write, and makes {@code write} a view of it. That must be the
   * view of the previous write, if there is one.
   */
  void beginWrite(
      ContextKey context, byte[] keyData, int keyOffset, int keyLength, WriteReader write) {
    int rowHash = RowTable.computeHash(context);
    write.isNewContext = rowHash != write.rowHash || !isLastContext(context);
    writeContext(context, write.isNewContext);
    if (write.isNewContext) {
      write.contextOffset = contextOffset;
      write.contextLength = writer.getSize() - contextOffset;
      write.classId = context.getClassId();
      write.rowHash = rowHash;
      write.rowVersion = TableCursor.NO_VERSION;
    }
    write.keyOffset = writer.writeVarInt(keyLength).getSize();
    write.keyLength = keyLength;
    write.setData(writer.writeRaw(keyData, keyOffset, keyLength).getBuffer());
  }

  /** Completes {@code write} with a value inside {@code data}, or as a removal if that is null. */
  void finishWrite(byte @Nullable [] data, int offset, int length, WriteReader write) {
    write.valueLength = data == null ? UnitView.ABSENT : length;
    write.valueOffset = writer.writeVarInt(write.valueLength + 1).getSize();
    if (data != null) {
      writer.writeRaw(data, offset, length);
    }
    write.setData(writer.getBuffer());
  }

  /** Completes {@code write} with a counter. */
  void finishWrite(long count, WriteReader write) {
    write.valueLength = 1 + ByteWriter.measureSignedVarLong(count);
    write.valueOffset = writer.writeByte(write.valueLength + 1).getSize();
    write.setData(writer.writeByte(CounterCodec.TAG).writeSignedVarLong(count).getBuffer());
  }

  /**
   * Adds the entries of a {@link SlottedPage} with indexes in {@code [from, to)}, as writes of the
   * context that is encoded inside {@code contextData}.
   */
  void addEntries(
      byte[] contextData, int offset, int length, byte[] data, int page, int from, int to) {
    if (from < to) {
      contextOffset = writer.writeBoolean(true).getSize();
      writer.writeRaw(contextData, offset, length);
      SlottedPage.encodeEntries(data, page, from, to, writer);
    }
  }

  boolean isEmpty() {
    return contextOffset == 0;
  }

  public int getByteCount() {
    return writer.getSize();
  }

  public byte[] encode() {
    return writer.toByteArray();
  }

  /** Appends the encoded batch to {@code replica}, and starts an empty one. */
  void appendTo(Replica replica) {
    replica.appendEntry(writer.getBuffer(), writer.getSize());
    clear();
  }

  /** Returns the encoded batch, which is valid until the next write, and starts an empty one. */
  ByteReader takeView() {
    ByteReader batch = new ByteReader(writer.getBuffer(), 0, writer.getSize());
    clear();
    return batch;
  }

  private void clear() {
    if (writer.getBuffer().length > MAX_RETAINED_BYTES) {
      writer.clear();
    }
    writer.truncate(0);
    writer.writeByte(FORMAT_VERSION);
    contextOffset = 0;
  }

  private boolean isLastContext(ContextKey context) {
    return !isEmpty() && context.isEncodedAt(writer.getBuffer(), contextOffset);
  }

  private void writeContext(ContextKey context, boolean isNewContext) {
    writer.writeBoolean(isNewContext);
    if (isNewContext) {
      contextOffset = writer.getSize();
      context.writeTo(writer);
    }
  }
}

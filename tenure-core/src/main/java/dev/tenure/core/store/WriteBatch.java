package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import org.jspecify.annotations.Nullable;

/**
 * Encodes physical writes: the format of both log entries and snapshot chunks.
 *
 * <p>After the version byte, each write is a flag that says whether a context key follows (else the
 * previous write's applies), the unit key, and the value or its absence. Applying a batch twice
 * changes nothing more, which is what makes fuzzy snapshots correct.
 */
public final class WriteBatch {
  private static final int FORMAT_VERSION = 1;

  /** Receives decoded writes. A null value removes the unit. */
  @FunctionalInterface
  public interface Visitor {
    void visitWrite(ContextKey context, byte[] key, byte @Nullable [] value);
  }

  private final ByteWriter writer = new ByteWriter(512).writeByte(FORMAT_VERSION);
  private @Nullable ContextKey lastContext;

  public static void decode(byte[] batch, Visitor visitor) {
    ByteReader reader = new ByteReader(batch);
    reader.requireFormatVersion("write batch", FORMAT_VERSION);
    ContextKey context = null;
    while (reader.hasRemaining()) {
      if (reader.readBoolean() || context == null) {
        context = ContextKey.readFrom(reader);
      }
      visitor.visitWrite(context, reader.readBytes(), reader.readNullableBytes());
    }
  }

  public void addWrite(ContextKey context, byte[] key, byte @Nullable [] value) {
    boolean isNewContext = !context.equals(lastContext);
    writer.writeBoolean(isNewContext);
    if (isNewContext) {
      context.writeTo(writer);
      lastContext = context;
    }
    writer.writeBytes(key).writeNullableBytes(value);
  }

  public int getByteCount() {
    return writer.getSize();
  }

  public byte[] encode() {
    return writer.toByteArray();
  }
}

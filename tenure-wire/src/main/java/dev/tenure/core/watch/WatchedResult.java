package dev.tenure.core.watch;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextKey;
import java.util.List;

/**
 * The body of the outcome of a watched read.
 *
 * @param sources every context that the run has used or found absent
 * @param value the encoded result or exception
 */
@SuppressWarnings("ArrayRecordComponent")
public record WatchedResult(List<Source> sources, byte[] value) {
  public static final int MAX_SOURCE_COUNT = 1_000;
  public static final int MAX_VALUE_BYTES = 64 << 10;

  /** A context, and the shard from which it was read. A move writes it there too. */
  public record Source(int shard, ContextKey context) {}

  public static WatchedResult decode(byte[] body) {
    ByteReader reader = new ByteReader(body);
    return new WatchedResult(
        reader.readList(unused -> new Source(reader.readVarInt(), ContextKey.readFrom(reader))),
        reader.readRaw(reader.getRemaining()));
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(
            sources, (source, writer) -> source.context.writeTo(writer.writeVarInt(source.shard)))
        .writeRaw(value)
        .toByteArray();
  }
}

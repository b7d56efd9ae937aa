package dev.tenure.core.listing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A client's event that reads one page of an index.
 *
 * @param text the value's text
 * @param afterId the {@link Page#lastId} of the previous page
 */
public record IndexQuery(
    int classId, String fieldName, String text, @Nullable String afterId, int limit) {
  public static final int EVENT_NUMBER = 31;

  /** The matching ids. {@code lastId} is null unless more may follow. */
  public record Page(List<String> ids, @Nullable String lastId) {
    public static Page decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new Page(reader.readList(ByteReader::readString), readNullableString(reader));
    }

    public byte[] encode() {
      ByteWriter writer = new ByteWriter().writeList(ids, (id, output) -> output.writeString(id));
      return writeNullableString(writer, lastId).toByteArray();
    }
  }

  public IndexQuery {
    if (limit < 1) {
      throw new IllegalArgumentException("limit must be at least 1, got " + limit);
    }
  }

  public static IndexQuery readFrom(ByteReader reader) {
    return new IndexQuery(
        reader.readInt(),
        reader.readString(),
        reader.readString(),
        readNullableString(reader),
        reader.readVarInt());
  }

  /** Returns the shard that has every index's entries for {@code text}. */
  public static int selectShard(String text, ShardLayout layout) {
    return layout.getHashShard(new ContextKey(SystemContexts.INDEXES.getClassId(), text));
  }

  public byte[] encodeEvent() {
    ByteWriter arguments =
        new ByteWriter().writeInt(classId).writeString(fieldName).writeString(text);
    writeNullableString(arguments, afterId).writeVarInt(limit);
    return Invocation.ofSystemEvent(SystemContexts.INDEXES, EVENT_NUMBER, arguments.toByteArray())
        .encode();
  }

  private static @Nullable String readNullableString(ByteReader reader) {
    return reader.readBoolean() ? reader.readString() : null;
  }

  private static ByteWriter writeNullableString(ByteWriter writer, @Nullable String value) {
    return value == null
        ? writer.writeBoolean(false)
        : writer.writeBoolean(true).writeString(value);
  }
}

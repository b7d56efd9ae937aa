package dev.tenure.core.listing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A position among the contexts of one class on one hash shard, which are ordered by a hash and
 * then by id. It is valid on every replica, and whatever is created or deleted.
 *
 * @param previousId if not null, the position is directly after this id, and {@code hash} is unused
 */
public record ScanPosition(long hash, @Nullable String previousId) {
  public static final ScanPosition START = new ScanPosition(0, null);

  public static ScanPosition createAfter(String id) {
    return new ScanPosition(0, id);
  }

  public static ScanPosition readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? createAfter(reader.readString())
        : new ScanPosition(Integer.toUnsignedLong(reader.readInt()), null);
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return previousId != null
        ? writer.writeBoolean(true).writeString(previousId)
        : writer.writeBoolean(false).writeInt((int) hash);
  }
}

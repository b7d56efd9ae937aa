package dev.tenure.core.listing;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next contexts of a scan. There may be none before the end.
 *
 * @param unsettledIds those of {@code ids} that may not exist
 * @param next null after the shard's last context
 */
public record ScanResult(List<String> ids, List<String> unsettledIds, @Nullable ScanPosition next) {
  public static ScanResult decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new ScanResult(
        reader.readList(ByteReader::readString),
        reader.readList(ByteReader::readString),
        reader.hasRemaining() ? ScanPosition.readFrom(reader) : null);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeList(ids, (id, output) -> output.writeString(id))
            .writeList(unsettledIds, (id, output) -> output.writeString(id));
    return (next == null ? writer : next.writeTo(writer)).toByteArray();
  }
}

package dev.tenure.core.log;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Disk;

/**
 * A complete, synced snapshot: a sequence of checksummed chunks. It takes effect when a log record
 * names it, so files are never renamed, and one that no record names is garbage.
 */
public record SnapshotFile(String name, long sizeBytes) {
  static final String NAME_PREFIX = "snapshot-";
  static final byte FORMAT_VERSION = 2;

  public static boolean isSnapshotName(String file) {
    return file.matches(NAME_PREFIX + "-?[0-9]+-[0-9a-f]{16}");
  }

  /** Deletes a snapshot file. A failure leaves garbage, which the next startup deletes. */
  public static void deleteFile(Disk disk, String name) {
    disk.deleteFile(name, _ -> {});
  }

  public static SnapshotFile readFrom(ByteReader reader) {
    return new SnapshotFile(reader.readString(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name).writeVarLong(sizeBytes);
  }
}

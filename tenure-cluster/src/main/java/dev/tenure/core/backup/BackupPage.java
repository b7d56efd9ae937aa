package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import java.util.List;

/**
 * The next write batches of a {@link BackupStream}.
 *
 * @param isComplete whether the batches so far give the shard's exact state at the requested
 *     position or, if there is no cut yet, whether the stream is ready for one
 */
record BackupPage(List<byte[]> batches, boolean isComplete) implements Message {
  static BackupPage readFrom(ByteReader reader) {
    return new BackupPage(reader.readList(ByteReader::readBytes), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(batches, (batch, output) -> output.writeBytes(batch)).writeBoolean(isComplete);
  }
}

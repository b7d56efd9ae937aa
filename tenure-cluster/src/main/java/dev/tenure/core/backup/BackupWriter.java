package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Digests;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;

/**
 * Writes the backup format. Numbers are big-endian.
 *
 * <pre>
 * backup = magic:8 version:4 clusterId:8 shardCount:4 hashShardCount:4 policy:1 startTimeMs:8
 *          record* END:4 sha256:32
 * record = shard:4 length:4 writeBatch
 * </pre>
 *
 * <p>Version 1 has no cluster id, and versions 1 to 6 no {@code hashShardCount}. A record of length
 * 0 restarts its shard: the shard's earlier records are void. The checksum covers every byte before
 * it.
 */
final class BackupWriter {
  /** "TenureBk" in ASCII. */
  static final long MAGIC = 0x54656E757265426BL;

  static final int FORMAT_VERSION = 7;
  static final int END = -1;

  private final MessageDigest digest = Digests.createDigest();
  private final DataOutputStream output;

  BackupWriter(OutputStream destination, BackupHeader header) throws IOException {
    output =
        new DataOutputStream(new DigestOutputStream(new BufferedOutputStream(destination), digest));
    output.writeLong(MAGIC);
    output.writeInt(FORMAT_VERSION);
    output.writeLong(header.clusterId());
    output.writeInt(header.shardCount());
    output.writeInt(header.shardLayout().hashShardCount());
    output.write(new ByteWriter().writeEnum(header.policy()).toByteArray());
    output.writeLong(header.startTime().toEpochMilli());
  }

  void restartShard(int shard) throws IOException {
    writeBatch(shard, new byte[0]);
  }

  void writeBatch(int shard, byte[] batch) throws IOException {
    output.writeInt(shard);
    output.writeInt(batch.length);
    output.write(batch);
  }

  void finishBackup() throws IOException {
    output.writeInt(END);
    output.write(digest.digest());
    output.flush();
  }
}

package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.environment.Network;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.store.WriteBatch;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** A verified backup in the format of {@link BackupWriter}. It is never held in memory. */
public final class BackupFile {
  private final Source source;
  private final Summary summary;

  /** The index of each shard's last restart record. */
  private final Map<Integer, Long> restartIndexes = new HashMap<>();

  /** Opens the backup's bytes, once for each pass. */
  @FunctionalInterface
  public interface Source {
    InputStream openStream() throws IOException;
  }

  interface BatchVisitor {
    void visitBatch(int shard, byte[] batch) throws IOException;
  }

  private interface RecordVisitor {
    void visitRecord(long index, int shard, byte[] batch) throws IOException;
  }

  private record Summary(BackupHeader header, String digest) {}

  /** Reads all of {@code source}, and throws unless it is a complete and intact backup. */
  public BackupFile(Source source) throws IOException {
    this.source = source;
    SortedSet<Integer> loadingShards = new TreeSet<>();
    this.summary =
        scanRecords(
            source,
            (index, shard, batch) -> {
              if (batch.length == 0) {
                restartIndexes.put(shard, index);
                loadingShards.remove(shard);
              } else {
                trackRestorePhase(shard, batch, loadingShards);
              }
            });
    if (!loadingShards.isEmpty()) {
      throw new IOException(
          "the backup is incomplete: it was taken before a restore of shards "
              + loadingShards
              + " had ended");
    }
  }

  public BackupHeader getHeader() {
    return summary.header();
  }

  String getDigest() {
    return summary.digest();
  }

  /** Passes the write batches that produce each shard's state to {@code visitor}, in order. */
  void visitBatches(BatchVisitor visitor) throws IOException {
    Summary actual =
        scanRecords(
            source,
            (index, shard, batch) -> {
              if (index > restartIndexes.getOrDefault(shard, -1L)) {
                visitor.visitBatch(shard, batch);
              }
            });
    if (!actual.equals(summary)) {
      throw new IOException("the backup was replaced after its verification");
    }
  }

  /** A backup of format version 1 may have been taken during a restore. */
  private static void trackRestorePhase(int shard, byte[] batch, Set<Integer> loadingShards) {
    WriteBatch.decode(
        batch,
        classId -> classId == SystemContexts.RESTORE.getClassId(),
        (context, key, value) -> {
          if (value == null
              || !context.equals(SystemContexts.RESTORE)
              || !Arrays.equals(key, RestoreMarker.KEY)) {
            return;
          }
          if (RestoreMarker.readFrom(new ByteReader(value)).phase()
              == RestoreMarker.Phase.LOADING) {
            loadingShards.add(shard);
          } else {
            loadingShards.remove(shard);
          }
        });
  }

  private static Summary scanRecords(Source source, RecordVisitor visitor) throws IOException {
    MessageDigest digest = Digests.createDigest();
    try (DataInputStream input =
        new DataInputStream(
            new DigestInputStream(new BufferedInputStream(source.openStream()), digest))) {
      BackupHeader header = readHeader(input);
      long index = 0;
      for (int shard = input.readInt(); shard != BackupWriter.END; shard = input.readInt()) {
        int length = input.readInt();
        if (shard < 0
            || shard >= header.shardCount()
            || length < 0
            || length > Network.MAX_MESSAGE_BYTES) {
          throw new MalformedDataException(
              "record %d has shard %d and length %d".formatted(index, shard, length));
        }
        byte[] batch = new byte[length];
        input.readFully(batch);
        visitor.visitRecord(index++, shard, batch);
      }
      byte[] checksum = digest.digest();
      // The extra byte detects trailing data.
      if (!Arrays.equals(checksum, input.readNBytes(checksum.length + 1))) {
        throw new MalformedDataException("its SHA-256 checksum does not match");
      }
      return new Summary(header, HexFormat.of().formatHex(checksum));
    } catch (EOFException e) {
      throw new IOException("the backup is truncated", e);
    } catch (MalformedDataException e) {
      throw new IOException("the backup is corrupt: " + e.getMessage(), e);
    }
  }

  private static BackupHeader readHeader(DataInputStream input) throws IOException {
    if (input.readLong() != BackupWriter.MAGIC) {
      throw new IOException("the file is not a Tenure backup");
    }
    int version = input.readInt();
    if (version < 1 || version > BackupWriter.FORMAT_VERSION) {
      throw new IOException(
          "the backup has format version "
              + version
              + ", expected 1 to "
              + BackupWriter.FORMAT_VERSION);
    }
    long clusterId = version == 1 ? ClusterMap.NO_CLUSTER : input.readLong();
    int shardCount = input.readInt();
    int hashShardCount = version < 7 ? shardCount : input.readInt();
    ShardLayout layout;
    try {
      layout = new ShardLayout(hashShardCount, shardCount, shardCount);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
    return new BackupHeader(
        clusterId,
        layout,
        new ByteReader(new byte[] {input.readByte()}).readEnum(PlacementPolicy.values()),
        Instant.ofEpochMilli(input.readLong()));
  }
}

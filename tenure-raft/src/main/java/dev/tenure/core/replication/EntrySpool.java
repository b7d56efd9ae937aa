package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Network;
import dev.tenure.core.log.SnapshotFile;
import dev.tenure.core.log.SnapshotReader;
import dev.tenure.core.log.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Extends a leader's {@link EntryCache} backward, with temporary files, for one follower that is
 * absent or catches up. The spooled entries are committed, and end at the cache's base.
 *
 * <p>The files have the format and the names of snapshots. No record names them, so a start deletes
 * them. Any failure empties the spool, which costs the follower another snapshot.
 */
final class EntrySpool {
  private static final long BLOCK_BYTES = 256 << 10;
  private static final long FILE_BYTES = 16 << 20;

  /** A block takes about 1% of this in memory, and one disk read, however small it is. */
  private static final long SNAPSHOT_BYTES_PER_BLOCK = 16 << 10;

  private static final int MIN_BLOCK_LIMIT = 64;

  /** For all spools of a loop. */
  private static final long MAX_UNWRITTEN_BYTES = Network.MAX_MESSAGE_BYTES;

  /**
   * The entries after {@code previous} up to {@code last}, which all have the term of {@code last}.
   * They are the chunk of {@code file} from {@code fileOffset} to its end.
   *
   * @param startOffset the total size of the entries that were spooled before this block
   */
  private record Block(
      LogPosition previous,
      LogPosition last,
      long startOffset,
      SnapshotWriter writer,
      SnapshotFile file,
      long fileOffset) {}

  private final RaftGroup group;
  private final EntryCache cache;
  private final Runnable onBlockLoaded;

  /** By the index of {@link Block#previous}. */
  private final TreeMap<Long, Block> blocks = new TreeMap<>();

  private long endOffset;
  private long writtenOffset;
  private @Nullable Block loadedBlock;
  private List<Entry> loadedEntries = List.of();
  private @Nullable SnapshotReader reader;

  EntrySpool(RaftGroup group, Runnable onBlockLoaded) {
    this.group = group;
    cache = group.log.getEntries();
    this.onBlockLoaded = onBlockLoaded;
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  /** Returns whether the blocks are so many that a snapshot of {@code snapshotBytes} is cheaper. */
  boolean exceedsBlockLimit(long snapshotBytes) {
    return blocks.size() > MIN_BLOCK_LIMIT + snapshotBytes / SNAPSHOT_BYTES_PER_BLOCK;
  }

  /** Returns the index after which every entry is spooled or cached. */
  long getBaseIndex() {
    return blocks.isEmpty() ? cache.getBaseIndex() : blocks.firstKey();
  }

  /** Returns the position at {@code index}, which must be at least {@link #getBaseIndex}. */
  LogPosition getPosition(long index) {
    if (index >= cache.getBaseIndex()) {
      return cache.getPosition(index);
    }
    Block block = getBlockAfter(index);
    return index == block.previous.index()
        ? block.previous
        : new LogPosition(block.last.term(), index);
  }

  /** Like {@link EntryCache#getBytesBetween}, but rounds a spooled index down to its block. */
  long getBytesBetween(long afterIndex, long toIndex) {
    return getOffset(toIndex) - getOffset(afterIndex);
  }

  /**
   * Spools the cached entries after {@code afterIndex} up to {@code toIndex}, through which the
   * caller must then evict the cache. Empties the spool instead if it would exceed {@code
   * maxBytes}, or if the disk does not keep up.
   */
  void spoolEntries(long afterIndex, long toIndex, long maxBytes) {
    long index = Math.max(afterIndex, cache.getBaseIndex());
    if (index >= toIndex) {
      return;
    }
    if (getBytesBetween(afterIndex, toIndex) > maxBytes
        || (!blocks.isEmpty()
            && (getLastBlock().writer.isClosed()
                || group.host.sumBytes(EntrySpool::sumUnwrittenBytes) > MAX_UNWRITTEN_BYTES))) {
      releaseThrough(Long.MAX_VALUE);
      return;
    }
    while (index < toIndex) {
      index = writeBlock(index, toIndex);
    }
  }

  /** Deletes the blocks that hold no entry after {@code index}. */
  void releaseThrough(long index) {
    while (!blocks.isEmpty() && blocks.firstEntry().getValue().last.index() <= index) {
      Block block = blocks.pollFirstEntry().getValue();
      if (blocks.isEmpty() || !blocks.firstEntry().getValue().writer.equals(block.writer)) {
        block.writer.abortFile();
      }
      if (block.equals(loadedBlock)) {
        unloadBlock();
      }
    }
  }

  /**
   * Returns the rest of the block after {@code index}, which must be spooled. If that block is not
   * in memory, returns nothing, and runs {@code onBlockLoaded} once it is.
   */
  List<Entry> readEntriesAfter(long index) {
    Block block = getBlockAfter(index);
    if (!block.equals(loadedBlock)) {
      loadBlock(block);
    }
    return reader == null
        ? loadedEntries.subList((int) (index - block.previous.index()), loadedEntries.size())
        : List.of();
  }

  long getUnwrittenBytes() {
    return blocks.isEmpty() ? 0 : endOffset - Math.max(writtenOffset, getOffset(0));
  }

  private static long sumUnwrittenBytes(RaftGroup replica) {
    Leader leader = replica.getLeaderRole();
    return leader == null ? 0 : leader.sumUnwrittenSpoolBytes();
  }

  /** Returns the last index of the new block. */
  private long writeBlock(long afterIndex, long toIndex) {
    long term = cache.getTerm(afterIndex + 1);
    List<Entry> entries = new ArrayList<>();
    long index = afterIndex;
    while (index < toIndex
        && cache.getTerm(index + 1) == term
        && cache.getBytesBetween(afterIndex, index) < BLOCK_BYTES) {
      entries.add(cache.getEntry(++index));
    }
    SnapshotWriter writer =
        blocks.isEmpty() || getLastBlock().file.sizeBytes() >= FILE_BYTES
            ? new SnapshotWriter(group.host.environment(), group.host.disk(), group.id)
            : getLastBlock().writer;
    long fileOffset = writer.getFile().sizeBytes();
    long blockEndOffset = endOffset + cache.getBytesBetween(afterIndex, index);
    ByteWriter bytes = new ByteWriter().writeList(entries, Entry::writeTo);
    writer.writeChunk(
        new ByteReader(bytes.getBuffer(), 0, bytes.getSize()),
        () -> writtenOffset = blockEndOffset);
    blocks.put(
        afterIndex,
        new Block(
            cache.getPosition(afterIndex),
            cache.getPosition(index),
            endOffset,
            writer,
            writer.getFile(),
            fileOffset));
    endOffset = blockEndOffset;
    group.host.incrementCounter("replication.blocks_spooled");
    return index;
  }

  private void loadBlock(Block block) {
    unloadBlock();
    loadedBlock = block;
    reader =
        new SnapshotReader(
            group.host.disk(),
            block.file,
            block.fileOffset,
            chunk -> loadedEntries = new ByteReader(chunk).readList(Entry::readInPlace));
    reader.readInBackground(failure -> {
      reader = null;
      if (failure == null) {
        onBlockLoaded.run();
      } else {
        group.host.incrementCounter("replication.spool_read_failures");
        releaseThrough(Long.MAX_VALUE);
      }
    });
  }

  private void unloadBlock() {
    if (reader != null) {
      reader.cancelReading();
      reader = null;
    }
    loadedBlock = null;
    loadedEntries = List.of();
  }

  private long getOffset(long index) {
    return blocks.isEmpty() || index >= cache.getBaseIndex()
        ? endOffset + cache.getBytesBetween(0, index)
        : getBlockAfter(Math.max(index, blocks.firstKey())).startOffset;
  }

  private Block getBlockAfter(long index) {
    return Objects.requireNonNull(blocks.floorEntry(index)).getValue();
  }

  private Block getLastBlock() {
    return blocks.lastEntry().getValue();
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.ContextHashes;
import dev.tenure.core.access.Gate;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step of a read on the snapshots of several shards, which {@link ShardMessage.SnapshotStep}
 * carries. A <em>drain</em> is named by its shard's term and a number, like a grant.
 */
public sealed interface ReadMessage {
  /** The wire tags. */
  enum Type {
    CLOSE_GATE,
    DRAINED,
    TAKE_SNAPSHOT,
    SNAPSHOT_TAKEN,
    FETCH_SNAPSHOT,
    SNAPSHOT_FETCHED,
    SNAPSHOT_LOST,
    END_READ
  }

  /** A message from the read's coordinator. Every other is an answer to it. */
  sealed interface Request extends ReadMessage {}

  /** Asks a shard to close a gate on {@code contexts}. */
  record CloseGate(Gate.Reader reader, ContextHashes contexts) implements Request {}

  /** The shard has recorded its writes since {@code drain}. */
  record Drained(GrantId drain) implements ReadMessage {}

  /** Every shard of the read has drained, so this one may open its gate. */
  record TakeSnapshot(GrantId drain) implements Request {}

  /**
   * Answers {@link TakeSnapshot}, once a majority has confirmed the shard's term.
   *
   * @param unstableContexts those that were written since the drain, or that a writer holds
   * @param latestTimeUs the latest time that a writer of the shard has read
   * @param delayedWriterCount how many writers have waited at the gate, or are queued behind it
   */
  record SnapshotTaken(ContextHashes unstableContexts, long latestTimeUs, int delayedWriterCount)
      implements ReadMessage {}

  /** Reads the snapshot of {@code drain}, or the current units if that is null. */
  record FetchSnapshot(@Nullable GrantId drain, int sequence, List<RangeRead> reads)
      implements Request {}

  /** Answers {@link FetchSnapshot}. {@code remainingReads} did not fit into the answer. */
  @SuppressWarnings("ArrayRecordComponent")
  record SnapshotFetched(int sequence, byte[] encodedSlices, List<RangeRead> remainingReads)
      implements ReadMessage {}

  /** The shard does not have the drain or the snapshot that a request needs. */
  record SnapshotLost() implements ReadMessage {}

  /** Opens the read's gate, and closes its snapshot. */
  record EndRead() implements Request {}

  static ReadMessage readFrom(ByteReader reader) {
    return switch (reader.readEnum(Type.values())) {
      case CLOSE_GATE ->
          new CloseGate(Gate.Reader.readFrom(reader), ContextHashes.readFrom(reader));
      case DRAINED -> new Drained(GrantId.readFrom(reader));
      case TAKE_SNAPSHOT -> new TakeSnapshot(GrantId.readFrom(reader));
      case SNAPSHOT_TAKEN ->
          new SnapshotTaken(ContextHashes.readFrom(reader), reader.readLong(), reader.readVarInt());
      case FETCH_SNAPSHOT ->
          new FetchSnapshot(
              reader.readBoolean() ? GrantId.readFrom(reader) : null,
              reader.readVarInt(),
              reader.readList(RangeRead::readFrom));
      case SNAPSHOT_FETCHED ->
          new SnapshotFetched(
              reader.readVarInt(), reader.readBytes(), reader.readList(RangeRead::readFrom));
      case SNAPSHOT_LOST -> new SnapshotLost();
      case END_READ -> new EndRead();
    };
  }

  default void writeTo(ByteWriter writer) {
    switch (this) {
      case CloseGate close -> {
        close.reader().writeTo(writer.writeEnum(Type.CLOSE_GATE));
        close.contexts().writeTo(writer);
      }
      case Drained drained -> drained.drain().writeTo(writer.writeEnum(Type.DRAINED));
      case TakeSnapshot take -> take.drain().writeTo(writer.writeEnum(Type.TAKE_SNAPSHOT));
      case SnapshotTaken taken -> {
        taken.unstableContexts().writeTo(writer.writeEnum(Type.SNAPSHOT_TAKEN));
        writer.writeLong(taken.latestTimeUs()).writeVarInt(taken.delayedWriterCount());
      }
      case FetchSnapshot fetch -> {
        writer.writeEnum(Type.FETCH_SNAPSHOT).writeBoolean(fetch.drain() != null);
        if (fetch.drain() != null) {
          fetch.drain().writeTo(writer);
        }
        writer.writeVarInt(fetch.sequence()).writeList(fetch.reads(), RangeRead::writeTo);
      }
      case SnapshotFetched fetched ->
          writer
              .writeEnum(Type.SNAPSHOT_FETCHED)
              .writeVarInt(fetched.sequence())
              .writeBytes(fetched.encodedSlices())
              .writeList(fetched.remainingReads(), RangeRead::writeTo);
      case SnapshotLost _ -> writer.writeEnum(Type.SNAPSHOT_LOST);
      case EndRead _ -> writer.writeEnum(Type.END_READ);
    }
  }
}

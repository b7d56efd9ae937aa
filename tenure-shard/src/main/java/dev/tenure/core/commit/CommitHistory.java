package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;

/**
 * A shard's record of the events that it has applied and that wrote other shards too.
 *
 * <p>Each ordered pair of a coordinator and a participant has a <em>ring</em> buffer, of which both
 * store an instance. Each adds an event to its own in the log entry with the event's effects. The
 * two have the same event count whenever no attempt is in flight, unless a forced recovery has
 * discarded the end of a log. Events of other pairs do not overwrite a ring, so it does not change
 * while one of its shards awaits the recovery.
 */
public final class CommitHistory {
  /**
   * Precedes a ring id that would start with {@link UnitKeys#MAX}. No integer has this encoding.
   */
  static final byte[] ESCAPE_PREFIX = {(byte) 0x80, 0};

  private static final int MAX_SLOTS_PER_SHARD = 8_192;
  private static final int MAX_SLOTS_PER_RING = 1_024;

  /** One event in a ring. {@code sequence} counts the events of that instance, from 1. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(long sequence, AttemptId attempt, byte[] summary) {
    public static Entry decode(Unit slot) {
      ByteReader reader = new ByteReader(slot.value());
      return new Entry(
          reader.readVarLong(), AttemptId.readFrom(reader), reader.readRaw(reader.getRemaining()));
    }
  }

  private final ShardLog log;
  private final int shard;
  private final int hashShardCount;
  private final ByteWriter writer = new ByteWriter();

  // By the other shard, the last sequence number of its ring, once the rings have been read.
  private final long[] sequencesByParticipant;
  private final long[] sequencesByCoordinator;
  private boolean hasReadRings;

  CommitHistory(ShardLog log, int shard, ShardLayout layout) {
    this.log = log;
    this.shard = shard;
    hashShardCount = layout.hashShardCount();
    sequencesByParticipant = new long[layout.getCapacity()];
    sequencesByCoordinator = new long[layout.getCapacity()];
  }

  /** Returns the occupied slots of the ring of {@code coordinator} and {@code participant}. */
  public static List<Unit> readRing(UnitStore store, int coordinator, int participant) {
    byte[] prefix = writeRingId(new ByteWriter(), coordinator, participant).toByteArray();
    return store.scanUnits(
        SystemContexts.COMMIT_HISTORY,
        prefix,
        UnitKeys.getPrefixEnd(prefix),
        false,
        MAX_SLOTS_PER_RING);
  }

  /** Returns how many events were ever added to {@code ring}. */
  public static long countEvents(List<Unit> ring) {
    return ring.stream().mapToLong(slot -> Entry.decode(slot).sequence()).max().orElse(0);
  }

  /** Adds {@code attempt} to the ring of its coordinator and {@code participant}. */
  void recordCommit(AttemptId attempt, int participant, byte[] summary) {
    int coordinator = attempt.shard();
    long[] sequences = coordinator == shard ? sequencesByParticipant : sequencesByCoordinator;
    int otherShard = coordinator == shard ? participant : coordinator;
    if (!hasReadRings) {
      readSequences();
    }
    long sequence = ++sequences[otherShard];
    int slotCount = countSlots(otherShard);
    writer.clear();
    int keyLength =
        writeRingId(writer, coordinator, participant).writeVarLong(sequence % slotCount).getSize();
    byte[] data = attempt.writeTo(writer.writeVarLong(sequence)).writeRaw(summary).getBuffer();
    log.writeUnit(
        SystemContexts.COMMIT_HISTORY,
        data,
        0,
        keyLength,
        data,
        keyLength,
        writer.getSize() - keyLength);
  }

  /** Reads all rings at once, because the first read after a write sorts the whole history. */
  private void readSequences() {
    hasReadRings = true;
    for (Unit slot : log.getStore().getAllUnits(SystemContexts.COMMIT_HISTORY)) {
      ByteReader key = new ByteReader(slot.key());
      if (UnitKeys.hasPrefix(slot.key(), ESCAPE_PREFIX)) {
        key.readRaw(ESCAPE_PREFIX.length);
      }
      int coordinator = key.readVarInt();
      int participant = key.readVarInt();
      long[] sequences = coordinator == shard ? sequencesByParticipant : sequencesByCoordinator;
      int otherShard = coordinator == shard ? participant : coordinator;
      sequences[otherShard] =
          Math.max(sequences[otherShard], new ByteReader(slot.value()).readVarLong());
    }
  }

  /** Slots are stored keys, so a ring keeps the size of the least cluster with both its shards. */
  private int countSlots(int otherShard) {
    int shardCount = Math.max(hashShardCount, Math.max(shard, otherShard) + 1);
    return Math.clamp(MAX_SLOTS_PER_SHARD / (2 * shardCount), 1, MAX_SLOTS_PER_RING);
  }

  private static ByteWriter writeRingId(ByteWriter writer, int coordinator, int participant) {
    if (coordinator > 0x7F && (coordinator & 0x7F) == 0x7F) {
      writer.writeRaw(ESCAPE_PREFIX);
    }
    return writer.writeVarInt(coordinator).writeVarInt(participant);
  }
}

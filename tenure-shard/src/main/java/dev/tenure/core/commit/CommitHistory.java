package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's record of the events that it has applied and that wrote other shards too.
 *
 * <p>Each ordered pair of a coordinator and a participant has a <em>ring</em> buffer, of which both
 * store an instance. Each adds an event to its own in the log entry with the event's effects. The
 * two have the same event count whenever no attempt is in flight, unless a forced recovery has
 * discarded the end of a log. Events of other pairs do not overwrite a ring, so it does not change
 * while one of its shards awaits the recovery.
 *
 * <p>An instance keeps as many of the latest events as its node has memory for, and at least one.
 */
public final class CommitHistory {
  /**
   * Precedes a ring id that would start with {@link UnitKeys#MAX}. No integer has this encoding.
   */
  static final byte[] ESCAPE_PREFIX = {(byte) 0x80, 0};

  /** The histories of a node's replicas may use this fraction of its storage limit. */
  private static final int STORAGE_DIVISOR = 16;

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

  /** This shard's instance of a ring. */
  private final class Ring {
    final int coordinator;
    final int participant;

    /** The size of each slot, which is 0 if it is empty. */
    final int[] slotBytes;

    long byteCount;
    long lastSequence;

    /** No slot has an earlier event. */
    long firstSequence;

    Ring(int coordinator, int participant) {
      this.coordinator = coordinator;
      this.participant = participant;
      this.slotBytes = new int[countSlots(coordinator == shard ? participant : coordinator)];
    }

    /**
     * Leaves the key of the slot of {@code sequence} in {@link #writer}, and returns its length.
     */
    int writeKey(long sequence) {
      writer.clear();
      return writeRingId(writer, coordinator, participant)
          .writeVarLong(sequence % slotBytes.length)
          .getSize();
    }

    void setSlotBytes(long sequence, int newBytes) {
      int slot = (int) (sequence % slotBytes.length);
      byteCount += newBytes - slotBytes[slot];
      slotBytes[slot] = newBytes;
    }

    /** Deletes the oldest events beyond {@code maxBytes}. The last remains, for its sequence. */
    void trimEvents(long maxBytes) {
      firstSequence = Math.max(firstSequence, lastSequence - slotBytes.length + 1);
      for (; byteCount > maxBytes && firstSequence < lastSequence; firstSequence++) {
        if (slotBytes[(int) (firstSequence % slotBytes.length)] > 0) {
          int keyLength = writeKey(firstSequence);
          log.writeUnit(
              SystemContexts.COMMIT_HISTORY, writer.getBuffer(), 0, keyLength, null, 0, 0);
          setSlotBytes(firstSequence, 0);
        }
      }
    }
  }

  private final ShardLog log;
  private final int shard;
  private final int hashShardCount;
  private final ByteWriter writer = new ByteWriter();

  // By the other shard, once the rings have been read.
  private final @Nullable Ring[] ringsByParticipant;
  private final @Nullable Ring[] ringsByCoordinator;
  private boolean hasReadRings;

  /** Includes each added shard with which this one has a ring. */
  private int shardCount;

  CommitHistory(ShardLog log, int shard, ShardLayout layout) {
    this.log = log;
    this.shard = shard;
    hashShardCount = layout.hashShardCount();
    shardCount = layout.shardCount();
    ringsByParticipant = new Ring[layout.getCapacity()];
    ringsByCoordinator = new Ring[layout.getCapacity()];
  }

  /** Trims the rings of a new leader, whose node may have less memory for them than the last. */
  public static void trimHistory(LeaderTerm leader) {
    CommitHistory history = leader.history;
    if (leader.getStore().getByteCount(SystemContexts.COMMIT_HISTORY) > 2 * history.getMaxBytes()) {
      history.readRingsOnce();
      Stream.of(history.ringsByParticipant, history.ringsByCoordinator)
          .flatMap(Arrays::stream)
          .filter(Objects::nonNull)
          .forEach(ring -> ring.trimEvents(history.getMaxRingBytes()));
    }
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

  /** Returns how many bytes of keys a summary may have, so that a ring holds several events. */
  int getMaxSummaryKeyBytes() {
    return (int) Math.min(getMaxRingBytes() / 4, WriteSummary.MAX_KEY_BYTES);
  }

  /** Adds {@code attempt} to the ring of its coordinator and {@code participant}. */
  void recordCommit(AttemptId attempt, int participant, byte[] summary) {
    readRingsOnce();
    Ring ring = getOrCreateRing(attempt.shard(), participant);
    long sequence = ++ring.lastSequence;
    int keyLength = ring.writeKey(sequence);
    byte[] data = attempt.writeTo(writer.writeVarLong(sequence)).writeRaw(summary).getBuffer();
    log.writeUnit(
        SystemContexts.COMMIT_HISTORY,
        data,
        0,
        keyLength,
        data,
        keyLength,
        writer.getSize() - keyLength);
    ring.setSlotBytes(sequence, writer.getSize());
    ring.trimEvents(getMaxRingBytes());
  }

  private long getMaxBytes() {
    return log.getStore().getMeter().getLimitBytesPerReplica() / STORAGE_DIVISOR;
  }

  private long getMaxRingBytes() {
    return getMaxBytes() / (2L * shardCount);
  }

  private Ring getOrCreateRing(int coordinator, int participant) {
    @Nullable Ring[] rings = coordinator == shard ? ringsByParticipant : ringsByCoordinator;
    int otherShard = coordinator == shard ? participant : coordinator;
    Ring ring = rings[otherShard];
    if (ring == null) {
      ring = new Ring(coordinator, participant);
      rings[otherShard] = ring;
      shardCount = Math.max(shardCount, otherShard + 1);
    }
    return ring;
  }

  /** Reads all rings at once, because the first read after a write sorts the whole history. */
  private void readRingsOnce() {
    if (hasReadRings) {
      return;
    }
    hasReadRings = true;
    for (Unit slot : log.getStore().getAllUnits(SystemContexts.COMMIT_HISTORY)) {
      ByteReader key = new ByteReader(slot.key());
      if (UnitKeys.hasPrefix(slot.key(), ESCAPE_PREFIX)) {
        key.readRaw(ESCAPE_PREFIX.length);
      }
      Ring ring = getOrCreateRing(key.readVarInt(), key.readVarInt());
      long sequence = new ByteReader(slot.value()).readVarLong();
      ring.lastSequence = Math.max(ring.lastSequence, sequence);
      ring.setSlotBytes(sequence, slot.key().length + slot.value().length);
    }
  }

  /** Slots are stored keys, so a ring keeps the size of the least cluster with both its shards. */
  private int countSlots(int otherShard) {
    int leastShardCount = Math.max(hashShardCount, Math.max(shard, otherShard) + 1);
    return Math.clamp(MAX_SLOTS_PER_SHARD / (2 * leastShardCount), 1, MAX_SLOTS_PER_RING);
  }

  private static ByteWriter writeRingId(ByteWriter writer, int coordinator, int participant) {
    if (coordinator > 0x7F && (coordinator & 0x7F) == 0x7F) {
      writer.writeRaw(ESCAPE_PREFIX);
    }
    return writer.writeVarInt(coordinator).writeVarInt(participant);
  }
}

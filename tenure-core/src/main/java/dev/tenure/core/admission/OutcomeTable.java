package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's stored outcomes, which make each request take effect at most once.
 *
 * <p>The table has a unit per outcome, keyed by session and sequence number; a unit per session,
 * with the <em>floor</em> below which the client has acknowledged every outcome; and the current
 * <em>epoch</em>, which a leader advances by its monotonic clock. Units older than the watermark
 * are deleted. A request below its session's floor or the watermark is expired: it is neither
 * admitted nor called refused, since its outcome may have been deleted.
 */
final class OutcomeTable {
  /**
   * A request's epoch may be two old when it is sent, so this keeps its outcome for five epochs.
   */
  private static final int RETAINED_EPOCHS = 7;

  private static final byte[] EPOCH_KEY = {0};
  private static final byte[] SESSIONS = {1};
  private static final int SESSION_KEY_LENGTH = 1 + 2 * Long.BYTES;

  /** Compacting after one outcome in so many keeps its cost per event small. */
  private static final int COMPACTION_INTERVAL = 16;

  private static final int MAX_COMPACTION_UNITS = 256;
  private static final int SWEEP_UNITS = 512;
  private static final long SWEEP_PAUSE_NS = 2_000_000;

  private final LeaderTerm leader;

  /** Always committed, so that no client learns an epoch that a later leader lacks. */
  private long epoch;

  private Scheduler.@Nullable Cancellable epochTimer;

  OutcomeTable(LeaderTerm leader) {
    this.leader = leader;
    this.epoch = 1 + CounterCodec.decode(readUnit(EPOCH_KEY));
    scheduleEpoch();
  }

  static byte[] createKey(RequestId id) {
    return createKey(id, id.sequence());
  }

  /** Cancels the timer, which would keep the whole ended term reachable for an epoch. */
  void close() {
    if (epochTimer != null) {
      epochTimer.cancel();
    }
  }

  long getEpoch() {
    return epoch;
  }

  boolean isExpired(RequestId id, byte[] key) {
    return id.epoch() < getWatermark()
        || id.sequence() < readFloor(Arrays.copyOf(key, SESSION_KEY_LENGTH));
  }

  @Nullable EventOutcome findOutcome(byte[] key) {
    byte[] value = readUnit(key);
    return value == null ? null : EventOutcome.readFrom(skipEpoch(value));
  }

  void storeOutcome(byte[] key, byte[] outcome) {
    writeUnit(
        key,
        new ByteWriter(outcome.length + 10).writeVarLong(epoch).writeRaw(outcome).toByteArray());
  }

  /** From time to time, deletes the outcomes that {@code request} acknowledges. */
  void compactSession(Request request) {
    if (leader.getEnvironment().random().nextInt(COMPACTION_INTERVAL) != 0) {
      return;
    }
    long floor = Math.min(request.acknowledgedBelow(), request.id().sequence());
    byte[] end = createKey(request.id(), floor);
    List<Unit> acknowledged =
        leader
            .getStore()
            .scanUnits(
                SystemContexts.OUTCOMES,
                createKey(request.id(), 0),
                end,
                false,
                MAX_COMPACTION_UNITS);
    if (floor > 0 && !acknowledged.isEmpty()) {
      byte[] sessionKey = Arrays.copyOf(end, SESSION_KEY_LENGTH);
      writeUnit(
          sessionKey,
          new ByteWriter()
              .writeVarLong(epoch)
              .writeVarLong(Math.max(floor, readFloor(sessionKey)))
              .toByteArray());
      acknowledged.forEach(unit -> writeUnit(unit.key(), null));
    }
  }

  private static byte[] createKey(RequestId id, long sequence) {
    return new ByteWriter(SESSION_KEY_LENGTH + Long.BYTES)
        .writeRaw(SESSIONS)
        .writeLong(id.session().getMostSignificantBits())
        .writeLong(id.session().getLeastSignificantBits())
        .writeLong(sequence)
        .getBuffer();
  }

  private static ByteReader skipEpoch(byte[] value) {
    ByteReader reader = new ByteReader(value);
    reader.readVarLong();
    return reader;
  }

  private long getWatermark() {
    return epoch - RETAINED_EPOCHS;
  }

  private long readFloor(byte[] sessionKey) {
    byte[] value = readUnit(sessionKey);
    return value == null ? 0 : skipEpoch(value).readVarLong();
  }

  private void scheduleEpoch() {
    epochTimer =
        leader.scheduleTask(
            leader.getOptions().outcomeEpochNs(),
            () -> {
              writeUnit(EPOCH_KEY, CounterCodec.encode(epoch));
              leader
                  .getLog()
                  .runAfterCommit(() -> {
                    epoch++;
                    scheduleEpoch();
                    sweepExpired(SESSIONS);
                  });
            });
  }

  private void sweepExpired(byte[] from) {
    List<Unit> units =
        leader
            .getStore()
            .scanUnits(SystemContexts.OUTCOMES, from, UnitKeys.MAX, false, SWEEP_UNITS);
    for (Unit unit : units) {
      if (new ByteReader(unit.value()).readVarLong() < getWatermark()) {
        leader.incrementCounter("outcome.expired_units");
        writeUnit(unit.key(), null);
      }
    }
    if (units.size() == SWEEP_UNITS) {
      byte[] next = UnitKeys.getSuccessor(units.getLast().key());
      leader.scheduleTask(SWEEP_PAUSE_NS, () -> sweepExpired(next));
    }
  }

  private byte @Nullable [] readUnit(byte[] key) {
    return leader.getStore().getValue(SystemContexts.OUTCOMES, key);
  }

  private void writeUnit(byte[] key, byte @Nullable [] value) {
    leader.getLog().writeUnit(SystemContexts.OUTCOMES, key, value);
  }
}

package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.store.RowCursor;
import dev.tenure.core.store.UnitStore;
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
 *
 * <p>All calls with one idempotency key share an outcome, which may be older than a call's id. So a
 * repeated call renews the outcome, and the absence of an outcome proves less for a keyed id. A
 * renewal writes the unit of the key's session, so the outcome keeps the epoch in which its request
 * was admitted.
 */
final class OutcomeTable {
  /**
   * A request's epoch may be two old when it is sent, so this keeps its outcome for five epochs.
   */
  private static final int RETAINED_EPOCHS = 7;

  /** A call that waits in its client gets the epoch of up to this long after its submission. */
  private static final long MAX_DATING_DELAY_NS = 10_000_000_000L;

  /** The number of ended epochs. Format 4 appends the {@link EpochHistory}. */
  private static final byte[] EPOCH_KEY = {0};

  /** How much of the current epoch earlier leaders have measured, in ns. */
  private static final byte[] ELAPSED_KEY = {0, 1};

  private static final long MIN_CHECKPOINT_INTERVAL_NS = 500_000_000;
  private static final int MAX_SCAN_BYTES = 1 << 20;

  /** Compacting after one outcome in so many keeps its cost per event small. */
  private static final int COMPACTION_INTERVAL = 16;

  private static final int MAX_COMPACTION_UNITS = 256;
  private static final int SWEEP_UNITS = 512;
  private static final long SWEEP_PAUSE_NS = 2_000_000;

  private final LeaderTerm leader;
  private final RowCursor row;
  private final EpochHistory history;

  private final ByteWriter scratch = new ByteWriter();

  /** Always committed, so that no client learns an epoch that a later leader lacks. */
  private long epoch;

  private final long termStartNs;
  private long epochStartNs;
  private Scheduler.@Nullable Cancellable epochTimer;

  OutcomeTable(LeaderTerm leader) {
    this.leader = leader;
    this.row = leader.getStore().openCursor(SystemContexts.OUTCOMES);
    this.epoch = readEpoch(leader.getStore());
    this.history =
        new EpochHistory(
            leader.getEnvironment().scheduler(), leader.getTerm(), epoch, openStoredHistory());
    this.termStartNs = leader.getNowNs();
    this.epochStartNs = termStartNs - CounterCodec.decode(readUnit(ELAPSED_KEY));
    scheduleClockTick();
    if (getWatermark() > 1) {
      // The previous leader may not have finished its sweep.
      leader.scheduleTask(SWEEP_PAUSE_NS, () -> sweepExpired(RefusedKeyFilter.KEY_PREFIX));
    }
  }

  static long readEpoch(UnitStore store) {
    return 1 + CounterCodec.decode(store.getValue(SystemContexts.OUTCOMES, EPOCH_KEY));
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

  /** Replaces a {@link SubmissionTime} in the id of {@code request} with an epoch. */
  Request resolveSubmissionTime(Request request) {
    SubmissionTime time = SubmissionTime.findInId(request.id());
    return time == null ? request : request.withEpoch(history.computeMinEpoch(time));
  }

  boolean isExpired(RequestId id, byte[] key) {
    return id.epoch() < getWatermark() || id.sequence() < readFloor(key);
  }

  /**
   * Returns whether an outcome that the keyed call {@code id} was promised may have been deleted
   * since, although the call itself has not expired.
   */
  boolean mayHaveDeletedKey(RequestId id) {
    return mayHaveDeletedKeyBy(id, epoch);
  }

  /**
   * Returns whether the outcome at {@code key} may have replaced a deleted one that the call {@code
   * id} was promised.
   */
  boolean mayHaveReplacedOutcome(RequestId id, byte[] key) {
    return mayHaveDeletedKeyBy(id, readUnitEpoch(key, key.length));
  }

  private static boolean mayHaveDeletedKeyBy(RequestId id, long laterEpoch) {
    return id.isKeyed()
        && laterEpoch - RETAINED_EPOCHS > Math.max(1, id.epoch() - RequestId.PROMISED_EPOCHS);
  }

  /**
   * Keeps the stored {@code outcome} at {@code key} for as long as {@code request} was promised it.
   */
  void renewOutcome(Request request, byte[] key, EventOutcome outcome) {
    RequestId id = request.id();
    long callEpoch =
        request.kind() == Request.Kind.LOOK_UP
            ? Math.min(id.epoch(), epoch)
            : computeRenewalEpoch();
    if (id.isKeyed()
        && id.matchesFingerprint(outcome.fingerprint())
        && Math.max(readUnitEpoch(key, key.length), readRenewalEpoch(key)) < callEpoch) {
      writeSession(OutcomeKeys.getSessionKey(key), callEpoch, /* floor= */ 0);
    }
  }

  @Nullable EventOutcome findOutcome(byte[] key) {
    return row.findUnit(key, 0, key.length) ? EventOutcome.readFrom(skipEpoch()) : null;
  }

  /** The key has had no outcome since {@code admissionEpoch}. */
  void storeOutcome(
      byte[] keyData, int keyOffset, int keyLength, byte[] outcome, long admissionEpoch) {
    boolean isKeyed = OutcomeKeys.isKeyed(keyData, keyOffset);
    if (isKeyed && computeRenewalEpoch() > admissionEpoch) {
      writeSession(
          Arrays.copyOfRange(keyData, keyOffset, keyOffset + OutcomeKeys.SESSION_KEY_LENGTH),
          computeRenewalEpoch(),
          /* floor= */ 0);
    }
    byte[] value =
        scratch.writeVarLong(isKeyed ? admissionEpoch : epoch).writeRaw(outcome).getBuffer();
    leader
        .getLog()
        .writeUnit(
            SystemContexts.OUTCOMES, keyData, keyOffset, keyLength, value, 0, scratch.getSize());
    scratch.clear();
  }

  /** Compacts the session of {@code request}, which was logged: always if its outcome is large. */
  void sampleCompaction(Request request, boolean isOutcomeLarge) {
    if (leader.getEnvironment().random().nextInt(COMPACTION_INTERVAL) == 0 || isOutcomeLarge) {
      compactSession(request);
    }
  }

  /** Deletes the outcomes that {@code request} acknowledges. */
  void compactSession(Request request) {
    long floor = Math.min(request.acknowledgedBelow(), request.id().sequence());
    byte[] end = OutcomeKeys.createKey(request.id(), floor);
    List<Unit> acknowledged =
        scanUnits(OutcomeKeys.createKey(request.id(), 0), end, MAX_COMPACTION_UNITS);
    if (floor > 0 && !acknowledged.isEmpty()) {
      byte[] sessionKey = OutcomeKeys.getSessionKey(end);
      writeSession(sessionKey, epoch, Math.max(floor, readFloor(sessionKey)));
      int byteCount = 0;
      for (Unit unit : acknowledged) {
        writeUnit(unit.key(), null);
        byteCount += unit.value().length;
      }
      if (byteCount >= MAX_SCAN_BYTES) {
        leader.scheduleTask(SWEEP_PAUSE_NS, () -> compactSession(request));
      }
    }
  }

  /** Returns the epoch from which the outcome of a keyed call that arrives now is retained. */
  private long computeRenewalEpoch() {
    return getRemainingEpochNs() < MAX_DATING_DELAY_NS ? epoch + 1 : epoch;
  }

  private long getRemainingEpochNs() {
    return epochStartNs + leader.getOptions().outcomeEpochNs() - leader.getNowNs();
  }

  private void writeSession(byte[] sessionKey, long sessionEpoch, long floor) {
    writeUnit(
        sessionKey, new ByteWriter().writeVarLong(sessionEpoch).writeVarLong(floor).toByteArray());
  }

  /** Returns the epoch of the unit at the first {@code keyLength} bytes of {@code key}, or 0. */
  private long readUnitEpoch(byte[] key, int keyLength) {
    return row.findUnit(key, 0, keyLength)
        ? ByteReader.decodeVarLong(row.getData(), row.getValueOffset())
        : 0;
  }

  /** Returns 0 unless the unit at {@code key} is a keyed outcome that has been renewed. */
  private long readRenewalEpoch(byte[] key) {
    return key.length > OutcomeKeys.SESSION_KEY_LENGTH && OutcomeKeys.isKeyed(key, 0)
        ? readUnitEpoch(key, OutcomeKeys.SESSION_KEY_LENGTH)
        : 0;
  }

  /** Returns a reader of what follows the epoch in the value that {@link #row} has selected. */
  private ByteReader skipEpoch() {
    ByteReader reader = new ByteReader(row.getData(), row.getValueOffset(), row.getValueLength());
    reader.readVarLong();
    return reader;
  }

  private long getWatermark() {
    return epoch - RETAINED_EPOCHS;
  }

  /** Returns the floor of the session with whose key {@code key} starts. */
  private long readFloor(byte[] key) {
    if (!row.findUnit(key, 0, OutcomeKeys.SESSION_KEY_LENGTH)) {
      return 0;
    }
    int epochLength =
        ByteWriter.measureVarLong(ByteReader.decodeVarLong(row.getData(), row.getValueOffset()));
    return ByteReader.decodeVarLong(row.getData(), row.getValueOffset() + epochLength);
  }

  /**
   * Ticks double with the age of the term, so a change of leader loses at most half of that age.
   */
  private void scheduleClockTick() {
    long nowNs = leader.getNowNs();
    long remainingNs = getRemainingEpochNs();
    long intervalNs = Math.max(MIN_CHECKPOINT_INTERVAL_NS, nowNs - termStartNs);
    epochTimer =
        remainingNs <= intervalNs
            ? leader.scheduleTask(Math.max(0, remainingNs), this::advanceEpoch)
            : leader.scheduleTask(intervalNs, this::storeElapsedTime);
  }

  private void storeElapsedTime() {
    if (scanUnits(RefusedKeyFilter.KEY_PREFIX, UnitKeys.MAX, 1).isEmpty()) {
      scheduleClockTick();
    } else {
      writeUnit(ELAPSED_KEY, CounterCodec.encode(leader.getNowNs() - epochStartNs));
      leader.getLog().runAfterCommit(this::scheduleClockTick);
    }
  }

  private void advanceEpoch() {
    history.recordEpochStart(epoch + 1);
    ByteWriter value = new ByteWriter().writeRaw(CounterCodec.encode(epoch));
    history.writeTo(value);
    writeUnit(EPOCH_KEY, value.toByteArray());
    writeUnit(ELAPSED_KEY, null);
    leader
        .getLog()
        .runAfterCommit(() -> {
          epoch++;
          epochStartNs = leader.getNowNs();
          scheduleClockTick();
          sweepExpired(RefusedKeyFilter.KEY_PREFIX);
        });
  }

  private ByteReader openStoredHistory() {
    byte[] value = readUnit(EPOCH_KEY);
    if (value == null) {
      return new ByteReader(new byte[0]);
    }
    int counterLength = CounterCodec.encode(CounterCodec.decode(value)).length;
    return new ByteReader(value, counterLength, value.length - counterLength);
  }

  private List<Unit> scanUnits(byte[] from, byte[] to, int limit) {
    return leader
        .getStore()
        .scanUnitsUpToBytes(SystemContexts.OUTCOMES, from, to, false, limit, MAX_SCAN_BYTES);
  }

  private void sweepExpired(byte[] from) {
    List<Unit> units = scanUnits(from, UnitKeys.MAX, SWEEP_UNITS);
    for (Unit unit : units) {
      if (new ByteReader(unit.value()).readVarLong() < getWatermark()
          && readRenewalEpoch(unit.key()) < getWatermark()) {
        leader.incrementCounter("outcome.expired_units");
        writeUnit(unit.key(), null);
      }
    }
    if (!units.isEmpty()) {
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

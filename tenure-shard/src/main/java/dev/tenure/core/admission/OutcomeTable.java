package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.request.SubmissionTime;
import dev.tenure.core.schema.KeyFingerprints;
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
 *
 * <p>A key has a sequence of <em>tries</em>, each with its own outcome unit. A try is admitted only
 * if every earlier one is stored as refused, so at most the last one commits. The tries expire
 * together, from the last to the first. From cluster version 9, a forbidden call does not bind the
 * key to its fingerprint.
 *
 * <p>From that version, a lasting overload refuses first tries by a bit in a {@link
 * RefusedKeyFilter}. Such a try never runs: when the shard has time for a copy of it, its refusal
 * is stored after all, and the copy is sent on to the second try.
 */
final class OutcomeTable {
  /**
   * A request's epoch may be two old when it is sent, so this keeps its outcome for five epochs.
   */
  private static final int RETAINED_EPOCHS = 7;

  /** Bounds the outcomes of one key. The refusal of its last try is repeated. */
  private static final int MAX_TRY_COUNT = 1000;

  /** For one epoch. Only a stored refusal binds a key to its call, and explains itself later. */
  private static final int MAX_STORED_OVERLOAD_REFUSALS = 1024;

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
  private final RefusedKeyFilter overloadedKeys;

  private final ByteWriter scratch = new ByteWriter();

  /** Always committed, so that no client learns an epoch that a later leader lacks. */
  private long epoch;

  private final long termStartNs;
  private long epochStartNs;
  private int overloadRefusalCount;
  private Scheduler.@Nullable Cancellable epochTimer;

  OutcomeTable(LeaderTerm leader) {
    this.leader = leader;
    this.row = leader.getStore().openCursor(SystemContexts.OUTCOMES);
    this.epoch = readEpoch(leader.getStore());
    this.overloadedKeys = RefusedKeyFilter.createForOverload(leader);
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

  /**
   * Returns the key of the outcome that answers {@code request}: with an idempotency key, that of
   * the first try which is not stored as a refusal of the same call, or of a forbidden one.
   */
  byte[] selectOutcomeKey(Request request, int activeVersion) {
    byte[] key = OutcomeKeys.createKey(request.id());
    return request.id().isKeyed() && request.kind() != Request.Kind.PROBE
        ? skipRefusedTries(
            key, request.id().fingerprint(), activeVersion >= ClusterVersion.VERSION_9)
        : key;
  }

  private byte[] skipRefusedTries(byte[] firstKey, KeyFingerprints call, boolean skipsForbidden) {
    byte[] key = firstKey;
    for (int index = 1; index < MAX_TRY_COUNT; index++) {
      EventOutcome stored = findOutcome(key);
      if (stored == null || stored.status() != Reply.Status.REFUSED) {
        break;
      }
      // A leader that has learned of version 9 sooner may have opened the next try.
      if (!call.matchesCall(stored.fingerprint())
          && !(stored.isForbidden()
              && (skipsForbidden
                  || findOutcome(OutcomeKeys.createTryKey(firstKey, index)) != null))) {
        break;
      }
      key = OutcomeKeys.createTryKey(firstKey, index);
    }
    return key;
  }

  /** Returns the outcome of the try before that at {@code key}, or null for a first try. */
  @Nullable EventOutcome findPreviousRefusal(byte[] key) {
    int index = OutcomeKeys.readTryIndex(key, 0);
    return index == 0 ? null : findOutcome(OutcomeKeys.createTryKey(key, index - 1));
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

  /** Like {@link #mayHaveDeletedKey}, for the try at {@code key}, which has no outcome. */
  boolean mayHaveLostOutcome(RequestId id, byte[] key) {
    return mayHaveDeletedKey(id)
        && (OutcomeKeys.readTryIndex(key, 0) == 0 || mayHaveReplacedOutcome(id, key));
  }

  /**
   * Returns whether the outcome at {@code key} would tell a look-up of {@code id} that its call
   * took no effect, although the call may have repeated a commit that was deleted before the key
   * was used again.
   */
  boolean mayHideEarlierCommit(RequestId id, byte[] key) {
    EventOutcome stored = mayHaveReplacedOutcome(id, key) ? findOutcome(key) : null;
    return stored != null
        && (stored.status() != Reply.Status.COMMITTED
            || !id.matchesFingerprint(stored.fingerprint()));
  }

  /**
   * Returns whether the first try of {@code key} may have replaced a deleted outcome that the call
   * {@code id} was promised.
   */
  private boolean mayHaveReplacedOutcome(RequestId id, byte[] key) {
    return mayHaveDeletedKeyBy(id, readUnitEpoch(OutcomeKeys.createTryKey(key, 0), key.length));
  }

  private static boolean mayHaveDeletedKeyBy(RequestId id, long laterEpoch) {
    return id.isKeyed()
        && laterEpoch - RETAINED_EPOCHS > Math.max(1, id.epoch() - RequestId.PROMISED_EPOCHS);
  }

  /**
   * Returns the outcome at {@code key}, if any, and keeps it and the earlier tries for as long as
   * {@code request} was promised. A caller that gets no answer may repeat its key through any
   * client.
   */
  @Nullable EventOutcome renewOutcome(Request request, byte[] key) {
    RequestId id = request.id();
    EventOutcome stored = findOutcome(key);
    if (!id.isKeyed()) {
      return stored;
    }
    boolean hasOutcomeOfCall =
        stored == null
            ? OutcomeKeys.readTryIndex(key, 0) > 0
            : id.matchesFingerprint(stored.fingerprint());
    long callEpoch =
        request.kind() == Request.Kind.LOOK_UP
            ? Math.min(id.epoch(), epoch)
            : computeRenewalEpoch();
    if (hasOutcomeOfCall && readRetentionEpoch(key) < callEpoch) {
      writeSession(OutcomeKeys.getSessionKey(key), callEpoch, /* floor= */ 0);
    }
    return stored;
  }

  @Nullable EventOutcome findOutcome(byte[] key) {
    return row.findUnit(key, 0, key.length) ? EventOutcome.readFrom(skipEpoch()) : null;
  }

  /** The key has had no outcome since {@code admissionEpoch}. */
  void storeOutcome(
      byte[] keyData, int keyOffset, int keyLength, byte[] outcome, long admissionEpoch) {
    boolean isKeyed = OutcomeKeys.isKeyed(keyData, keyOffset);
    if (isKeyed
        && (computeRenewalEpoch() > admissionEpoch
            || OutcomeKeys.readTryIndex(keyData, keyOffset) > 0)) {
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

  /**
   * Refuses the first try of the key of {@code id} without storing an outcome, unless this epoch
   * has had so few refusals for overload that their outcomes take little room.
   */
  boolean tryFilterFirstTry(RequestId id) {
    if (overloadRefusalCount < MAX_STORED_OVERLOAD_REFUSALS) {
      overloadRefusalCount++;
      return false;
    }
    overloadedKeys.addKey(id, computeRenewalEpoch());
    return true;
  }

  /** Returns whether the try at {@code key} must not run, although it has no outcome. */
  boolean isTryFiltered(RequestId id, byte[] key) {
    return id.isKeyed()
        && OutcomeKeys.readTryIndex(key, 0) == 0
        && overloadedKeys.mayContainKey(id);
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

  /** Returns the epoch from which all tries of the idempotency key of {@code key} are retained. */
  private long readRetentionEpoch(byte[] key) {
    return Math.max(
        readUnitEpoch(OutcomeKeys.createTryKey(key, 0), key.length),
        readUnitEpoch(key, OutcomeKeys.SESSION_KEY_LENGTH));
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
          overloadRefusalCount = 0;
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
      byte[] key = unit.key();
      if (new ByteReader(unit.value()).readVarLong() >= getWatermark()) {
        continue;
      }
      if (key.length <= OutcomeKeys.SESSION_KEY_LENGTH || !OutcomeKeys.isKeyed(key, 0)) {
        deleteExpiredUnit(key);
      } else if (OutcomeKeys.readTryIndex(key, 0) == 0
          && readRetentionEpoch(key) < getWatermark()) {
        expireTries(key);
      }
    }
    if (!units.isEmpty()) {
      byte[] next = UnitKeys.getSuccessor(units.getLast().key());
      leader.scheduleTask(SWEEP_PAUSE_NS, () -> sweepExpired(next));
    }
  }

  private void expireTries(byte[] firstKey) {
    byte[] lastKey =
        skipRefusedTries(firstKey, RequestId.NO_FINGERPRINT, /* skipsForbidden= */ true);
    int lastIndex = OutcomeKeys.readTryIndex(lastKey, 0);
    if (lastIndex > 0 && leader.getAccessTable().isHeld(SystemContexts.OUTCOMES, lastKey)) {
      // A prepared try may commit, and only the refusals before it lead a later call to it.
      writeSession(OutcomeKeys.getSessionKey(firstKey), epoch, /* floor= */ 0);
      return;
    }
    for (int index = lastIndex; index >= 0; index--) {
      byte[] key = OutcomeKeys.createTryKey(firstKey, index);
      if (row.findUnit(key, 0, key.length)) {
        deleteExpiredUnit(key);
      }
    }
  }

  private void deleteExpiredUnit(byte[] key) {
    leader.incrementCounter("outcome.expired_units");
    writeUnit(key, null);
  }

  private byte @Nullable [] readUnit(byte[] key) {
    return leader.getStore().getValue(SystemContexts.OUTCOMES, key);
  }

  private void writeUnit(byte[] key, byte @Nullable [] value) {
    leader.getLog().writeUnit(SystemContexts.OUTCOMES, key, value);
  }
}

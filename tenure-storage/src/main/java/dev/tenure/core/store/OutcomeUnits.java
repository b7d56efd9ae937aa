package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.request.OutcomeKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The units of {@link SystemContexts#OUTCOMES}. Event loop only.
 *
 * <p>A busy client acknowledges its outcomes within milliseconds. So when a session's own unit is
 * written, which records an acknowledgment, the session becomes <em>resident</em>: all its units
 * move from the table to a {@link SessionUnits}. They move back when it outgrows the bounds, and
 * before a scan or a snapshot that spans sessions.
 */
final class OutcomeUnits {
  static final int ROW_HASH = RowTable.computeHash(SystemContexts.OUTCOMES);

  private static final int SLOT_COUNT = 256;

  /** Bounds the duration of {@link #evictSessions}, and keeps a location within 31 bits. */
  private static final int MAX_RESIDENT_BYTES = 128 << 10;

  private static final int MAX_ADMITTED_UNITS = 512;
  private static final int MAX_ADMITTED_BYTES = MAX_RESIDENT_BYTES / 8;

  /** After a session has not fitted, this many admissions are skipped, so that moves are rare. */
  private static final int ADMISSION_BACKOFF_COUNT = 32;

  private final RowTable table;

  /** A session's hash selects its slot. Empty until the first admission. */
  private @Nullable SessionUnits[] slots = {};

  private int residentBytes;
  private long tableBytes;
  private int backoffCount;

  OutcomeUnits(RowTable table) {
    this.table = table;
  }

  /** Returns the resident session of the key inside {@code keyData}, or null. */
  @Nullable SessionUnits findSession(byte[] keyData, int keyOffset, int keyLength) {
    if (residentBytes == 0 || !SessionUnits.isInSession(keyData, keyOffset, keyLength)) {
      return null;
    }
    SessionUnits session = slots[getSlotIndex(keyData, keyOffset)];
    return session != null && session.hasKey(keyData, keyOffset) ? session : null;
  }

  /** Returns the resident session of which both keys are those of outcomes, or null. */
  @Nullable SessionUnits findSession(byte[] key, byte[] otherKey) {
    SessionUnits session = findSession(key, 0, key.length);
    return session != null
            && isOutcomeKey(key)
            && isOutcomeKey(otherKey)
            && session.hasKey(otherKey, 0)
        ? session
        : null;
  }

  /** Returns whether {@code [from, to)} lies within one session that is not resident. */
  boolean isInTable(byte[] from, byte[] to) {
    return SessionUnits.isInSession(from, 0, from.length)
        && UnitKeys.hasPrefix(to, OutcomeKeys.getSessionKey(from))
        && findSession(from, 0, from.length) == null;
  }

  /** See {@link RowTable#putUnit}. */
  int putUnit(WriteReader write, @Nullable ByteWriter undo) {
    SessionUnits session = findSession(write.data, write.keyOffset, write.keyLength);
    if (session == null || !SessionUnits.canStore(write)) {
      return putInTable(write, session, undo);
    }
    int oldBytes = session.getHeapBytes();
    int previousLength = session.putUnit(write, undo);
    residentBytes += session.getHeapBytes() - oldBytes;
    if (residentBytes > MAX_RESIDENT_BYTES) {
      backoffCount = ADMISSION_BACKOFF_COUNT;
      evictSession(getSlotIndex(write.data, write.keyOffset));
    } else if (session.getUnitCount() == 0) {
      evictSession(getSlotIndex(write.data, write.keyOffset));
    }
    return previousLength;
  }

  boolean hasResidentSessions() {
    return residentBytes > 0;
  }

  /** Moves all units to the table. */
  void evictSessions() {
    for (int index = 0; index < slots.length; index++) {
      evictSession(index);
    }
  }

  int countResidentUnits() {
    return streamSessions().mapToInt(SessionUnits::getUnitCount).sum();
  }

  /** Returns the sum of {@link SlottedPage#measureEntry} over the resident units. */
  long countResidentBytes() {
    return streamSessions().mapToLong(SessionUnits::getByteCount).sum();
  }

  /** Returns the memory of the resident sessions. */
  long getResidentHeapBytes() {
    return residentBytes;
  }

  /** Returns the memory of all outcomes, in the table too. */
  long getHeapBytes() {
    return residentBytes + tableBytes;
  }

  void checkInvariants() {
    Invariants.requireEqual(
        "bytes of resident sessions",
        streamSessions().mapToLong(SessionUnits::getHeapBytes).sum(),
        residentBytes);
  }

  private int putInTable(
      WriteReader write, @Nullable SessionUnits session, @Nullable ByteWriter undo) {
    if (session != null) {
      backoffCount = ADMISSION_BACKOFF_COUNT;
      evictSession(getSlotIndex(write.data, write.keyOffset));
    }
    long oldBytes = table.getAllocatedBytes();
    int previousLength = table.putUnit(table.findOrAddRow(write), ROW_HASH, write, undo);
    tableBytes += table.getAllocatedBytes() - oldBytes;
    if (write.keyLength == OutcomeKeys.SESSION_KEY_LENGTH
        && !write.isAbsent()
        && SessionUnits.isInSession(write.data, write.keyOffset, write.keyLength)) {
      tryAdmitSession(write.copyKey());
    }
    return previousLength;
  }

  private void tryAdmitSession(byte[] sessionKey) {
    if (backoffCount > 0) {
      backoffCount--;
      return;
    } else if (slots.length == 0) {
      slots = new SessionUnits[SLOT_COUNT];
    }
    int slotIndex = getSlotIndex(sessionKey, 0);
    SessionUnits occupant = slots[slotIndex];
    if (occupant != null && occupant.isActive) {
      occupant.isActive = false;
      return;
    }
    evictSession(slotIndex);
    List<UnitView> units = readSession(sessionKey);
    if (units.isEmpty() || !units.stream().allMatch(SessionUnits::canStore)) {
      backoffCount = ADMISSION_BACKOFF_COUNT;
      return;
    }
    SessionUnits session = new SessionUnits(sessionKey, 0);
    for (UnitView unit : units) {
      session.putUnit(unit, null);
      unit.valueLength = UnitView.ABSENT;
      moveUnit(unit);
    }
    slots[slotIndex] = session;
    residentBytes += session.getHeapBytes();
    if (residentBytes > MAX_RESIDENT_BYTES) {
      // Sessions that have ended would otherwise keep their share.
      backoffCount = ADMISSION_BACKOFF_COUNT;
      evictSessions();
    }
  }

  /** Returns copies of the session's units in the table, or none if they exceed the bounds. */
  private List<UnitView> readSession(byte[] sessionKey) {
    RangeScan scan =
        new RangeScan(
            sessionKey,
            UnitKeys.getPrefixEnd(sessionKey),
            /* isDescending= */ false,
            MAX_ADMITTED_UNITS,
            MAX_ADMITTED_BYTES);
    long row = table.findRow(SystemContexts.OUTCOMES);
    boolean hasNextStep = true;
    while (hasNextStep) {
      hasNextStep = scan.finishStep(table.scanPage(row, scan));
    }
    return scan.isFull()
        ? List.of()
        : scan.units.stream().map(unit -> UnitView.copyOf(unit.key(), unit.value())).toList();
  }

  private void evictSession(int slotIndex) {
    SessionUnits session = slots[slotIndex];
    if (session != null) {
      slots[slotIndex] = null;
      residentBytes -= session.getHeapBytes();
      for (Unit unit : session.listUnits()) {
        moveUnit(UnitView.copyOf(unit.key(), unit.value()));
      }
    }
  }

  /** Adds {@code unit} to the table, or removes it if it is absent. */
  private void moveUnit(UnitView unit) {
    long oldBytes = table.getAllocatedBytes();
    int previousLength =
        table.putUnit(table.findRow(SystemContexts.OUTCOMES), ROW_HASH, unit, null);
    if ((previousLength == UnitView.ABSENT) == unit.isAbsent()) {
      throw new IllegalStateException("an outcome is both resident and in the table, or neither");
    }
    tableBytes += table.getAllocatedBytes() - oldBytes;
  }

  private Stream<SessionUnits> streamSessions() {
    return Arrays.stream(slots).filter(Objects::nonNull);
  }

  private static boolean isOutcomeKey(byte[] key) {
    return key.length > OutcomeKeys.SESSION_KEY_LENGTH
        && SessionUnits.isInSession(key, 0, key.length)
        && SessionUnits.isStorableKey(key, 0, key.length);
  }

  private static int getSlotIndex(byte[] keyData, int keyOffset) {
    return RowIndex.scaleHash(SessionUnits.hashSession(keyData, keyOffset), SLOT_COUNT);
  }
}

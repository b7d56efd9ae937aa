package dev.tenure.core.store;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The units of one replica of a shard, in a {@link SharedTable}. Any thread may read it; only
 * {@link ReplicatedStore} writes. On a leader it includes writes that are not yet committed. Only
 * the event loop may read the {@link OutcomeUnits} and the {@link ProtocolRecords}. Each read of
 * the latter takes a pass over their log.
 */
public final class UnitStore implements UnitReader {
  /** A row's header, a typical id, and its share of the index. */
  public static final int CONTEXT_OVERHEAD_BYTES = 48;

  private final StoreLayout layout;
  final SharedTable sharedTable;
  final RowPrefetcher prefetcher = new RowPrefetcher();
  private StorageMeter meter;
  private RowTable table;

  /** Their units are outside the table. Each has an empty row there once it is written. */
  private ProtocolRecords records;

  private OutcomeUnits outcomes;

  /**
   * How many standing holders each context records, so that most writes need not search for any.
   */
  private final Map<ContextKey, Integer> holderCounts = new HashMap<>();

  private long holderBytes;
  private long byteCount;
  private long meteredBytes;
  private long meteredOutcomeBytes;

  public UnitStore() {
    this(StorageMeter.createUnlimited(), StoreLayout.DEFAULT);
  }

  UnitStore(StorageMeter meter, StoreLayout layout) {
    this.meter = meter;
    this.layout = layout;
    this.table = new RowTable(layout, 0, /* hasAttributes= */ false);
    this.sharedTable = new SharedTable(table);
    this.records = new ProtocolRecords(this::computeCompactionFloor);
    this.outcomes = new OutcomeUnits(table);
    meter.addReplicas(1);
  }

  /** Returns a cursor for several reads of {@code context}, which need not exist. */
  public RowCursor openCursor(ContextKey context) {
    return new RowCursor(this, context);
  }

  @Override
  public byte @Nullable [] getValue(ContextKey context, byte[] key) {
    return getValue(context, null, key);
  }

  byte @Nullable [] getValue(ContextKey context, @Nullable RowCursor cursor, byte[] key) {
    SessionUnits session = findSession(context, key, 0, key.length);
    if (session != null) {
      UnitView unit = new UnitView();
      return session.findValue(key, 0, key.length, unit) ? unit.copyValue() : null;
    }
    RecordLog log = records.findLog(context);
    return log != null
        ? log.getValue(key)
        : sharedTable.read(context, cursor, RowTable::getValue, key);
  }

  /**
   * Returns the first {@code limit} units in {@code [from, to)}, or the last in descending order.
   */
  public List<Unit> scanUnits(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return scanUnits(context, null, from, to, isDescending, limit, Long.MAX_VALUE);
  }

  @Override
  public List<Unit> scanUnitsUpToBytes(
      ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit, long maxBytes) {
    return scanUnits(context, null, from, to, isDescending, limit, maxBytes);
  }

  List<Unit> scanUnits(
      ContextKey context,
      @Nullable RowCursor cursor,
      byte[] from,
      byte[] to,
      boolean isDescending,
      int limit,
      long maxBytes) {
    RecordLog log = records.findLog(context);
    if (log != null) {
      return log.scanUnits(from, to, isDescending, limit);
    } else if (isOutcomes(context)) {
      SessionUnits session = isDescending ? null : outcomes.findSession(from, to);
      if (session != null) {
        return session.scanOutcomes(from, to, limit, maxBytes);
      } else if (!outcomes.isInTable(from, to)) {
        evictSessions();
      }
    }
    RangeScan scan = new RangeScan(from, to, isDescending, limit, maxBytes);
    boolean hasNextStep = true;
    while (hasNextStep) {
      hasNextStep = scan.finishStep(sharedTable.read(context, cursor, RowTable::scanPage, scan));
    }
    return scan.units;
  }

  /**
   * Starts to load the rows of {@code contexts} into the processor's cache, or of those with an
   * effect if {@code isForWrite}. Event loop only.
   */
  public void prefetchContexts(List<ContextClaims> contexts, boolean isForWrite) {
    for (int index = 0; index < Math.min(contexts.size(), RowPrefetcher.MAX_ROW_COUNT); index++) {
      ContextClaims claims = contexts.get(index);
      if ((claims.hasEffect() || !isForWrite) && !claims.context().isSystem()) {
        prefetcher.addRow(RowTable.computeHash(claims.context()));
      }
    }
    prefetcher.prefetchRows(table);
  }

  public List<Unit> getAllUnits(ContextKey context) {
    return scanUnits(context, UnitKeys.MIN, UnitKeys.STORE_END, false, Integer.MAX_VALUE);
  }

  /**
   * Returns a live, weakly consistent view of the stored contexts. Some may have no units. Event
   * loop only.
   */
  public Set<ContextKey> getContexts() {
    return new StoredContexts(this);
  }

  /**
   * Returns the size of all keys and values, with their lengths, but without the {@link
   * ProtocolRecords}. Event loop only.
   */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the size that {@link #getByteCount()} omits. Event loop only. */
  public long countProtocolBytes() {
    return records.countBytes();
  }

  /** Returns an upper bound of the size of the logged grants in constant time. Event loop only. */
  public long getMaxGrantBytes() {
    return records.prepares.getRecordBytes();
  }

  /** Returns a non-negative number that every write increases. Event loop only. */
  public long getWriteSequence() {
    return sharedTable.getSequence();
  }

  /** Returns the memory that counts against the node's storage limit. Event loop only. */
  public long getHeapBytes() {
    return meteredBytes;
  }

  /** Returns the size of the slabs, including their free blocks. Event loop only. */
  public long getReservedBytes() {
    return table.getReservedBytes();
  }

  /** Returns the meter of this replica's node. Event loop only. */
  public StorageMeter getMeter() {
    return meter;
  }

  public int getUnitCount(ContextKey context) {
    RecordLog log = records.findLog(context);
    if (log != null) {
      return log.countUnits();
    }
    return Objects.requireNonNull(
            sharedTable.read(context, null, (rows, row, _) -> rows.getUnitCount(row), context))
        + (isOutcomes(context) ? outcomes.countResidentUnits() : 0);
  }

  @Override
  public long getByteCount(ContextKey context) {
    RecordLog log = records.findLog(context);
    if (log != null) {
      return log.countBytes();
    }
    return Objects.requireNonNull(
            sharedTable.read(context, null, (rows, row, _) -> rows.getByteCount(row), context))
        + (isOutcomes(context) ? outcomes.countResidentBytes() : 0);
  }

  /**
   * Returns whether another shard has standing access to a unit of {@code context}. Event loop
   * only.
   */
  public boolean hasStandingHolders(ContextKey context) {
    return holderBytes > 0 && holderCounts.containsKey(context);
  }

  /** Returns the size of the holder units of all contexts. Event loop only. */
  public long getHolderBytes() {
    return holderBytes;
  }

  /** Stores {@code value}, or removes the unit if it is null, without a log. */
  public void putValue(ContextKey context, byte[] key, byte @Nullable [] value) {
    WriteReader write = WriteReader.ofWrite(context, key, value);
    if (tryAppendRecord(write)) {
      commitRecords(records.getLastSequence());
    } else {
      applyWrite(write, null);
    }
  }

  /** Stops counting this store against its node's limit, because its replica was removed. */
  public void detachMeter() {
    meter.addBytes(-meteredBytes, -meteredOutcomeBytes);
    meter.addReplicas(-1);
    meter = StorageMeter.createUnlimited();
  }

  /**
   * Throws unless the allocator, the index, the trees and the counts agree. It reads the whole
   * store. Event loop only.
   */
  public void checkInvariants() {
    Invariants.requireEqual(
        "bytes of units", table.checkInvariants() + outcomes.countResidentBytes(), byteCount);
    outcomes.checkInvariants();
    records.checkInvariants();
  }

  /**
   * Applies the current write of {@code write} if it is one of the {@link ProtocolRecords}, and
   * returns whether it is. It is uncommitted until {@link #commitRecords}.
   */
  boolean tryAppendRecord(WriteReader write) {
    RecordLog log = records.findLog(write);
    if (log == null) {
      return false;
    } else if (!log.hasRow) {
      long stamp = sharedTable.beginWrite();
      try {
        addRecordRow(log, write);
      } finally {
        sharedTable.endWrite(stamp);
      }
    }
    records.appendRecord(log, write);
    return true;
  }

  void commitRecords(long sequence) {
    records.commitRecords(sequence);
    updateMeter();
  }

  void discardUncommittedRecords() {
    records.discardUncommittedRecords();
    updateMeter();
  }

  /**
   * Applies the current write of {@code write} to the table, and writes the previous value to
   * {@code undo}. An emptied context keeps its row.
   */
  void applyWrite(WriteReader write, @Nullable ByteWriter undo) {
    long oldByteCount = byteCount;
    long stamp = sharedTable.beginWrite();
    try {
      putUnit(write, undo);
    } finally {
      sharedTable.endWrite(stamp);
    }
    if (byteCount != oldByteCount || write.isAbsent() || write.isSystemContext()) {
      updateMeter();
    }
  }

  /** Applies the next {@code count} committed {@code writes}, and removes emptied contexts. */
  void applyCommittedWrites(WriteReader writes, int count) {
    long stamp = sharedTable.beginWrite();
    try {
      for (int index = 0; index < count; index++) {
        writes.readWrite();
        RecordLog log = records.findLog(writes);
        if (log == null) {
          putUnit(writes, null);
          if (isEmptied(writes)) {
            table.removeRow(writes.row, writes.rowHash);
          }
        } else {
          if (!log.hasRow) {
            addRecordRow(log, writes);
          }
          records.appendRecord(log, writes);
        }
      }
    } finally {
      sharedTable.endWrite(stamp);
    }
    commitRecords(records.getLastSequence());
  }

  /** Returns the counter that {@code write}, which must be applied next, replaces. */
  long readCounter(WriteReader write) {
    return table.readCounter(table.findRow(write), write);
  }

  /** Returns whether {@code write}, just applied, has left an application context without units. */
  boolean isEmptied(WriteReader write) {
    return write.isAbsent()
        && !write.isSystemContext()
        && table.getUnitCount(table.findRow(write)) == 0;
  }

  /** Returns the resident session that has the key inside {@code keyData}, or null. */
  @Nullable SessionUnits findSession(ContextKey context, byte[] keyData, int offset, int length) {
    return isOutcomes(context) ? outcomes.findSession(keyData, offset, length) : null;
  }

  /** Moves all outcomes to the table, where a scan finds them until the next write. */
  void evictSessions() {
    if (outcomes.hasResidentSessions()) {
      long stamp = sharedTable.beginWrite();
      try {
        outcomes.evictSessions();
      } finally {
        sharedTable.endWrite(stamp);
      }
      updateMeter();
    }
  }

  static boolean isOutcomes(ContextKey context) {
    return context.isSystem() && context.equals(SystemContexts.OUTCOMES);
  }

  /** Returns whether all units of {@code context} are in the table. */
  boolean isInTable(ContextKey context) {
    return records.findLog(context) == null && !isOutcomes(context);
  }

  ProtocolRecords getRecords() {
    return records;
  }

  RowTable getTable() {
    return table;
  }

  void removeIfEmpty(ContextKey context) {
    long row = table.findRow(context);
    if (row != SlabHeap.NULL && table.getUnitCount(row) == 0 && !context.isSystem()) {
      long stamp = sharedTable.beginWrite();
      try {
        table.removeRow(row, RowTable.computeHash(context));
      } finally {
        sharedTable.endWrite(stamp);
      }
      updateMeter();
    }
  }

  void clear() {
    table = new RowTable(layout, table.getVersion() + 1, /* hasAttributes= */ false);
    sharedTable.replaceRows(table);
    records = new ProtocolRecords(this::computeCompactionFloor);
    outcomes = new OutcomeUnits(table);
    holderCounts.clear();
    holderBytes = 0;
    byteCount = 0;
    meter.addBytes(-meteredBytes, -meteredOutcomeBytes);
    meteredBytes = 0;
    meteredOutcomeBytes = 0;
  }

  private void putUnit(WriteReader write, @Nullable ByteWriter undo) {
    int previousLength =
        write.isInTable(SystemContexts.OUTCOMES)
            ? outcomes.putUnit(write, undo)
            : table.putUnit(table.findOrAddRow(write), write.rowHash, write, undo);
    int addedBytes = SlottedPage.measureGrowth(write, previousLength);
    byteCount += addedBytes;
    if (write.keyLength > 0
        && write.data[write.keyOffset] == UnitKeys.HOLDERS[0]
        && (previousLength == UnitView.ABSENT) != write.isAbsent()
        && !write.isSystemContext()) {
      holderBytes += addedBytes;
      holderCounts.merge(
          write.decodeContext(),
          write.isAbsent() ? -1 : 1,
          (count, change) -> count + change == 0 ? null : count + change);
    }
  }

  private void addRecordRow(RecordLog log, WriteReader write) {
    log.hasRow = true;
    table.findOrAddRow(write);
  }

  /** Each of the three record logs retains twice this, which the meter does not count. */
  private int computeCompactionFloor() {
    return (int) Math.min(layout.minCompactionBytes(), meter.getLimitBytesPerReplica() / 64);
  }

  private void updateMeter() {
    long heapBytes =
        table.getAllocatedBytes() + records.getHeapBytes() + outcomes.getResidentHeapBytes();
    long outcomeBytes = outcomes.getHeapBytes();
    long addedBytes = heapBytes - meteredBytes;
    long addedOutcomeBytes = outcomeBytes - meteredOutcomeBytes;
    if ((addedBytes | addedOutcomeBytes) != 0) {
      meteredBytes = heapBytes;
      meteredOutcomeBytes = outcomeBytes;
      meter.addBytes(addedBytes, addedOutcomeBytes);
    }
  }
}

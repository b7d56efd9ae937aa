package dev.tenure.core.store;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The system contexts that a store keeps in {@link RecordLog}s and not in its table: grants,
 * decisions and the commit history. Their records share one series of sequence numbers.
 */
final class ProtocolRecords {
  final RecordLog prepares;
  private final RecordLog decisions;
  private final RecordLog commitHistory;
  private long lastSequence;

  ProtocolRecords(IntSupplier compactionFloor) {
    prepares = new RecordLog(SystemContexts.PREPARES, compactionFloor);
    decisions = new RecordLog(SystemContexts.DECISIONS, compactionFloor);
    commitHistory = new RecordLog(SystemContexts.COMMIT_HISTORY, compactionFloor);
  }

  /** Returns the log of {@code context}, or null if its units are in the table. */
  @Nullable RecordLog findLog(ContextKey context) {
    RecordLog log = context.isSystem() ? findLog(context.getClassId()) : null;
    return log != null && log.context.equals(context) ? log : null;
  }

  /** Like {@link #findLog(ContextKey)}, for the context of {@code write}. */
  @Nullable RecordLog findLog(WriteReader write) {
    return write.isSystemContext() && write.hasEmptyId() ? findLog(write.classId) : null;
  }

  void appendRecord(RecordLog log, UnitView unit) {
    log.appendRecord(unit, ++lastSequence);
  }

  long getLastSequence() {
    return lastSequence;
  }

  /** Marks the records up to {@code sequence} as committed. */
  void commitRecords(long sequence) {
    prepares.commitRecords(sequence);
    decisions.commitRecords(sequence);
    commitHistory.commitRecords(sequence);
  }

  void discardUncommittedRecords() {
    prepares.discardUncommittedRecords();
    decisions.discardUncommittedRecords();
    commitHistory.discardUncommittedRecords();
  }

  long countBytes() {
    return prepares.countBytes() + decisions.countBytes() + commitHistory.countBytes();
  }

  long getHeapBytes() {
    return prepares.getHeapBytes() + decisions.getHeapBytes() + commitHistory.getHeapBytes();
  }

  void checkInvariants() {
    prepares.checkInvariants();
    decisions.checkInvariants();
    commitHistory.checkInvariants();
  }

  private @Nullable RecordLog findLog(int classId) {
    if (classId == SystemContexts.PREPARES.getClassId()) {
      return prepares;
    } else if (classId == SystemContexts.DECISIONS.getClassId()) {
      return decisions;
    }
    return classId == SystemContexts.COMMIT_HISTORY.getClassId() ? commitHistory : null;
  }
}

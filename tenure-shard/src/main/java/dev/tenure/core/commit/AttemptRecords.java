package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.unit.ContextKey;

/** Logs a shard's grants, staged plans and decisions, each under the id of its attempt. */
final class AttemptRecords {
  private final ShardLog log;
  private final ByteWriter writer = new ByteWriter();
  private int keyLength;

  AttemptRecords(ShardLog log) {
    this.log = log;
  }

  /** Returns the writer for the value of the next record, which only {@link #putRecord} logs. */
  ByteWriter startRecord(AttemptId attempt) {
    writer.clear();
    keyLength = attempt.writeTo(writer).getSize();
    return writer;
  }

  int getValueLength() {
    return writer.getSize() - keyLength;
  }

  /** Logs the started record as a unit of {@code context}. */
  void putRecord(ContextKey context) {
    byte[] data = writer.getBuffer();
    log.writeUnit(context, data, 0, keyLength, data, keyLength, getValueLength());
    discardRecord();
  }

  void discardRecord() {
    writer.clear();
  }

  void deleteRecord(ContextKey context, AttemptId attempt) {
    byte[] key = startRecord(attempt).getBuffer();
    log.writeUnit(context, key, 0, keyLength, null, 0, 0);
  }
}

package dev.tenure.core.topic;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/**
 * Names a leased batch, and says how much of it has been processed.
 *
 * @param lastSequence the number of the batch's last message in its partition, or 0 without a batch
 * @param lastNonce that message's nonce. After a restore, its number may belong to another message
 * @param skippedCount how many messages at the end of the batch have not been processed
 */
public record Receipt(long leaseId, long lastSequence, long lastNonce, int skippedCount) {
  /** Returns a receipt that acknowledges no message. */
  public static Receipt ofLease(long leaseId) {
    return new Receipt(leaseId, 0, 0, 0);
  }

  public static Receipt readFrom(ByteReader reader) {
    return new Receipt(
        reader.readLong(), reader.readVarLong(), reader.readLong(), reader.readVarInt());
  }

  public Receipt withSkippedCount(int count) {
    return new Receipt(leaseId, lastSequence, lastNonce, count);
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeLong(leaseId)
        .writeVarLong(lastSequence)
        .writeLong(lastNonce)
        .writeVarInt(skippedCount);
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Names an attempt by its coordinator's shard and term, so that a change of term revokes it.
 *
 * @param number from 1, chosen by the coordinator or, for a {@link CarriedGrant}, by its sender
 * @param senderShard the shard that has sent the carried grant, else 0
 * @param senderTerm the term in which it did, else 0
 */
public record AttemptId(int shard, long term, long number, int senderShard, long senderTerm) {
  /** Encoded in place of the number, ahead of the sender. */
  private static final int CARRIED_MARKER = 0;

  public AttemptId(int shard, long term, long number) {
    this(shard, term, number, 0, 0);
  }

  static AttemptId readFrom(ByteReader reader) {
    int shard = reader.readInt();
    long term = reader.readVarLong();
    long number = reader.readVarLong();
    return number == CARRIED_MARKER
        ? new AttemptId(
            shard, term, reader.readVarLong(), reader.readVarInt(), reader.readVarLong())
        : new AttemptId(shard, term, number);
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.writeInt(shard).writeVarLong(term);
    return isCarried()
        ? writer
            .writeVarLong(CARRIED_MARKER)
            .writeVarLong(number)
            .writeVarInt(senderShard)
            .writeVarLong(senderTerm)
        : writer.writeVarLong(number);
  }

  /** Returns whether the attempt began with a {@link CarriedGrant}. */
  public boolean isCarried() {
    return senderTerm != 0;
  }

  /** Returns the key of this attempt's prepare or decision record. */
  byte[] toKey() {
    return writeTo(new ByteWriter()).toByteArray();
  }

  @Override
  public int hashCode() {
    return (int) number + shard * 0x9E3779B9 + senderShard * 0x85EBCA6B;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AttemptId id
        && number == id.number
        && shard == id.shard
        && term == id.term
        && senderShard == id.senderShard
        && senderTerm == id.senderTerm;
  }
}

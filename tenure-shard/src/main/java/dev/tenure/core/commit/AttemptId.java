package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Names an attempt by its coordinator's shard and term, so that a change of term revokes it. */
public record AttemptId(int shard, long term, long number) {
  static AttemptId readFrom(ByteReader reader) {
    return new AttemptId(reader.readInt(), reader.readVarLong(), reader.readVarLong());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer.writeInt(shard).writeVarLong(term).writeVarLong(number);
  }

  /** Returns the key of this attempt's prepare or decision record. */
  byte[] toKey() {
    return writeTo(new ByteWriter()).toByteArray();
  }

  @Override
  public int hashCode() {
    return (int) number + shard * 0x9E3779B9;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AttemptId id
        && number == id.number
        && shard == id.shard
        && term == id.term;
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;

/** Identifies an entry. Of two logs, the one with the greater last position is more up to date. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition START = new LogPosition(0, 0);

  /** Follows every entry. */
  static final LogPosition UNBOUNDED = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  static LogPosition readFrom(ByteReader reader) {
    return new LogPosition(reader.readVarLong(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(term).writeVarLong(index);
  }

  boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  LogPosition max(LogPosition other) {
    return isAtLeast(other) ? this : other;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}

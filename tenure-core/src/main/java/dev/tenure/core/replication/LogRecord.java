package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import org.jspecify.annotations.Nullable;

/** What replicas write to the shared log. The enclosing frame carries the format version. */
sealed interface LogRecord extends Message {
  /** The order of the constants is part of the disk format. */
  enum Kind {
    STATE,
    APPEND,
    REMOVAL
  }

  int group();

  static LogRecord readFrom(ByteReader reader) {
    Kind kind = reader.readEnum(Kind.values());
    int group = (int) reader.readSignedVarLong();
    return switch (kind) {
      case STATE ->
          new State(
              group,
              reader.readVarLong(),
              reader.readBoolean() ? Address.readFrom(reader) : null,
              reader.readBoolean(),
              Checkpoint.readFrom(reader));
      case APPEND ->
          new Append(
              group, LogPosition.readFrom(reader), reader.readVarLong(), Entry.readFrom(reader));
      case REMOVAL -> new Removal(group);
    };
  }

  /** Everything durable about a replica except its entries. The last such record counts. */
  record State(
      int group, long term, @Nullable Address vote, boolean isVerified, Checkpoint checkpoint)
      implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeEnum(Kind.STATE)
          .writeSignedVarLong(group)
          .writeVarLong(term)
          .writeBoolean(vote != null);
      if (vote != null) {
        vote.writeTo(writer);
      }
      writer.writeBoolean(isVerified);
      checkpoint.writeTo(writer);
    }
  }

  /**
   * The entry after {@code previous}, which replaces any conflicting suffix. Naming the predecessor
   * lets recovery build a valid log from any subset of the records.
   */
  record Append(int group, LogPosition previous, long commitIndex, Entry entry)
      implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.APPEND).writeSignedVarLong(group);
      previous.writeTo(writer);
      writer.writeVarLong(commitIndex);
      entry.writeTo(writer);
    }
  }

  /** The replica was deleted. */
  record Removal(int group) implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.REMOVAL).writeSignedVarLong(group);
    }
  }
}

package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.replication.RaftMessage.RecoveryReply.Trust;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What replicas write to the shared log. The enclosing frame carries the format version. */
sealed interface LogRecord extends Message {
  /** The order of the constants is part of the disk format. */
  enum Kind {
    STATE,
    APPEND,
    REMOVAL,
    RESTART,
    SUMMARY,
    UNVERIFICATION,
    KNOWN_EPOCHS
  }

  static LogRecord readFrom(ByteReader reader) {
    Kind kind = reader.readEnum(Kind.values());

    return switch (kind) {
      case STATE ->
          new State(
              readGroup(reader),
              reader.readVarLong(),
              reader.readBoolean() ? Address.readFrom(reader) : null,
              reader.readEnum(Trust.values()),
              Checkpoint.readFrom(reader));
      case APPEND -> Append.readFields(reader);
      case REMOVAL -> new Removal(readGroup(reader));
      case RESTART -> new Restart(reader.readLong());
      case SUMMARY -> Summary.readFields(reader);
      case UNVERIFICATION -> new Unverification();
      case KNOWN_EPOCHS -> new KnownEpochs(readGroup(reader), Epochs.readFrom(reader));
    };
  }

  private static int readGroup(ByteReader reader) {
    return (int) reader.readSignedVarLong();
  }

  /**
   * Makes the first frame of each process unique. Two starts from one copy of a directory would
   * otherwise write equal frames, and the boot marker of one history would prove a copy of the
   * other.
   */
  record Restart(long nonce) implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.RESTART).writeLong(nonce);
    }
  }

  /** Everything durable about a replica except its entries. The last such record counts. */
  record State(int group, long term, @Nullable Address vote, Trust trust, Checkpoint checkpoint)
      implements LogRecord {
    static State createEmpty(int group, Membership membership, long firstSequence) {
      return new State(
          group,
          0,
          null,
          Trust.EMPTY,
          new Checkpoint(LogPosition.START, membership, null, firstSequence));
    }

    State withTrust(Trust newTrust) {
      return new State(group, term, vote, newTrust, checkpoint);
    }

    State withoutVerification() {
      return trust == Trust.VERIFIED ? withTrust(Trust.UNVERIFIED) : this;
    }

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
      writer.writeEnum(trust);
      checkpoint.writeTo(writer);
    }
  }

  /**
   * The entry after {@code previous}, which replaces any conflicting suffix. Naming the predecessor
   * lets recovery build a valid log from any subset of the records.
   */
  record Append(int group, LogPosition previous, long commitIndex, Entry entry)
      implements LogRecord {
    static Append readFields(ByteReader reader) {
      return new Append(
          readGroup(reader),
          LogPosition.readFrom(reader),
          reader.readVarLong(),
          Entry.readFrom(reader));
    }

    LogPosition getPosition() {
      return new LogPosition(entry.term(), previous.index() + 1);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writeFields(writer.writeEnum(Kind.APPEND));
    }

    void writeFields(ByteWriter writer) {
      writer.writeSignedVarLong(group);
      previous.writeTo(writer);
      writer.writeVarLong(commitIndex);
      entry.writeTo(writer);
    }
  }

  /**
   * The last position that each replica has stored. It tells which replicas had entries in a
   * damaged frame before it. A replica that has lost the end of its log is left out.
   */
  record Summary(SortedMap<Integer, LogPosition> storedPositions) implements LogRecord {
    static Summary readFields(ByteReader reader) {
      SortedMap<Integer, LogPosition> positions = new TreeMap<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        positions.put(readGroup(reader), LogPosition.readFrom(reader));
      }
      return new Summary(positions);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.SUMMARY).writeVarInt(storedPositions.size());
      storedPositions.forEach(
          (group, position) -> position.writeTo(writer.writeSignedVarLong(group)));
    }
  }

  /** Every replica is unverified, until its next {@link State}. */
  record Unverification() implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.UNVERIFICATION);
    }
  }

  /** A replica's {@link EpochTable}. The last such record counts. */
  record KnownEpochs(int group, Epochs epochs) implements LogRecord {
    @Override
    public void writeTo(ByteWriter writer) {
      epochs.writeTo(writer.writeEnum(Kind.KNOWN_EPOCHS).writeSignedVarLong(group));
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

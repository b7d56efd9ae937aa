package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.log.DiskHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of an {@link Envelope}. Each may be lost, delayed, reordered or duplicated. */
sealed interface RaftMessage extends Message {
  /** The order of the constants is part of the wire format. */
  enum Kind {
    HEARTBEAT,
    APPEND,
    APPEND_REPLY,
    APPEND_REJECTION,
    VOTE_REQUEST,
    VOTE_REPLY,
    RESIGNATION,
    SNAPSHOT_CHUNK,
    SNAPSHOT_REPLY,
    RECOVERY_QUERY,
    RECOVERY_REPLY,
    WAKE_UP
  }

  static RaftMessage readFrom(Kind kind, ByteReader reader) {
    return switch (kind) {
      case HEARTBEAT -> new Heartbeat(reader.readEnum(DiskHealth.values()), reader.readVarLong());
      case APPEND ->
          new Append(
              LogPosition.readFrom(reader),
              reader.readList(Entry::readFrom),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean());
      case APPEND_REPLY ->
          new AppendReply(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readBoolean());
      case APPEND_REJECTION -> new AppendRejection(reader.readVarLong(), reader.readVarLong());
      case VOTE_REQUEST ->
          new VoteRequest(reader.readLong(), reader.readBoolean(), LogPosition.readFrom(reader));
      case VOTE_REPLY -> new VoteReply(reader.readLong(), reader.readBoolean());
      case RESIGNATION -> new Resignation(reader.readBoolean());
      case SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              reader.readVarLong(),
              LogPosition.readFrom(reader),
              Membership.readFrom(reader),
              reader.readVarInt(),
              reader.readNullableBytes());
      case SNAPSHOT_REPLY -> new SnapshotReply(reader.readVarLong(), reader.readVarInt());
      case WAKE_UP -> new WakeUp();
      case RECOVERY_QUERY -> new RecoveryQuery(reader.readLong());
      case RECOVERY_REPLY ->
          new RecoveryReply(
              reader.readLong(),
              reader.readLong(),
              LogPosition.readFrom(reader),
              Membership.readFrom(reader),
              reader.readList(Address::readFrom));
    };
  }

  /** From node to node. Its envelope's group and term are unused. */
  record Heartbeat(DiskHealth diskHealth, long uptimeSlowTicks) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.HEARTBEAT).writeEnum(diskHealth).writeVarLong(uptimeSlowTicks);
    }
  }

  /**
   * The leader's entries after {@code previous}, possibly none.
   *
   * @param replicatedIndex the index up to which every member has the log, so nobody need cache it
   * @param round the leader's latest confirmation round, which replies echo
   * @param isIdle whether the leader now sends only on slow ticks
   */
  record Append(
      LogPosition previous,
      List<Entry> entries,
      long commitIndex,
      long replicatedIndex,
      long round,
      boolean isIdle)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      previous.writeTo(writer.writeEnum(Kind.APPEND));
      writer
          .writeList(entries, Entry::writeTo)
          .writeVarLong(commitIndex)
          .writeVarLong(replicatedIndex)
          .writeVarLong(round)
          .writeBoolean(isIdle);
    }
  }

  /** Asks the leader of an idle group to send on every tick again. */
  record WakeUp() implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.WAKE_UP);
    }
  }

  /**
   * The follower's log durably matches the leader's up to {@code durableIndex}.
   *
   * @param isBinding false while the follower may have forgotten a later term, in which case the
   *     reply serves flow control only
   * @param isRecovering whether the follower is unverified or is loading a snapshot, and so cannot
   *     campaign
   */
  record AppendReply(long durableIndex, long round, boolean isBinding, boolean isRecovering)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeEnum(Kind.APPEND_REPLY)
          .writeVarLong(durableIndex)
          .writeVarLong(round)
          .writeBoolean(isBinding)
          .writeBoolean(isRecovering);
    }
  }

  /**
   * The follower lacks the entry at {@code rejectedIndex}, and asks for those after {@code
   * retryIndex}.
   */
  record AppendRejection(long rejectedIndex, long retryIndex) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.APPEND_REJECTION).writeVarLong(rejectedIndex).writeVarLong(retryIndex);
    }
  }

  /**
   * Asks for a vote in the sender's term or, if {@code isPreVote}, whether one would follow in the
   * next.
   */
  record VoteRequest(long campaignId, boolean isPreVote, LogPosition lastPosition)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      lastPosition.writeTo(
          writer.writeEnum(Kind.VOTE_REQUEST).writeLong(campaignId).writeBoolean(isPreVote));
    }
  }

  record VoteReply(long campaignId, boolean isGranted) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.VOTE_REPLY).writeLong(campaignId).writeBoolean(isGranted);
    }
  }

  /** The leader has stepped down. Its chosen successor campaigns without a pre-vote. */
  record Resignation(boolean isSuccessor) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.RESIGNATION).writeBoolean(isSuccessor);
    }
  }

  /**
   * One chunk of the snapshot at {@code position}.
   *
   * @param transferId increases with each transfer within a term
   * @param data null in the last chunk
   */
  record SnapshotChunk(
      long transferId,
      LogPosition position,
      Membership membership,
      int chunkIndex,
      byte @Nullable [] data)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.SNAPSHOT_CHUNK).writeVarLong(transferId);
      position.writeTo(writer);
      membership.writeTo(writer);
      writer.writeVarInt(chunkIndex).writeNullableBytes(data);
    }
  }

  record SnapshotReply(long transferId, int writtenChunkCount) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.SNAPSHOT_REPLY).writeVarLong(transferId).writeVarInt(writtenChunkCount);
    }
  }

  /** From a replica that may have lost acknowledged state. It is answered in every state. */
  record RecoveryQuery(long nonce) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.RECOVERY_QUERY).writeLong(nonce);
    }
  }

  /**
   * The sender's state, including what it has not synced yet.
   *
   * @param incarnation changes whenever the replica loses its memory; 0 if the node has no replica
   * @param recentMembers the members of every membership from the last committed one on
   */
  record RecoveryReply(
      long nonce,
      long incarnation,
      LogPosition lastPosition,
      Membership membership,
      List<Address> recentMembers)
      implements RaftMessage {
    static RecoveryReply ofMissingReplica(long nonce) {
      return new RecoveryReply(nonce, 0, LogPosition.START, Membership.UNKNOWN, List.of());
    }

    boolean hasReplica() {
      return incarnation != 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.RECOVERY_REPLY).writeLong(nonce).writeLong(incarnation);
      lastPosition.writeTo(writer);
      membership.writeTo(writer);
      writer.writeList(recentMembers, Address::writeTo);
    }
  }
}

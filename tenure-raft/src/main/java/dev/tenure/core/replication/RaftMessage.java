package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.ClusterClock;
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
    SNAPSHOT_PROBE,
    VOTE_PENDING,
    REPAIR_ENTRIES,
    WAKE_UP,
    STALE_EPOCH,
    ABSENT_LOOP_QUERY,
    ABSENT_LOOP_REPLY,
    BUSY
  }

  static RaftMessage readFrom(Kind kind, ByteReader reader) {
    return switch (kind) {
      case HEARTBEAT ->
          new Heartbeat(
              reader.readEnum(DiskHealth.values()),
              reader.readVarLong(),
              ClusterClock.Reading.readFrom(reader),
              reader.readBoolean());
      case APPEND ->
          new Append(
              LogPosition.readFrom(reader),
              reader.readList(Entry::readInPlace),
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
      case VOTE_REPLY ->
          new VoteReply(reader.readLong(), reader.readBoolean(), Epochs.readFrom(reader));
      case RESIGNATION -> new Resignation(reader.readBoolean());
      case SNAPSHOT_CHUNK ->
          new SnapshotChunk(
              reader.readVarLong(),
              LogPosition.readFrom(reader),
              Membership.readFrom(reader),
              LogPosition.readFrom(reader),
              reader.readVarInt(),
              reader.readNullableBytes());
      case SNAPSHOT_REPLY ->
          new SnapshotReply(
              reader.readVarLong(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
      case SNAPSHOT_PROBE -> new SnapshotProbe(reader.readVarLong(), reader.readVarLong());
      case VOTE_PENDING -> new VotePending(reader.readLong());
      case WAKE_UP -> new WakeUp();
      case BUSY -> new Busy();
      case STALE_EPOCH -> new StaleEpoch(Epochs.readFrom(reader));
      case RECOVERY_QUERY -> new RecoveryQuery(reader.readLong(), reader.readVarLong());
      case ABSENT_LOOP_QUERY -> new AbsentLoopQuery(reader.readLong(), Address.readFrom(reader));
      case ABSENT_LOOP_REPLY ->
          new AbsentLoopReply(
              reader.readLong(), Address.readFrom(reader), reader.readList(Address::readFrom));
      case REPAIR_ENTRIES -> new RepairEntries(reader.readList(LogRecord.Append::readFields));
      case RECOVERY_REPLY ->
          new RecoveryReply(
              reader.readLong(),
              reader.readLong(),
              reader.readEnum(RecoveryReply.Trust.values()),
              LogPosition.readFrom(reader),
              LogPosition.readFrom(reader),
              Membership.readFrom(reader),
              reader.readBoolean(),
              reader.readList(Address::readFrom),
              reader.readList(Address::readFrom),
              Epochs.readFrom(reader));
    };
  }

  /** From node to node. Its envelope's group and term are unused. */
  record Heartbeat(
      DiskHealth diskHealth, long uptimeSlowTicks, ClusterClock.Reading clock, boolean isStopping)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.HEARTBEAT).writeEnum(diskHealth).writeVarLong(uptimeSlowTicks);
      clock.writeTo(writer);
      writer.writeBoolean(isStopping);
    }
  }

  /** What a node of version 8 sends in place of keepalives. */
  record Busy() implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.BUSY);
    }
  }

  /**
   * The leader's entries after {@code previous}, possibly none. They borrow the buffer that this
   * message was read from.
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

  /** With {@code epochs}, a candidate that missed a recovery stops counting the replaced disk. */
  record VoteReply(long campaignId, boolean isGranted, Epochs epochs) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.VOTE_REPLY).writeLong(campaignId).writeBoolean(isGranted);
      epochs.writeTo(writer);
    }
  }

  /**
   * The sender has ignored a message, because it knows a higher epoch for the receiver's address.
   */
  record StaleEpoch(Epochs epochs) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      epochs.writeTo(writer.writeEnum(Kind.STALE_EPOCH));
    }
  }

  /** The sender will grant its vote as soon as that is durable. */
  record VotePending(long campaignId) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.VOTE_PENDING).writeLong(campaignId);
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
   * @param exactPosition the last entry whose effects the chunks so far may include
   * @param data null in the last chunk
   */
  record SnapshotChunk(
      long transferId,
      LogPosition position,
      Membership membership,
      LogPosition exactPosition,
      int chunkIndex,
      byte @Nullable [] data)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.SNAPSHOT_CHUNK).writeVarLong(transferId);
      position.writeTo(writer);
      membership.writeTo(writer);
      exactPosition.writeTo(writer);
      writer.writeVarInt(chunkIndex).writeNullableBytes(data);
    }
  }

  /** Asks which chunks have arrived. {@code probeId} starts at 1 in each transfer. */
  record SnapshotProbe(long transferId, long probeId) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.SNAPSHOT_PROBE).writeVarLong(transferId).writeVarLong(probeId);
    }
  }

  /** The progress of a transfer. {@code probeId} is 0 unless this answers a probe. */
  record SnapshotReply(long transferId, long probeId, int receivedChunkCount, int writtenChunkCount)
      implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeEnum(Kind.SNAPSHOT_REPLY)
          .writeVarLong(transferId)
          .writeVarLong(probeId)
          .writeVarInt(receivedChunkCount)
          .writeVarInt(writtenChunkCount);
    }
  }

  /** Stored entries that may continue the receiver's log, from a damaged replica. */
  record RepairEntries(List<LogRecord.Append> records) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.REPAIR_ENTRIES).writeList(records, LogRecord.Append::writeFields);
    }
  }

  /**
   * From a replica that may have lost acknowledged state. It is answered in every state, once the
   * receiver has stored the sender's epoch.
   *
   * @param fenceTerm the term that the receiver must have entered durably before it replies, or 0
   */
  record RecoveryQuery(long nonce, long fenceTerm) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeEnum(Kind.RECOVERY_QUERY).writeLong(nonce).writeVarLong(fenceTerm);
    }
  }

  /** To loop 0 of the node of {@code loop}, which has not answered a {@link RecoveryQuery}. */
  record AbsentLoopQuery(long nonce, Address loop) implements RaftMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      loop.writeTo(writer.writeEnum(Kind.ABSENT_LOOP_QUERY).writeLong(nonce));
    }
  }

  /**
   * The sender's node does not run {@code loop}. Every stored loop runs, so that loop has no data.
   *
   * @param mappedHosts the group's hosts according to the sender's cluster map
   */
  record AbsentLoopReply(long nonce, Address loop, List<Address> mappedHosts)
      implements RaftMessage {
    /** Differs from that of every replica, which is odd. */
    private static final long INCARNATION = 2;

    /** Returns what {@code loop} would reply: it would have an empty replica if it is mapped. */
    RecoveryReply toRecoveryReply() {
      return RecoveryReply.ofEmptyDisk(
          nonce, mappedHosts.contains(loop) ? INCARNATION : 0, mappedHosts);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      loop.writeTo(writer.writeEnum(Kind.ABSENT_LOOP_REPLY).writeLong(nonce));
      writer.writeList(mappedHosts, Address::writeTo);
    }
  }

  /**
   * The sender's state, including what it has not synced yet.
   *
   * @param incarnation changes whenever the replica loses its memory; 0 if the node has no replica
   * @param storedPosition see {@link ReplicaRepair#getStoredPosition}
   * @param isMembershipCommitted whether the voters of {@code membership} are known to be committed
   * @param recentMembers the members of every membership from the last committed one on
   * @param mappedHosts the group's hosts according to the sender's cluster map
   */
  record RecoveryReply(
      long nonce,
      long incarnation,
      Trust trust,
      LogPosition lastPosition,
      LogPosition storedPosition,
      Membership membership,
      boolean isMembershipCommitted,
      List<Address> recentMembers,
      List<Address> mappedHosts,
      Epochs epochs)
      implements RaftMessage {
    /**
     * Whether a replica holds all that it ever acknowledged. The order of the constants is part of
     * the disk format.
     */
    enum Trust {
      UNVERIFIED,
      VERIFIED,
      /** It started without data, and has not been verified since, whatever it has received. */
      EMPTY
    }

    static RecoveryReply ofMissingReplica(long nonce, List<Address> mappedHosts) {
      return ofEmptyDisk(nonce, 0, mappedHosts);
    }

    private static RecoveryReply ofEmptyDisk(
        long nonce, long incarnation, List<Address> mappedHosts) {
      LogPosition start = LogPosition.START;
      return new RecoveryReply(
          nonce,
          incarnation,
          Trust.EMPTY,
          start,
          start,
          Membership.UNKNOWN,
          false,
          List.of(),
          mappedHosts,
          Epochs.NONE);
    }

    boolean isDamaged() {
      return !lastPosition.isAtLeast(storedPosition);
    }

    boolean hasReplica() {
      return incarnation != 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeEnum(Kind.RECOVERY_REPLY)
          .writeLong(nonce)
          .writeLong(incarnation)
          .writeEnum(trust);
      lastPosition.writeTo(writer);
      storedPosition.writeTo(writer);
      membership.writeTo(writer);
      writer
          .writeBoolean(isMembershipCommitted)
          .writeList(recentMembers, Address::writeTo)
          .writeList(mappedHosts, Address::writeTo);
      epochs.writeTo(writer);
    }
  }
}

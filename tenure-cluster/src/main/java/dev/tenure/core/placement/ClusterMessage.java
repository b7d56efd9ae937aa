package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.Member;
import java.util.List;

/** The messages of the cluster channel. On the wire, the sender's cluster id precedes each. */
sealed interface ClusterMessage extends Message {
  static ClusterMessage readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Join.TAG ->
          new Join(
              Member.readFrom(reader),
              readLoopCount(reader),
              reader.readList(ByteReader::readString));
      case JoinDelayed.TAG -> new JoinDelayed(reader.readString());
      case Admit.TAG -> new Admit(Member.readFrom(reader), readLoopCount(reader));
      case MapVersion.TAG -> new MapVersion(reader.readVarLong());
      case MapUpdate.TAG -> new MapUpdate(ClusterMap.readFrom(reader));
      case Poll.TAG -> new Poll();
      case Report.TAG ->
          new Report(
              Member.readFrom(reader),
              reader.readBoolean(),
              readLoopCount(reader),
              reader.readVarLong(),
              reader.readList(ReplicaReport::readFrom),
              StorageUsage.readFrom(reader),
              reader.readBoolean(),
              reader.hasRemaining() && reader.readBoolean());
      case Split.TAG -> new Split(reader.readVarInt(), reader.readVarInt(), reader.readVarLong());
      case Load.TAG -> new Load(LoopLoad.readFrom(reader), reader.readBoolean());
      case ForeignCluster.TAG -> new ForeignCluster();
      case Unreachable.TAG -> new Unreachable(reader.readBoolean());
      case Ping.TAG -> new Ping();
      case Pong.TAG -> new Pong(reader.readVarLong());
      case Symptoms.TAG -> new Symptoms(HealthReport.readFrom(reader));
      case Verdicts.TAG ->
          new Verdicts(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readList(Verdict::readFrom),
              reader.readBoolean());
      default -> throw new MalformedDataException("unknown cluster message " + tag);
    };
  }

  private static int readLoopCount(ByteReader reader) {
    int loopCount = reader.readVarInt();
    if (loopCount < 1 || loopCount > Address.MAX_LOOP_COUNT) {
      throw new MalformedDataException(
          "expected 1 to " + Address.MAX_LOOP_COUNT + " loops, got " + loopCount);
    }
    return loopCount;
  }

  /**
   * From a loop that has no map. That of loop 0 speaks for all {@code loopCount} of its process.
   *
   * @param settings those of its {@link FoundingPlan}; empty if it is no initial node
   */
  record Join(Member member, int loopCount, List<String> settings) implements ClusterMessage {
    static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
      writer
          .writeVarInt(loopCount)
          .writeList(settings, (setting, _) -> writer.writeString(setting));
    }
  }

  /** The founder's answer to a {@link Join} until the cluster is founded. */
  record JoinDelayed(String reason) implements ClusterMessage {
    static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(reason);
    }
  }

  /** Forwards the {@link Join} of a node that is not a member to the controller. */
  record Admit(Member member, int loopCount) implements ClusterMessage {
    static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
      writer.writeVarInt(loopCount);
    }
  }

  /** Starts an exchange after which sender and receiver both have the newer of their maps. */
  record MapVersion(long version) implements ClusterMessage {
    static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(version);
    }
  }

  /** The founding map, or one that the metadata group has committed. */
  record MapUpdate(ClusterMap map) implements ClusterMessage {
    static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      map.writeTo(writer.writeByte(TAG));
    }
  }

  /** The controller's request for a {@link Report}. */
  record Poll() implements ClusterMessage {
    static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /**
   * The state of a node. A node whose disk has failed sends none, and so counts as silent.
   *
   * @param isDrained whether its data directory records that a drain has removed it
   * @param isRestoring see {@link LocalShards#isRestoring}. Version 8 neither sends nor reads it
   */
  record Report(
      Member member,
      boolean isDrained,
      int loopCount,
      long mapVersion,
      List<ReplicaReport> replicas,
      StorageUsage storage,
      boolean hasGrowthWork,
      boolean isRestoring)
      implements ClusterMessage {
    static final int TAG = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      member.writeTo(writer.writeByte(TAG));
      writer
          .writeBoolean(isDrained)
          .writeVarInt(loopCount)
          .writeVarLong(mapVersion)
          .writeList(replicas, ReplicaReport::writeTo);
      storage.writeTo(writer);
      writer.writeBoolean(hasGrowthWork).writeBoolean(isRestoring);
    }
  }

  /** Asks the leader of {@code shard} to move about {@code byteCount} bytes of contexts. */
  record Split(int shard, int destinationShard, long byteCount) implements ClusterMessage {
    static final int TAG = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeVarInt(shard)
          .writeVarInt(destinationShard)
          .writeVarLong(byteCount);
    }
  }

  /** The sender's load, which {@code needsAnswer} if the sender may want to hand over a shard. */
  record Load(LoopLoad load, boolean needsAnswer) implements ClusterMessage {
    static final int TAG = 16;

    @Override
    public void writeTo(ByteWriter writer) {
      load.writeTo(writer.writeByte(TAG));
      writer.writeBoolean(needsAnswer);
    }
  }

  /**
   * Answers the {@link MapVersion} of another cluster's node, and so tells it this cluster's id.
   */
  record ForeignCluster() implements ClusterMessage {
    static final int TAG = 9;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** The messages of the {@link HealthService}. */
  sealed interface HealthMessage extends ClusterMessage {}

  /** Tells the receiver that the sender, or a client of the sender, cannot connect to it. */
  record Unreachable(boolean isFromClient) implements HealthMessage {
    static final int TAG = 10;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeBoolean(isFromClient);
    }
  }

  /** Answers a {@link Ping} with the sender's {@link StallMeter#getPausedNs}. */
  record Pong(long pausedNs) implements HealthMessage {
    static final int TAG = 11;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(pausedNs);
    }
  }

  /** A report on its way to the arbiter, and to the nodes that it names. */
  record Symptoms(HealthReport report) implements HealthMessage {
    static final int TAG = 12;

    @Override
    public void writeTo(ByteWriter writer) {
      report.writeTo(writer.writeByte(TAG));
    }
  }

  /** The table of the arbiter that leads the metadata group in {@code term}. */
  record Verdicts(long term, long sequenceNumber, List<Verdict> verdicts, boolean isRelayed)
      implements HealthMessage {
    static final int TAG = 13;

    boolean isNewerThan(Verdicts other) {
      return term != other.term ? term > other.term : sequenceNumber > other.sequenceNumber;
    }

    Verdicts markAsRelayed() {
      return new Verdicts(term, sequenceNumber, verdicts, true);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeByte(TAG)
          .writeVarLong(term)
          .writeVarLong(sequenceNumber)
          .writeList(verdicts, Verdict::writeTo)
          .writeBoolean(isRelayed);
    }
  }

  /** Asks for a {@link Pong}. */
  record Ping() implements HealthMessage {
    static final int TAG = 14;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.Correction;
import dev.tenure.core.access.Demand;
import dev.tenure.core.access.Wait;
import dev.tenure.core.cache.Census;
import dev.tenure.core.cache.ContextHome;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.ShardMessage.Applied;
import dev.tenure.core.commit.ShardMessage.Awaited;
import dev.tenure.core.commit.ShardMessage.CensusReport;
import dev.tenure.core.commit.ShardMessage.Commit;
import dev.tenure.core.commit.ShardMessage.Confirm;
import dev.tenure.core.commit.ShardMessage.Confirmed;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.commit.ShardMessage.Fetch;
import dev.tenure.core.commit.ShardMessage.FetchPage;
import dev.tenure.core.commit.ShardMessage.Fetched;
import dev.tenure.core.commit.ShardMessage.FetchedPage;
import dev.tenure.core.commit.ShardMessage.FollowUpHandBack;
import dev.tenure.core.commit.ShardMessage.Gather;
import dev.tenure.core.commit.ShardMessage.Granted;
import dev.tenure.core.commit.ShardMessage.HandBack;
import dev.tenure.core.commit.ShardMessage.HandDown;
import dev.tenure.core.commit.ShardMessage.Inquire;
import dev.tenure.core.commit.ShardMessage.Moved;
import dev.tenure.core.commit.ShardMessage.NotLeader;
import dev.tenure.core.commit.ShardMessage.OnePhase;
import dev.tenure.core.commit.ShardMessage.Pin;
import dev.tenure.core.commit.ShardMessage.Prepare;
import dev.tenure.core.commit.ShardMessage.Release;
import dev.tenure.core.commit.ShardMessage.ShareReport;
import dev.tenure.core.commit.ShardMessage.SnapshotStep;
import dev.tenure.core.commit.ShardMessage.Stale;
import dev.tenure.core.commit.ShardMessage.StorageReport;
import dev.tenure.core.commit.ShardMessage.Waiting;
import dev.tenure.core.commit.ShardMessage.WarmingPlan;
import dev.tenure.core.environment.Message;
import dev.tenure.core.flow.QueueDelays;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShareKey;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The wire format of the commit channel: the two shards, a type tag, the message's fields and the
 * sender's {@code delays}.
 */
public record Envelope(int fromShard, int toShard, ShardMessage message, QueueDelays delays)
    implements Message {
  private enum Type {
    PREPARE,
    GRANTED,
    WAITING,
    STALE,
    RELEASE,
    COMMIT,
    APPLIED,
    CONFIRM,
    CONFIRMED,
    INQUIRE,
    FETCH,
    FETCHED,
    HAND_DOWN,
    HAND_BACK,
    NOT_LEADER,
    CONTENDED,
    STORAGE_REPORT,
    PIN,
    CENSUS_REPORT,
    FETCH_PAGE,
    FETCHED_PAGE,
    WARMING_PLAN,
    AWAITED,
    FOLLOW_UP_HAND_BACK,
    SNAPSHOT_STEP,
    GATHER,
    SHARE_REPORT,
    MOVED
  }

  private static final Type[] TYPES = Type.values();

  /** Creates an envelope that reports no delays, as one that no leader sends. */
  public Envelope(int fromShard, int toShard, ShardMessage message) {
    this(fromShard, toShard, message, QueueDelays.UNKNOWN);
  }

  public static Envelope readFrom(ByteReader reader) {
    return readFrom(reader, new ClaimCursor());
  }

  /** Like {@link #readFrom(ByteReader)}, but reuses {@code cursor}. */
  public static Envelope readFrom(ByteReader reader, ClaimCursor cursor) {
    int fromShard = reader.readVarInt();
    int toShard = reader.readVarInt();
    ShardMessage message = readMessage(reader, toShard, cursor);
    return new Envelope(fromShard, toShard, message, QueueDelays.readFrom(reader));
  }

  public Envelope createReply(ShardMessage reply) {
    return new Envelope(/* fromShard= */ toShard, /* toShard= */ fromShard, reply);
  }

  private static ShardMessage readMessage(ByteReader reader, int toShard, ClaimCursor cursor) {
    return switch (reader.readEnum(TYPES)) {
      case PREPARE ->
          new Prepare(
              AttemptId.readFrom(reader),
              reader.readVarInt(),
              reader.readBoolean(),
              Demand.readFrom(new ByteReader(reader.readBytes()), toShard, cursor),
              reader.readBoolean()
                  ? new OnePhase(reader.readVarLong(), reader.readNullableBytes(), null)
                  : null);
      case GRANTED ->
          new Granted(
              AttemptId.readFrom(reader),
              reader.readVarInt(),
              GrantId.readFrom(reader),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean());
      case PIN -> new Pin(AttemptId.readFrom(reader), reader.readVarInt(), reader.readVarLong());
      case WAITING ->
          new Waiting(AttemptId.readFrom(reader), reader.readVarInt(), Wait.readFrom(reader));
      case STALE ->
          new Stale(
              AttemptId.readFrom(reader),
              reader.readVarInt(),
              reader.readList(Correction::readFrom));
      case RELEASE -> new Release(AttemptId.readFrom(reader), reader.readVarInt());
      case COMMIT ->
          new Commit(
              AttemptId.readFrom(reader),
              GrantId.readFrom(reader),
              reader.readNullableBytes(),
              reader.readNullableBytes(),
              reader.readNullableBytes(),
              reader.readBoolean() ? AttemptId.readFrom(reader) : null);
      case APPLIED -> new Applied(reader.readBytes());
      case AWAITED -> new Awaited(AttemptId.readFrom(reader));
      case CONFIRM -> new Confirm(AttemptId.readFrom(reader), GrantId.readFrom(reader));
      case CONFIRMED -> new Confirmed(AttemptId.readFrom(reader), reader.readBoolean());
      case INQUIRE ->
          new Inquire(AttemptId.readFrom(reader), reader.readVarInt(), reader.readBoolean());
      case FETCH ->
          new Fetch(
              reader.readVarLong(), reader.readList(RangeRead::readFrom), reader.readBoolean());
      case FETCHED ->
          new Fetched(
              reader.readVarLong(),
              reader.readList(Slice::readFrom),
              reader.readList(Slice::readFrom),
              reader.readList(RangeRead::readFrom));
      case CENSUS_REPORT -> new CensusReport(Census.readFrom(reader));
      case FETCH_PAGE ->
          new FetchPage(
              reader.readVarLong(), reader.readList(ByteReader::readInt), reader.readVarInt());
      case FETCHED_PAGE ->
          new FetchedPage(reader.readVarLong(), reader.readBytes(), reader.readVarInt());
      case WARMING_PLAN -> readWarmingPlan(reader);
      case HAND_DOWN ->
          new HandDown(
              ContextKey.readFrom(reader),
              reader.readBytes(),
              reader.readVarInt(),
              reader.readBoolean(),
              reader.readBytes(),
              reader.readBytes(),
              reader.readVarLong(),
              reader.readBoolean() ? CarriedGrant.readFrom(reader, cursor) : null);
      case STORAGE_REPORT -> new StorageReport(reader.readEnum(StorageLevel.values()));
      case HAND_BACK -> new HandBack(reader.readBytes(), reader.readBytes());
      case FOLLOW_UP_HAND_BACK ->
          new FollowUpHandBack(
              reader.readBytes(), reader.readLong(), reader.readBytes(), reader.readBoolean());
      case CONTENDED -> new Contended(ContextKey.readFrom(reader), reader.readBytes());
      case SNAPSHOT_STEP ->
          new SnapshotStep(AttemptId.readFrom(reader), ReadMessage.readFrom(reader));
      case GATHER ->
          new Gather(
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readList(ContextKey::readFrom),
              reader.readList(ContextKey::readFrom));
      case SHARE_REPORT ->
          new ShareReport(
              ShareKey.readFrom(reader),
              reader.readEnum(ShareReport.Kind.values()),
              reader.readVarLong());
      case MOVED ->
          new Moved(reader.readList(ContextHome::readFrom), reader.readList(ContextKey::readFrom));
      case NOT_LEADER -> new NotLeader();
    };
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(fromShard).writeVarInt(toShard);
    switch (message) {
      case Prepare prepare -> writePrepare(writer, prepare);
      case Granted granted ->
          granted
              .grant()
              .writeTo(
                  writeHead(writer, Type.GRANTED, granted.attempt())
                      .writeVarInt(granted.sequence()))
              .writeBoolean(granted.isFenced())
              .writeBoolean(granted.acceptsLateEffects())
              .writeBoolean(granted.isApplied())
              .writeBoolean(granted.prefersOnePhase());
      case Pin pin ->
          writeHead(writer, Type.PIN, pin.attempt())
              .writeVarInt(pin.sequence())
              .writeVarLong(pin.onePhaseTerm());
      case Commit commit -> {
        commit
            .grant()
            .writeTo(writeHead(writer, Type.COMMIT, commit.attempt()))
            .writeNullableBytes(commit.outcome())
            .writeNullableBytes(commit.summary())
            .writeNullableBytes(commit.lateEffects())
            .writeBoolean(commit.predecessor() != null);
        if (commit.predecessor() != null) {
          commit.predecessor().writeTo(writer);
        }
      }
      case Applied applied -> writer.writeEnum(Type.APPLIED).writeBytes(applied.attempts());
      case Awaited awaited -> writeHead(writer, Type.AWAITED, awaited.attempt());
      case Waiting waiting ->
          waiting
              .queuedAt()
              .writeTo(
                  writeHead(writer, Type.WAITING, waiting.attempt())
                      .writeVarInt(waiting.sequence()));
      case Stale stale ->
          writeHead(writer, Type.STALE, stale.attempt())
              .writeVarInt(stale.sequence())
              .writeList(stale.corrections(), Correction::writeTo);
      case Release release ->
          writeHead(writer, Type.RELEASE, release.attempt()).writeVarInt(release.sequence());
      case Confirm confirm ->
          confirm.grant().writeTo(writeHead(writer, Type.CONFIRM, confirm.attempt()));
      case Confirmed confirmed ->
          writeHead(writer, Type.CONFIRMED, confirmed.attempt()).writeBoolean(confirmed.wasHeld());
      case Inquire inquire ->
          writeHead(writer, Type.INQUIRE, inquire.attempt())
              .writeVarInt(inquire.sequence())
              .writeBoolean(inquire.isContended());
      case Fetch fetch ->
          writer
              .writeEnum(Type.FETCH)
              .writeVarLong(fetch.fetchId())
              .writeList(fetch.reads(), RangeRead::writeTo)
              .writeBoolean(fetch.acceptsReadAhead());
      case Fetched fetched ->
          writer
              .writeEnum(Type.FETCHED)
              .writeVarLong(fetched.fetchId())
              .writeList(fetched.slices(), Slice::writeTo)
              .writeList(fetched.readAhead(), Slice::writeTo)
              .writeList(fetched.remainingReads(), RangeRead::writeTo);
      case CensusReport report -> report.census().writeTo(writer.writeEnum(Type.CENSUS_REPORT));
      case FetchPage request ->
          writer
              .writeEnum(Type.FETCH_PAGE)
              .writeVarLong(request.fetchId())
              .writeList(request.classIds(), (classId, element) -> element.writeInt(classId))
              .writeVarInt(request.start());
      case FetchedPage page ->
          writer
              .writeEnum(Type.FETCHED_PAGE)
              .writeVarLong(page.fetchId())
              .writeBytes(page.summaries())
              .writeVarInt(page.nextStart());
      case WarmingPlan plan ->
          writer
              .writeEnum(Type.WARMING_PLAN)
              .writeVarLong(plan.term())
              .writeList(
                  plan.offers().entrySet(),
                  (offer, element) ->
                      offer.getValue().writeTo(element.writeVarInt(offer.getKey())));
      case HandDown handDown -> {
        handDown.contended().writeTo(writer.writeEnum(Type.HAND_DOWN));
        writer
            .writeBytes(handDown.outcomeKey())
            .writeVarInt(handDown.timeoutMs())
            .writeBoolean(handDown.needsAcknowledgment())
            .writeBytes(handDown.payload())
            .writeBytes(handDown.slices())
            .writeVarLong(handDown.followUpStepBudget())
            .writeBoolean(handDown.carriedGrant() != null);
        if (handDown.carriedGrant() != null) {
          handDown.carriedGrant().writeTo(writer);
        }
      }
      case HandBack handBack ->
          writer
              .writeEnum(Type.HAND_BACK)
              .writeBytes(handBack.outcomeKey())
              .writeBytes(handBack.outcome());
      case FollowUpHandBack handBack ->
          writer
              .writeEnum(Type.FOLLOW_UP_HAND_BACK)
              .writeBytes(handBack.key())
              .writeLong(handBack.stepBudget())
              .writeBytes(handBack.outcome())
              .writeBoolean(handBack.hasOverrun());
      case Contended contended -> {
        contended.context().writeTo(writer.writeEnum(Type.CONTENDED));
        writer.writeBytes(contended.key());
      }
      case StorageReport report -> writer.writeEnum(Type.STORAGE_REPORT).writeEnum(report.level());
      case SnapshotStep step ->
          step.message().writeTo(writeHead(writer, Type.SNAPSHOT_STEP, step.read()));
      case ShareReport report ->
          report
              .key()
              .writeTo(writer.writeEnum(Type.SHARE_REPORT))
              .writeEnum(report.kind())
              .writeVarLong(report.useCount());
      case Gather gather ->
          writer
              .writeEnum(Type.GATHER)
              .writeVarInt(gather.shard())
              .writeVarLong(gather.precedence())
              .writeList(gather.contexts(), ContextKey::writeTo)
              .writeList(gather.partners(), ContextKey::writeTo);
      case Moved moved ->
          writer
              .writeEnum(Type.MOVED)
              .writeList(moved.newHomes(), ContextHome::writeTo)
              .writeList(moved.contended(), ContextKey::writeTo);
      case NotLeader _ -> writer.writeEnum(Type.NOT_LEADER);
    }
    delays.writeTo(writer);
  }

  private static void writePrepare(ByteWriter writer, Prepare prepare) {
    writeHead(writer, Type.PREPARE, prepare.attempt())
        .writeVarInt(prepare.sequence())
        .writeBoolean(prepare.isLogged());
    OnePhase onePhase = prepare.onePhase();
    if (onePhase != null && onePhase.encodedDemand() != null) {
      writer.writeBytes(onePhase.encodedDemand());
    } else {
      prepare.demand().writeTo(writer.writeVarLong(prepare.demand().countBytes()));
    }
    writer.writeBoolean(onePhase != null);
    if (onePhase != null) {
      writer.writeVarLong(onePhase.participantTerm()).writeNullableBytes(onePhase.summary());
    }
  }

  private static ByteWriter writeHead(ByteWriter writer, Type type, AttemptId attempt) {
    return attempt.writeTo(writer.writeEnum(type));
  }

  private static WarmingPlan readWarmingPlan(ByteReader reader) {
    long term = reader.readVarLong();
    SortedMap<Integer, Census> offers = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      offers.put(reader.readVarInt(), Census.readFrom(reader));
    }
    return new WarmingPlan(term, offers);
  }
}

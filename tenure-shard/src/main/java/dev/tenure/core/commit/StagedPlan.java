package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.access.LoggedDemand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.DecisionLog.RecordKind;
import dev.tenure.core.unit.ClaimCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conditional decision: the attempt has committed if every one of {@code prepares} is granted. It
 * is stored where the attempt's decision will replace it, and its first byte tells the two apart.
 *
 * @param ownDemand the coordinator's own units, which it holds for as long as this record exists
 * @param summary the encoded {@link WriteSummary}, if the plan has one
 */
@SuppressWarnings("ArrayRecordComponent")
record StagedPlan(
    Demand ownDemand, byte[] outcome, List<SentPrepare> prepares, byte @Nullable [] summary) {
  /**
   * The prepare numbered {@code sequence} that was sent to {@code shard}. Its {@link
   * ShardMessage.Pin#onePhaseTerm} is not stored.
   */
  record SentPrepare(int shard, int sequence, long onePhaseTerm) {}

  /** Returns the staged plan in {@code record}, or null if it holds a decision. */
  static @Nullable StagedPlan decode(byte[] record, int shard) {
    if (!isStagedPlan(record)) {
      return null;
    }
    ByteReader reader = new ByteReader(record, 1, record.length - 1);
    return new StagedPlan(
        LoggedDemand.readDemand(reader, shard),
        reader.readBytes(),
        reader.readList(_ -> new SentPrepare(reader.readVarInt(), reader.readVarInt(), 0)),
        WriteSummary.readTrailer(reader));
  }

  /** Returns what {@link #writePlan} has written, for the leader that did. */
  static StagedPlan of(Parts parts, byte[] outcome) {
    List<SentPrepare> prepares = new ArrayList<>();
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      if (part.isAsked()) {
        prepares.add(new SentPrepare(part.shard, part.sequence, part.getOnePhaseTerm()));
      }
    }
    return new StagedPlan(
        parts.getPlannedDemand(parts.local), outcome, prepares, parts.getWriteSummary());
  }

  static boolean isStagedPlan(byte[] record) {
    return new ByteReader(record).readEnum(DecisionLog.RECORD_KINDS) == RecordKind.STAGED_PLAN;
  }

  /**
   * Writes the staged plan of {@code parts}, which depends on every prepare that they have sent.
   */
  static void writePlan(ByteWriter writer, Parts parts, byte[] outcome, ClaimCursor cursor) {
    LoggedDemand.writeDemand(
        writer.writeEnum(RecordKind.STAGED_PLAN), parts.getPlannedDemand(parts.local), cursor);
    writer.writeBytes(outcome).writeVarInt(parts.countAskedRemoteParts());
    for (RemotePart part = parts.local.next; part != null; part = part.next) {
      if (part.isAsked()) {
        writer.writeVarInt(part.shard).writeVarInt(part.sequence);
      }
    }
    WriteSummary.writeTrailer(writer, parts.getWriteSummary());
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conditional decision: the attempt has committed if every one of {@code prepares} is granted. It
 * is stored where the attempt's decision will replace it, and its first byte tells the two apart.
 *
 * @param ownDemand the coordinator's own units, which it holds for as long as this record exists
 */
@SuppressWarnings("ArrayRecordComponent")
record StagedPlan(Demand ownDemand, byte[] outcome, List<SentPrepare> prepares) {
  /** The prepare numbered {@code sequence} that was sent to {@code shard}. */
  record SentPrepare(int shard, int sequence) {}

  /** Returns the staged plan in {@code record}, or null if it holds a decision. */
  static @Nullable StagedPlan decode(byte[] record, int shard) {
    ByteReader reader = new ByteReader(record);
    if (!reader.readBoolean()) {
      return null;
    }
    return new StagedPlan(
        Demand.readFrom(reader, shard),
        reader.readBytes(),
        reader.readList(_ -> new SentPrepare(reader.readVarInt(), reader.readVarInt())));
  }

  static boolean isStagedPlan(byte[] record) {
    return new ByteReader(record).readBoolean();
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter(384).writeBoolean(true);
    ownDemand.writeTo(writer, true);
    writer.writeBytes(outcome).writeVarInt(prepares.size());
    for (SentPrepare prepare : prepares) {
      writer.writeVarInt(prepare.shard()).writeVarInt(prepare.sequence());
    }
    return writer.toByteArray();
  }
}

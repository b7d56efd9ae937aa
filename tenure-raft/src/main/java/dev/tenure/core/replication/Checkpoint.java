package dev.tenure.core.replication;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.log.SnapshotFile;
import org.jspecify.annotations.Nullable;

/**
 * Where the recovery of a replica starts.
 *
 * @param position the last entry that the snapshot certainly includes
 * @param membership the membership at {@code position}
 * @param snapshot the state at {@code position}, or null if that is the empty state
 * @param firstSequence the first frame of the shared log that the replica needs
 */
record Checkpoint(
    LogPosition position,
    Membership membership,
    @Nullable SnapshotFile snapshot,
    long firstSequence) {
  static Checkpoint readFrom(ByteReader reader) {
    return new Checkpoint(
        LogPosition.readFrom(reader),
        Membership.readFrom(reader),
        reader.readBoolean() ? SnapshotFile.readFrom(reader) : null,
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    position.writeTo(writer);
    membership.writeTo(writer);
    writer.writeBoolean(snapshot != null);
    if (snapshot != null) {
      snapshot.writeTo(writer);
    }
    writer.writeVarLong(firstSequence);
  }

  Checkpoint withSnapshot(@Nullable SnapshotFile file) {
    return new Checkpoint(position, membership, file, firstSequence);
  }
}

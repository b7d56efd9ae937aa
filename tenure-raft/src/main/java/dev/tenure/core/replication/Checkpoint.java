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
 * @param exactPosition the last entry whose effects the snapshot may include
 * @param firstSequence the first frame of the shared log that the replica needs
 */
record Checkpoint(
    LogPosition position,
    Membership membership,
    @Nullable SnapshotFile snapshot,
    LogPosition exactPosition,
    long firstSequence) {
  /** The order of the constants is part of the disk format. Format 1 has the first two. */
  private enum SnapshotKind {
    NONE,
    WITHOUT_EXACT_POSITION,
    WITH_EXACT_POSITION
  }

  Checkpoint(
      LogPosition position,
      Membership membership,
      @Nullable SnapshotFile snapshot,
      long firstSequence) {
    this(position, membership, snapshot, position, firstSequence);
  }

  static Checkpoint readFrom(ByteReader reader) {
    LogPosition position = LogPosition.readFrom(reader);
    Membership membership = Membership.readFrom(reader);
    SnapshotKind kind = reader.readEnum(SnapshotKind.values());
    return new Checkpoint(
        position,
        membership,
        kind == SnapshotKind.NONE ? null : SnapshotFile.readFrom(reader),
        kind == SnapshotKind.WITH_EXACT_POSITION ? LogPosition.readFrom(reader) : position,
        reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    position.writeTo(writer);
    membership.writeTo(writer);
    writer.writeEnum(snapshot == null ? SnapshotKind.NONE : SnapshotKind.WITH_EXACT_POSITION);
    if (snapshot != null) {
      snapshot.writeTo(writer);
      exactPosition.writeTo(writer);
    }
    writer.writeVarLong(firstSequence);
  }

  Checkpoint withSnapshot(@Nullable SnapshotFile file, LogPosition newExactPosition) {
    return new Checkpoint(position, membership, file, newExactPosition, firstSequence);
  }
}

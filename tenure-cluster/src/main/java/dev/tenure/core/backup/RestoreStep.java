package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.environment.Message;
import org.jspecify.annotations.Nullable;

/**
 * One change to a shard under restore. It applies only if {@code marker} is the direct successor of
 * the shard's, so neither a late duplicate nor a concurrent restore can interleave with a run.
 *
 * @param marker the shard's marker after the step
 * @param batch in the phase LOADING, the writes to apply, or null to delete some existing units
 */
@SuppressWarnings("ArrayRecordComponent")
record RestoreStep(RestoreMarker marker, byte @Nullable [] batch) implements Message {
  static RestoreStep readFrom(ByteReader reader) {
    return new RestoreStep(RestoreMarker.readFrom(reader), reader.readNullableBytes());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    marker.writeTo(writer).writeNullableBytes(batch);
  }
}

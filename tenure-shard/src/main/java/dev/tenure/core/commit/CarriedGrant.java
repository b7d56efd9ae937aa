package dev.tenure.core.commit;

import dev.tenure.core.access.Demand;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.Unit;
import org.jspecify.annotations.Nullable;

/**
 * A committed grant that travels with a handed-down request, and saves the anchor's shard a
 * prepare. It accepts {@link LateEffects}. {@link GrantCarrier} sends it, and {@link
 * Coordinator#adoptGrant} receives it.
 *
 * @param wholeContext all units of the context whose header {@code demand} holds exclusively, if
 *     any
 */
public record CarriedGrant(
    AttemptId attempt, GrantId grant, Demand demand, @Nullable Slice wholeContext) {
  /** The grant counts as the attempt's first prepare on its shard. */
  static final int SEQUENCE = 1;

  static CarriedGrant readFrom(ByteReader reader, ClaimCursor cursor) {
    AttemptId attempt = AttemptId.readFrom(reader);
    return new CarriedGrant(
        attempt,
        GrantId.readFrom(reader),
        Demand.readFrom(new ByteReader(reader.readBytes()), attempt.senderShard(), cursor),
        reader.readBoolean() ? Slice.readFrom(reader) : null);
  }

  int countBytes() {
    return (int)
        (demand.countBytes() + (wholeContext == null ? 0 : Unit.countBytes(wholeContext.units())));
  }

  void writeTo(ByteWriter writer) {
    demand.writeTo(grant.writeTo(attempt.writeTo(writer)).writeVarLong(demand.countBytes()));
    writer.writeBoolean(wholeContext != null);
    if (wholeContext != null) {
      wholeContext.writeTo(writer);
    }
  }
}

package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import org.jspecify.annotations.Nullable;

/**
 * A shard's replicated progress in a restore.
 *
 * @param stepCount the number of {@link RestoreStep}s that the shard has ever applied
 * @param restoreId the run of {@link RestoreClient} that sent the last step
 * @param digest the checksum of that run's backup
 */
public record RestoreMarker(Phase phase, long stepCount, long restoreId, String digest) {
  /** The key of the marker in {@link SystemContexts#RESTORE}. */
  @SuppressWarnings("MutablePublicArray")
  public static final byte[] KEY = {0};

  /**
   * The stored format depends on the order of the constants.
   *
   * <pre>
   * NONE &lt;-> FENCED -> LOADING -> RESTORED
   * </pre>
   */
  public enum Phase {
    NONE,
    /** The shard runs no events, and its contents are still intact. */
    FENCED,
    LOADING,
    RESTORED
  }

  public static RestoreMarker readFrom(UnitStore store) {
    return decode(store.getValue(SystemContexts.RESTORE, KEY));
  }

  /** Decodes the {@code value} of {@link #KEY}, which is null before the first restore step. */
  public static RestoreMarker decode(byte @Nullable [] value) {
    return value == null
        ? new RestoreMarker(Phase.NONE, 0, 0, "")
        : readFrom(new ByteReader(value));
  }

  public static RestoreMarker readFrom(ByteReader reader) {
    return new RestoreMarker(
        reader.readEnum(Phase.values()),
        reader.readVarLong(),
        reader.readLong(),
        reader.readString());
  }

  /** Returns whether a leader that starts its term with this marker must run no events. */
  public boolean isFenced() {
    return phase == Phase.FENCED || phase == Phase.LOADING;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeEnum(phase).writeVarLong(stepCount).writeLong(restoreId).writeString(digest);
  }

  public void writeTo(ShardLog log) {
    log.writeUnit(SystemContexts.RESTORE, KEY, writeTo(new ByteWriter()).toByteArray());
  }
}

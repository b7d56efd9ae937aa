package dev.tenure.core.backup;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.environment.Message;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;

/**
 * A shard's answer to a restore command.
 *
 * @param hasData whether the shard stores anything that an application's event wrote
 * @param isCleared whether it stores nothing except the marker and the tokens
 */
record RestoreStatus(RestoreMarker marker, boolean hasData, boolean isCleared) implements Message {
  static RestoreStatus of(UnitStore store) {
    long byteCount =
        store.getByteCount()
            + store.countProtocolBytes()
            - store.getByteCount(SystemContexts.RESTORE)
            - store.getByteCount(SystemContexts.TOKENS);
    long runtimeByteCount =
        store.getByteCount(SystemContexts.APPLICATION)
            + store.getByteCount(SystemContexts.INDEXES)
            + store.getByteCount(SystemContexts.LATEST_TIME)
            + store.getByteCount(SystemContexts.COMMIT_HISTORY)
            + store.getByteCount(SystemContexts.OUTCOMES);
    return new RestoreStatus(
        RestoreMarker.readFrom(store), byteCount > runtimeByteCount, byteCount == 0);
  }

  static RestoreStatus readFrom(ByteReader reader) {
    return new RestoreStatus(
        RestoreMarker.readFrom(reader), reader.readBoolean(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    marker.writeTo(writer).writeBoolean(hasData).writeBoolean(isCleared);
  }
}

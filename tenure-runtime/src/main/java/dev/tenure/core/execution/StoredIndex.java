package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.Wtf8;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The units of one index in {@link SystemContexts#INDEXES}. An entry's key has the index, the
 * epoch, a digest of the value and the context's id. It is on the hash shard of the value.
 *
 * @param epoch the number of the version from which every event has maintained the index, or 0 if
 *     all have. An index with an epoch is complete once each shard has a unit at its {@link
 *     #createPrefix}
 */
record StoredIndex(IndexModel model, int epoch) {
  private static final byte[] KIND = UnitKeys.createEntryPrefix(1);
  private static final int DIGEST_BYTES = 16;

  /** The context {@code id}, whose concrete class is {@code classId}, has the value. */
  record Entry(String id, int classId) {}

  static ContextUnits openShard(Transaction transaction, int shard) {
    return transaction.openSystemContext(shard, SystemContexts.INDEXES);
  }

  static byte[] createPrefix(long indexId, int epoch) {
    return new ByteWriter().writeRaw(KIND).writeLong(indexId).writeInt(epoch).toByteArray();
  }

  byte[] createPrefix() {
    return createPrefix(model.id(), epoch);
  }

  boolean isComplete(Transaction transaction, int shard) {
    return epoch == 0 || openShard(transaction, shard).isUnitPresent(createPrefix());
  }

  void addEntry(Transaction transaction, String text, Entry entry) {
    byte[] value = new ByteWriter().writeInt(entry.classId).writeString(entry.id).toByteArray();
    openValue(transaction, text).writeUnit(createKey(text, entry.id), value);
  }

  void removeEntry(Transaction transaction, String text, String id) {
    openValue(transaction, text).deleteUnit(createKey(text, id));
  }

  /**
   * Returns at most {@code limit} entries of {@code text}, which follow that of {@code afterId}.
   * After a cache miss it guesses that there are none, and the run is repeated.
   */
  List<Entry> listEntries(
      Transaction transaction, String text, @Nullable String afterId, int limit) {
    byte[] prefix = createKey(text, "");
    byte[] from = afterId == null ? prefix : UnitKeys.getSuccessor(createKey(text, afterId));
    byte[] to = UnitKeys.getPrefixEnd(prefix);
    ContextUnits units = openValue(transaction, text);
    if (transaction.tryDeferMiss(units, from, to, limit)) {
      return List.of();
    }
    return units.scanUnits(from, to, /* isDescending= */ false, limit).stream()
        .map(unit -> {
          ByteReader reader = new ByteReader(unit.value());
          int classId = reader.readInt();
          return new Entry(reader.readString(), classId);
        })
        .toList();
  }

  private static ContextUnits openValue(Transaction transaction, String text) {
    return openShard(
        transaction, IndexQuery.selectShard(text, transaction.getView().getShardLayout()));
  }

  private byte[] createKey(String text, String id) {
    return new ByteWriter()
        .writeRaw(createPrefix())
        .writeRaw(Arrays.copyOf(Digests.digestValue(Wtf8.encode(text)), DIGEST_BYTES))
        .writeRaw(Wtf8.encode(id))
        .toByteArray();
  }
}

package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.Wtf8;
import dev.tenure.core.execution.IndexStep.Build;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.schema.IndexModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The units of one index in {@link SystemContexts#INDEXES}. An entry's key has the index, the
 * epoch, a digest of the value and the context's id. It is on the hash shard of the value.
 *
 * @param isInitial whether every event since the founding of the cluster has maintained the index
 */
record StoredIndex(IndexModel model, Build build, boolean isInitial) {
  private static final byte[] KIND = UnitKeys.createEntryPrefix(1);
  private static final int DIGEST_BYTES = 16;

  /** The context {@code id}, whose concrete class is {@code classId}, has the value. */
  record Entry(String id, int classId) {
    static Entry decode(Unit unit) {
      return readFrom(new ByteReader(unit.value()));
    }

    static Entry readFrom(ByteReader reader) {
      int classId = reader.readInt();
      return new Entry(reader.readString(), classId);
    }

    ByteWriter writeTo(ByteWriter writer) {
      return writer.writeInt(classId).writeString(id);
    }
  }

  static ContextUnits openShard(Transaction transaction, int shard) {
    return transaction.openSystemContext(shard, SystemContexts.INDEXES);
  }

  static StoredIndex of(IndexModel model, VersionHistory history) {
    Build build = history.getIndexBuild(model.id());
    return new StoredIndex(model, build, history.indexBuilds() != null && build.epoch() == 0);
  }

  /** Below {@link IndexStates#MIN_ACTIVE_VERSION}, a unit at this key marks the index complete. */
  byte[] createPrefix() {
    return new ByteWriter()
        .writeRaw(KIND)
        .writeLong(build.indexId())
        .writeInt(build.epoch())
        .toByteArray();
  }

  boolean isComplete(Transaction transaction, int shard) {
    return isComplete(
        IndexStates.readAtShard(transaction, shard), openShard(transaction, shard)::isUnitPresent);
  }

  /** Decides by the {@code states} and the units of one shard. */
  boolean isComplete(IndexStates states, Predicate<byte[]> isUnitPresent) {
    return states.hasBuild(build)
        || (!states.wasRecovered()
            && (build.epoch() == 0 ? isInitial : isUnitPresent.test(createPrefix())));
  }

  void addEntry(Transaction transaction, String text, Entry entry) {
    byte[] value = entry.writeTo(new ByteWriter()).toByteArray();
    openValue(transaction, text).writeUnit(createKey(text, entry.id), value);
  }

  void removeEntry(Transaction transaction, String text, String id) {
    openValue(transaction, text).deleteUnit(createKey(text, id));
  }

  /**
   * Returns at most {@code limit} entries of {@code text}, which follow that of {@code afterId}.
   * After a cache miss at the first entries it guesses that there are none, and the run is
   * repeated.
   */
  List<Entry> listEntries(
      Transaction transaction, String text, @Nullable String afterId, int limit) {
    byte[] prefix = createKey(text, "");
    byte[] from = afterId == null ? prefix : UnitKeys.getSuccessor(createKey(text, afterId));
    byte[] to = UnitKeys.getPrefixEnd(prefix);
    ContextUnits units = openValue(transaction, text);
    if (afterId == null && transaction.tryDeferMiss(units, from, to, limit)) {
      return List.of();
    }
    return units.scanUnits(from, to, /* isDescending= */ false, limit).stream()
        .map(Entry::decode)
        .toList();
  }

  private static ContextUnits openValue(Transaction transaction, String text) {
    return openShard(
        transaction, IndexQuery.selectShard(text, transaction.getView().getShardLayout()));
  }

  byte[] createKey(String text, String id) {
    return new ByteWriter()
        .writeRaw(createPrefix())
        .writeRaw(Arrays.copyOf(Digests.digestValue(Wtf8.encode(text)), DIGEST_BYTES))
        .writeRaw(Wtf8.encode(id))
        .toByteArray();
  }
}

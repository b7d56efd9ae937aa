package dev.tenure.core.event;

import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * What one event has fetched, which travels with it if it is handed down. It is recent, and the
 * anchor's shard would otherwise repeat each fetch, and the run that follows it.
 */
final class FetchedSlices {
  static final byte[] NONE = new ByteWriter().writeVarInt(0).toByteArray();

  private static final int MAX_BYTES = 8 << 10;

  private record Entry(int shard, Slice slice) {}

  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;

  void addSlice(int shard, Slice slice) {
    if (isSelfContained(slice)) {
      long sliceBytes =
          slice.context().getByteCount()
              + slice.from().length
              + slice.to().length
              + Unit.countBytes(slice.units());
      if (byteCount + sliceBytes <= MAX_BYTES) {
        byteCount += sliceBytes;
        entries.add(new Entry(shard, slice));
      }
    }
  }

  boolean hasSummary(ContextKey context) {
    return entries.stream()
        .map(Entry::slice)
        .anyMatch(slice -> slice.from().length == 0 && slice.context().equals(context));
  }

  /** Only the header guards a final field, so a summary travels whole or not at all. */
  private static boolean isSelfContained(Slice slice) {
    return !slice.context().isSystem()
        && UnitKeys.compare(slice.from().length == 0 ? slice.to() : slice.from(), UnitKeys.ENTRIES)
            >= 0;
  }

  /** Encodes the slices that are not of {@code receiverShard}. */
  byte[] encodeSlices(int receiverShard) {
    return new ByteWriter()
        .writeList(
            entries.stream().filter(entry -> entry.shard() != receiverShard).toList(),
            (entry, writer) -> entry.slice().writeTo(writer.writeVarInt(entry.shard())))
        .toByteArray();
  }

  /** Caches the encoded slices, apart from those of contexts that have moved to {@code store}. */
  static void cacheSlices(ByteReader reader, UnitCache cache, UnitStore store) {
    for (int count = reader.readCount(); count > 0; count--) {
      int shard = reader.readVarInt();
      Slice slice = Slice.readFrom(reader);
      if (!Header.isResident(store.getValue(slice.context(), UnitKeys.HEADER))) {
        cache.putSlice(shard, slice);
      }
    }
  }
}

package dev.tenure.core.event;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that travels with a handed-down event: the small contexts of its plan that live on the
 * sender's shard. The receiver coordinates the whole cluster's events for one context, and fetching
 * that state would cost it several runs and round trips for each.
 */
final class HandedSlices {
  static final byte[] NONE =
      new ByteWriter().writeList(List.<Slice>of(), Slice::writeTo).toByteArray();

  private static final int MAX_BYTES = 4096;

  private HandedSlices() {}

  /** Omits {@code wholeContext}, whose state travels with a carried grant. */
  static byte[] encodeSlices(Plan plan, @Nullable ContextKey wholeContext, LeaderTerm leader) {
    List<RangeRead> reads = new ArrayList<>();
    long remainingBytes = MAX_BYTES;
    for (ContextClaims claims : plan.contexts()) {
      if (claims.shard() != leader.getShard()
          || claims.context().isSystem()
          || claims.context().equals(wholeContext)) {
        continue;
      }
      long byteCount = leader.getStore().getByteCount(claims.context());
      if (byteCount > 0 && byteCount <= remainingBytes) {
        remainingBytes -= byteCount;
        reads.add(new RangeRead(claims.context(), UnitKeys.MIN, UnitKeys.MAX, false, MAX_BYTES));
      }
    }
    return new ByteWriter()
        .writeList(SliceReader.readSlices(leader.getStore(), reads), Slice::writeTo)
        .toByteArray();
  }

  static void cacheSlices(byte[] slices, int shard, UnitCache cache) {
    cache.evictExcess();
    new ByteReader(slices).readList(Slice::readFrom).forEach(slice -> cache.putSlice(shard, slice));
  }
}

package dev.tenure.core.event;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.CarriedGrant;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What travels with a handed-down event: the sender's {@link HandedRuns}, its {@link
 * FetchedSlices}, and the small contexts of its plan that live on the sender's shard. The receiver
 * coordinates the whole cluster's events for one context, and fetching that state would cost it
 * several runs and round trips for each.
 */
final class HandedState {
  /** Three empty lists, no provisional plan and no routing context. */
  static final byte[] NONE = new byte[5];

  private static final int MAX_BYTES = 4096;

  private final EventCoordinator events;
  private final int senderShard;
  private final ByteReader reader;
  private final @Nullable ContextKey routingContext;
  private final @Nullable CarriedGrant grant;

  /** The encoded runs that have not been used. */
  private final List<byte[]> runs;

  /** Empty if there is none, or it has been taken. */
  private byte[] provisionalPlan;

  private boolean isCached;

  HandedState(
      EventCoordinator events, int senderShard, byte[] encoded, @Nullable CarriedGrant grant) {
    this.events = events;
    this.senderShard = senderShard;
    this.reader = new ByteReader(encoded);
    this.grant = grant;
    this.runs = new ArrayList<>(reader.readList(ByteReader::readBytes));
    this.provisionalPlan = reader.readBytes();
    this.routingContext = reader.readBoolean() ? ContextKey.readFrom(reader) : null;
  }

  /** Omits {@code wholeContext}, whose state travels with a carried grant. */
  static byte[] encodeState(
      List<byte[]> runs,
      byte[] provisionalPlan,
      @Nullable ContextKey routingContext,
      byte[] fetchedSlices,
      Plan plan,
      @Nullable ContextKey wholeContext,
      LeaderTerm leader) {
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
    ByteWriter state =
        new ByteWriter()
            .writeList(runs, (run, writer) -> writer.writeBytes(run))
            .writeBytes(provisionalPlan)
            .writeBoolean(routingContext != null);
    if (routingContext != null) {
      routingContext.writeTo(state);
    }
    return state
        .writeRaw(fetchedSlices)
        .writeList(SliceReader.readSlices(leader.getStore(), reads), Slice::writeTo)
        .toByteArray();
  }

  /**
   * Returns an unused run of the sender that is valid on this shard. If there is none, caches the
   * sender's state for a run here, and returns null.
   */
  RunResult.@Nullable Planned takeRun() {
    for (int index = 0; index < runs.size(); index++) {
      RunResult.Planned run = HandedRuns.readValidRun(runs.get(index), senderShard, events.leader);
      if (run != null) {
        events.leader.incrementCounter("event.reused_runs");
        runs.remove(index);
        return run;
      }
    }
    cacheUnits();
    return null;
  }

  /** Returns that of the sender's run, or null. */
  @Nullable ContextKey getRoutingContext() {
    return routingContext;
  }

  /** Returns one of the {@link ProvisionalPlans}, at most once, or null. */
  @Nullable Plan takeProvisionalPlan() {
    byte[] encoded = provisionalPlan;
    provisionalPlan = ProvisionalPlans.NONE;
    return encoded.length == 0 || grant == null
        ? null
        : ProvisionalPlans.decodePlan(encoded, grant, events.leader.borrowCursor());
  }

  private void cacheUnits() {
    if (!isCached) {
      isCached = true;
      UnitCache cache = events.nodeState.getCache();
      cache.evictExcess();
      FetchedSlices.cacheSlices(reader, cache, events.leader.getStore());
      reader.readList(Slice::readFrom).forEach(slice -> cache.putSlice(senderShard, slice));
      if (grant != null && grant.wholeContext() != null) {
        cache.putSlice(senderShard, grant.wholeContext());
      }
    }
  }
}

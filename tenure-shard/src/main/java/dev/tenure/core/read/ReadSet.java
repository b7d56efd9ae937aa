package dev.tenure.core.read;

import dev.tenure.core.access.ContextHashes;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.store.ReadSnapshot;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a run without effects has read.
 *
 * @param contexts by shard; it always has the coordinator's
 * @param remoteReads what an equal run would fetch from each other shard; empty if it is small
 * @param cost roughly the number of units that an attempt would validate
 * @param isKnown false before a run has completed, when {@code contexts} stands for all it may read
 */
record ReadSet(
    Map<Integer, ContextHashes> contexts, EncodedReads remoteReads, long cost, boolean isKnown) {
  /** A context's entry in the access table costs about as much as this many claims. */
  private static final int COST_PER_CONTEXT = 8;

  /** A smaller read delays writers less with its access than with a gate. */
  private static final long MIN_LARGE_COST = 1 << 10;

  private static final long MIN_HUGE_COST = 1 << 16;

  /** Returns null if {@code footprint} has an effect, or a context that no snapshot covers. */
  static @Nullable ReadSet of(Footprint footprint, int coordinatorShard, int activeVersion) {
    ClaimCursor cursor = new ClaimCursor();
    Map<Integer, List<ContextKey>> keys = new TreeMap<>();
    keys.put(coordinatorShard, new ArrayList<>());
    long cost = 0;
    for (ContextClaims claims : footprint.contexts()) {
      if (claims.hasEffect() || !isCovered(claims.context(), activeVersion)) {
        return null;
      }
      keys.computeIfAbsent(claims.shard(), _ -> new ArrayList<>()).add(claims.context());
      cost += COST_PER_CONTEXT + claims.getClaimCount() + claims.getRangeCost();
    }
    Map<Integer, ContextHashes> contexts = new TreeMap<>();
    keys.forEach((shard, shardKeys) -> contexts.put(shard, ContextHashes.of(shardKeys)));
    EncodedReads.Builder reads = new EncodedReads.Builder();
    for (ContextClaims claims : footprint.contexts()) {
      if (claims.shard() != coordinatorShard && cost >= MIN_LARGE_COST) {
        addReads(claims, cursor, reads);
      }
    }
    return new ReadSet(contexts, reads.build(), cost, /* isKnown= */ true);
  }

  /** Returns the set of a huge read that has not completed: every shard that is not silent. */
  static ReadSet ofAllContexts(LeaderTerm leader) {
    Map<Integer, ContextHashes> contexts = new TreeMap<>();
    for (int shard = 0; shard < leader.getLinks().getShardCount(); shard++) {
      if (shard == leader.getShard() || !leader.getLinks().isSilent(shard)) {
        contexts.put(shard, ContextHashes.ALL);
      }
    }
    return new ReadSet(contexts, EncodedReads.EMPTY, MIN_HUGE_COST, /* isKnown= */ false);
  }

  ReadSet addReads(EncodedReads reads) {
    return new ReadSet(contexts, remoteReads.concatenate(reads), cost, isKnown);
  }

  long countBytes() {
    return remoteReads.countBytes()
        + contexts.values().stream().mapToLong(ContextHashes::countBytes).sum();
  }

  boolean spansShards() {
    return contexts.size() > 1;
  }

  /** Returns whether the read is worth a gate. */
  boolean isLarge() {
    return cost >= MIN_LARGE_COST;
  }

  boolean isHuge() {
    return cost >= MIN_HUGE_COST;
  }

  /**
   * Returns whether the read may take access if its gates fail. A huge read of several shards would
   * hold it for so long that writers were refused, so it is refused instead. So is one that may
   * exceed the limits of an event.
   */
  boolean mayTakeAccess() {
    return !isHuge() || (!spansShards() && cost <= Transaction.MAX_UNITS);
  }

  /** The snapshots of a node before version 9 omit the indexes. */
  private static boolean isCovered(ContextKey context, int activeVersion) {
    return ReadSnapshot.coversContext(context)
        && (activeVersion >= ClusterVersion.VERSION_9 || !context.equals(SystemContexts.INDEXES));
  }

  private static void addReads(
      ContextClaims claims, ClaimCursor claim, EncodedReads.Builder reads) {
    reads.addRead(claims.shard(), RangeRead.ofSummary(claims.context()));
    for (claim.moveTo(claims); claim.advance(); ) {
      if (claim.isRange()) {
        reads.addRead(
            claims.shard(),
            new RangeRead(
                claims.context(), claim.copyKey(), claim.copyRangeEnd(), false, Integer.MAX_VALUE));
      } else if (UnitKeys.compare(
              claim.getData(), claim.getKeyOffset(), claim.getKeyLength(), UnitKeys.ENTRIES)
          >= 0) {
        reads.addRead(claims.shard(), RangeRead.ofUnit(claims.context(), claim.copyKey()));
      }
    }
  }
}

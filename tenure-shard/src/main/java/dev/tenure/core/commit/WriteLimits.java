package dev.tenure.core.commit;

import dev.tenure.core.environment.Network;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.store.StorageLevel;
import dev.tenure.core.store.StorageMeter;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures what a plan writes, and decides whether the log and the store have room for it. */
public final class WriteLimits {
  /** Leaves 1 MiB of the largest log entry for the decision and for the writes that precede it. */
  public static final int MAX_SHARD_BYTES = Network.MAX_MESSAGE_BYTES - (2 << 20);

  /** A write's flag and two lengths, or a context's class and length. */
  private static final int FRAMING_BYTES = 8;

  private static final int COUNTER_BYTES = 11;

  private static final int SMALL_VALUE_BYTES = 16;
  private static final int SMALL_PART_BYTES = 8 << 10;

  /** A small assignment to an indexed field moves its entry to another shard. */
  private static final int SMALL_INDEX_CHANGE_BYTES = 512;

  /**
   * The tables of deployments, migrations and tokens. Those commands may free space or revoke
   * access, and each replaces what the previous one stored.
   */
  private static final Set<ContextKey> COMMAND_TABLES =
      Set.of(SystemContexts.APPLICATION, SystemContexts.MIGRATIONS, SystemContexts.TOKENS);

  private WriteLimits() {}

  /** Returns an upper bound of the size of the writes of {@code contexts} in log entries. */
  public static long countWrittenBytes(List<ContextClaims> contexts, ClaimCursor cursor) {
    long byteCount = 0;
    for (int index = 0; index < contexts.size(); index++) {
      byteCount += countWrittenBytes(contexts.get(index), cursor);
    }
    return byteCount;
  }

  /** Returns whether each shard's writes fit in one log entry, together with the result. */
  public static boolean fitsInLogEntries(List<ContextClaims> contexts, int resultBytes) {
    Map<Integer, Long> bytesByShard = new HashMap<>();
    ClaimCursor cursor = new ClaimCursor();
    contexts.forEach(
        claims -> bytesByShard.merge(claims.shard(), countWrittenBytes(claims, cursor), Long::sum));
    return bytesByShard.values().stream().allMatch(bytes -> bytes + resultBytes <= MAX_SHARD_BYTES);
  }

  /** Returns why the shard has no room for its part {@code contexts}, or null if it has. */
  static @Nullable Refusal findRefusal(
      LeaderTerm leader, List<ContextClaims> contexts, boolean isCoordinatedHere) {
    if (contexts.size() == 1 && contexts.getFirst().context().equals(SystemContexts.OUTCOMES)) {
      // An outcome makes a refusal final, and so cannot be refused itself.
      return null;
    }
    StorageLevel level = leader.getMemory().getStorageLevel();
    if (level.isAtLeast(StorageLevel.FULL) && computeGrowth(leader, contexts, level) > 0) {
      leader.incrementCounter("store.full_refusals");
      return RefusalCause.STORAGE_FULL.createRefusal(
          "storage full: a node of shard "
              + leader.getShard()
              + " has reached its storage limit; delete data, add nodes or give them more memory");
    }
    if (leader.getLog().isFull() && countWrittenBytes(contexts, leader.borrowCursor()) > 0) {
      leader.incrementCounter("log.full_refusals");
      return RefusalCause.MEMORY.createRefusal(
          "overloaded: the log of the leader of shard "
              + leader.getShard()
              + " takes half of its disk until it is compacted");
    }
    Refusal backlogRefusal = leader.partitions.findRefusal(contexts);
    if (backlogRefusal != null) {
      return backlogRefusal;
    }
    // Each coordinator limits only its own plans, and many may prepare here at once.
    return isCoordinatedHere || hasRoomForGrant(leader, contexts)
        ? null
        : RefusalCause.MEMORY.createRefusal(
            "overloaded: shard " + leader.getShard() + " has too many large writes in progress");
  }

  private static boolean hasRoomForGrant(LeaderTerm leader, List<ContextClaims> contexts) {
    UnitStore store = leader.getStore();
    TermMemory memory = leader.getMemory();
    memory.setGrantBytes(store.getMaxGrantBytes());
    if (memory.hasExcessGrants()) {
      return countWrittenBytes(contexts, leader.borrowCursor()) == 0;
    }
    return store.getMaxGrantBytes() <= memory.getMaxPreparedBytes()
        || countWrittenBytes(contexts, leader.borrowCursor()) <= SMALL_PART_BYTES
        || store.getByteCount(SystemContexts.PREPARES) <= memory.getMaxPreparedBytes();
  }

  private static long countWrittenBytes(ContextClaims claims, ClaimCursor claim) {
    if (!claims.hasEffect()) {
      return 0;
    }
    long byteCount = (long) FRAMING_BYTES + claims.context().getByteCount();
    for (claim.moveTo(claims); claim.advanceToUpdate(); ) {
      if (claim.hasEffect()) {
        byteCount += (long) FRAMING_BYTES + claim.getKeyLength() + getValueBytes(claim);
      }
    }
    return byteCount;
  }

  private static int getValueBytes(ClaimCursor claim) {
    if (claim.getEffectTag() == EffectTag.PUT) {
      return claim.getValueLength();
    }
    return claim.getEffectTag() == EffectTag.ADD ? COUNTER_BYTES : 0;
  }

  /** Returns by how much {@code contexts} grow a shard at {@code level} beyond what they may. */
  private static long computeGrowth(
      LeaderTerm leader, List<ContextClaims> contexts, StorageLevel level) {
    long growthBytes = 0;
    for (ContextClaims claims : contexts) {
      // The higher levels limit the outcomes, because every deletion has one too.
      if (claims.hasEffect() && !claims.context().equals(SystemContexts.OUTCOMES)) {
        long addedBytes = computeGrowth(leader, claims, level);
        boolean isAllowed = addedBytes <= getAllowedGrowth(leader, claims.context(), level);
        growthBytes += isAllowed ? Math.min(addedBytes, 0) : addedBytes;
      }
    }
    return growthBytes;
  }

  /** Returns by how much one event may grow {@code context} on a full shard. */
  private static long getAllowedGrowth(LeaderTerm leader, ContextKey context, StorageLevel level) {
    if (context.equals(SystemContexts.INDEXES)) {
      return level == StorageLevel.FULL ? SMALL_INDEX_CHANGE_BYTES : 0;
    } else if (context.equals(SystemContexts.APPLICATION)
        && leader.getShard() >= leader.getLinks().getShardLayout().openShardCount()) {
      // No replica is moved off a full node until the added shards have the application.
      return Long.MAX_VALUE;
    }
    return COMMAND_TABLES.contains(context)
        ? leader.getMemory().getStorageBytesPerReplica() / StorageMeter.RESERVE_DIVISOR
        : 0;
  }

  private static long computeGrowth(LeaderTerm leader, ContextClaims claims, StorageLevel level) {
    ContextKey context = claims.context();
    long growthBytes = 0;
    for (Claim claim : claims.claims()) {
      if (claim.hasEffect() && !isRuntimeMetadata(leader, context, claim)) {
        byte[] stored = leader.getStore().getValue(context, claim.key());
        byte[] written =
            claim.effect() instanceof Effect.Add add
                ? CounterCodec.encode(CounterCodec.decode(stored) + add.delta())
                : Effect.applyTo(claim.effect(), stored);
        long addedBytes = measureUnit(claim.key(), written) - measureUnit(claim.key(), stored);
        boolean isSmallAssignment =
            written != null
                && written.length <= SMALL_VALUE_BYTES
                && (stored != null || UnitKeys.hasPrefix(claim.key(), UnitKeys.FIELDS));
        growthBytes +=
            isSmallAssignment && level == StorageLevel.FULL ? Math.min(addedBytes, 0) : addedBytes;
      }
    }
    return growthBytes;
  }

  /** Holder and dominance units are bounded for each context, and a deletion may need them. */
  private static boolean isRuntimeMetadata(LeaderTerm leader, ContextKey context, Claim claim) {
    if (context.isSystem()) {
      return context.equals(SystemContexts.OUTBOX)
          && claim.effect() instanceof Effect.Put put
          && leader.getHooks().isDominatorRefresh(put.value());
    }
    return UnitKeys.hasPrefix(claim.key(), UnitKeys.HOLDERS)
        || UnitKeys.hasPrefix(claim.key(), UnitKeys.DOMINANCE);
  }

  private static long measureUnit(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      return 0;
    }
    boolean isHeader = UnitKeys.compare(key, UnitKeys.HEADER) == 0;
    return key.length + value.length + (isHeader ? UnitStore.CONTEXT_OVERHEAD_BYTES : 0L);
  }
}

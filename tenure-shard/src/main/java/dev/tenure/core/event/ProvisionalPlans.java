package dev.tenure.core.event;

import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.CarriedGrant;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sender's plan of a handed-down event whose run cannot be reused, and that needs a <em>third
 * shard</em> besides the sender's and the anchor's.
 *
 * <p>The anchor's units change while a third shard prepares, so a run before that would be wasted,
 * on the one loop that all those events share. The anchor's shard therefore prepares the third
 * shards from the sender's plan, and only then runs the event, once. The sender refreshes its
 * copies of those shards first, so that their grants cover that run. A provisional plan never
 * commits.
 */
final class ProvisionalPlans {
  static final byte[] NONE = {};

  private static final int MAX_RANGE_UNITS = 64;

  private ProvisionalPlans() {}

  /**
   * Returns what {@code plan} has read of the contexts on third shards that it has not fetched, and
   * in which it replaces a value that it has read. Other nodes' events have probably done that too.
   */
  static Map<Integer, List<RangeRead>> listUnfetchedReads(
      Plan plan, int anchorShard, Planner planner, LeaderTerm leader) {
    Map<Integer, List<RangeRead>> readsByShard = new TreeMap<>();
    for (ContextClaims claims : plan.contexts()) {
      ClaimCursor claim = leader.borrowCursor();
      if (claims.shard() == leader.getShard()
          || claims.shard() == anchorShard
          || claims.level() == 0
          || claim.moveToFirst(claims).getGuardTag() == GuardTag.ABSENT
          || !replacesReadValue(claim.moveTo(claims))
          || planner.hasFetchedSummary(claims.context())) {
        continue;
      }
      List<RangeRead> reads = readsByShard.computeIfAbsent(claims.shard(), _ -> new ArrayList<>());
      reads.add(RangeRead.ofSummary(claims.context()));
      for (claim.moveTo(claims); claim.advance(); ) {
        byte[] key = claim.copyKey();
        if (claim.getGuardTag() != GuardTag.ANY && UnitKeys.compare(key, UnitKeys.ENTRIES) >= 0) {
          byte[] end = claim.isRange() ? claim.copyRangeEnd() : UnitKeys.getSuccessor(key);
          reads.add(new RangeRead(claims.context(), key, end, false, MAX_RANGE_UNITS));
        }
      }
    }
    return readsByShard;
  }

  /** Encodes what {@code grant} lacks of {@code plan}, or nothing if that has no third shard. */
  static byte[] encodePlan(Plan plan, CarriedGrant grant) {
    List<ContextClaims> contexts =
        plan.contexts().stream()
            .filter(claims -> claims.shard() != grant.attempt().senderShard())
            .toList();
    if (!plan.hasEffect()
        || contexts.stream().allMatch(claims -> claims.shard() == grant.attempt().shard())) {
      return NONE;
    }
    return new ByteWriter()
        .writeList(contexts, (claims, writer) -> claims.writeTo(writer.writeVarInt(claims.shard())))
        .toByteArray();
  }

  static Plan decodePlan(byte[] encoded, CarriedGrant grant, ClaimCursor cursor) {
    List<ContextClaims> contexts = new ArrayList<>(grant.demand().contexts());
    contexts.addAll(
        new ByteReader(encoded)
            .readList(reader -> ContextClaims.readFrom(reader, reader.readVarInt(), cursor)));
    return Plan.of(contexts, grant.demand().timeUs());
  }

  private static boolean replacesReadValue(ClaimCursor claim) {
    while (claim.advance()) {
      if (claim.getMode() == AccessMode.EXCLUSIVE && claim.getGuardTag() != GuardTag.ANY) {
        return true;
      }
    }
    return false;
  }
}

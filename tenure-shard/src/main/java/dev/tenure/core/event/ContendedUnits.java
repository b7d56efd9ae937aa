package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The remote units on which this node's events have lately queued behind other writers. */
public final class ContendedUnits {
  private static final int MAX_CONTEXTS = 1024;
  private static final long INITIAL_LIFETIME_NS = 1_000_000_000;
  private static final long MAX_LIFETIME_NS = 64_000_000_000L;

  private static final long RENEWAL_NS = 4_000_000_000L;

  private record Mark(byte[] key, long lifetimeNs, long expiryNs) {}

  private final LinkedHashMap<ContextKey, Mark> marks = new LinkedHashMap<>();
  private final LinkedHashMap<ContextKey, Long> contextExpiriesNs = new LinkedHashMap<>();

  /** A mark expires unless the unit's shard renews it, and lasts longer each time it returns. */
  void markUnit(ContextKey context, byte[] key, long nowNs) {
    Mark previous = marks.get(context);
    if (previous != null && nowNs - previous.expiryNs() < 0) {
      return;
    }
    boolean isRecurring = previous != null && nowNs - previous.expiryNs() < MAX_LIFETIME_NS;
    long lifetimeNs =
        previous != null && isRecurring
            ? Math.min(4 * previous.lifetimeNs(), MAX_LIFETIME_NS)
            : INITIAL_LIFETIME_NS;
    putMark(context, new Mark(key, lifetimeNs, nowNs + lifetimeNs));
  }

  /**
   * Marks all of {@code context}, but only for plans that write several other shards. Such a plan
   * holds one shard's units while it waits on another, so any wait of it delays further events.
   */
  void markContext(ContextKey context, long nowNs) {
    contextExpiriesNs.putLast(context, nowNs + INITIAL_LIFETIME_NS);
    if (contextExpiriesNs.size() > MAX_CONTEXTS) {
      contextExpiriesNs.pollFirstEntry();
    }
  }

  static boolean writesSeveralShards(Plan plan, int ownShard) {
    int firstShard = -1;
    for (ContextClaims claims : plan.contexts()) {
      if (claims.hasEffect() && claims.level() > 0 && claims.shard() != ownShard) {
        if (firstShard >= 0 && claims.shard() != firstShard) {
          return !plan.isLarge();
        }
        firstShard = claims.shard();
      }
    }
    return false;
  }

  void renewMark(Contended notice, long nowNs) {
    Mark previous = marks.get(notice.context());
    long lifetimeNs = previous == null ? INITIAL_LIFETIME_NS : previous.lifetimeNs();
    long expiryNs = nowNs + Math.max(lifetimeNs, RENEWAL_NS);
    putMark(notice.context(), new Mark(notice.key(), lifetimeNs, expiryNs));
  }

  private void putMark(ContextKey context, Mark mark) {
    marks.putLast(context, mark);
    if (marks.size() > MAX_CONTEXTS) {
      marks.pollFirstEntry();
    }
  }

  /** Returns the earliest context in ownership order on which {@code plan} claims a marked unit. */
  @Nullable ContextClaims findContendedContext(Plan plan, LeaderTerm leader) {
    for (int index = 0; index < plan.contexts().size() && !marks.isEmpty(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      Mark mark = marks.get(claims.context());
      if (mark != null
          && leader.getNowNs() - mark.expiryNs() < 0
          && leader.borrowCursor().moveTo(claims).advanceTo(mark.key())) {
        return claims;
      }
    }
    while (!contextExpiriesNs.isEmpty()
        && leader.getNowNs() - contextExpiriesNs.firstEntry().getValue() >= 0) {
      contextExpiriesNs.pollFirstEntry();
    }
    if (!contextExpiriesNs.isEmpty() && writesSeveralShards(plan, leader.getShard())) {
      for (ContextClaims claims : plan.contexts()) {
        if (claims.hasEffect() && contextExpiriesNs.containsKey(claims.context())) {
          return claims;
        }
      }
    }
    return null;
  }
}

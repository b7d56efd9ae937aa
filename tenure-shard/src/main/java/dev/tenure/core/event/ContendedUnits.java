package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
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

  void renewMark(Contended notice, long nowNs) {
    Mark previous = marks.get(notice.context());
    long lifetimeNs = previous == null ? INITIAL_LIFETIME_NS : previous.lifetimeNs();
    long expiryNs = nowNs + Math.max(lifetimeNs, RENEWAL_NS);
    putMark(notice.context(), new Mark(notice.key(), lifetimeNs, expiryNs));
  }

  /** Returns the key of the unit of {@code context} that was last marked, or null. */
  byte @Nullable [] findMarkedKey(ContextKey context) {
    Mark mark = marks.get(context);
    return mark == null ? null : mark.key();
  }

  private void putMark(ContextKey context, Mark mark) {
    marks.putLast(context, mark);
    if (marks.size() > MAX_CONTEXTS) {
      marks.pollFirstEntry();
    }
  }

  /**
   * Returns the earliest context in ownership order on which {@code plan} claims a marked unit.
   * Every plan claims the header, so a mark on that applies only to the context's exclusive
   * writers.
   *
   * <p>A published key counts only if no other unit is marked, because the attempts of any one
   * coordinator share it.
   */
  @Nullable ContextClaims findContendedContext(Plan plan, LeaderTerm leader) {
    ContextClaims publication = null;
    for (int index = 0; index < plan.contexts().size() && !marks.isEmpty(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      Mark mark = marks.get(claims.context());
      if (mark == null || leader.getNowNs() - mark.expiryNs() >= 0) {
        continue;
      }
      if (SystemContexts.isPublication(claims.context())) {
        publication = publication == null ? claims : publication;
      } else if ((!Arrays.equals(mark.key(), UnitKeys.HEADER)
              || Plan.hasExclusiveClaim(claims, leader.borrowCursor()))
          && leader.borrowCursor().moveTo(claims).advanceTo(mark.key())) {
        return claims;
      }
    }
    return publication;
  }
}

package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ShardMessage.Contended;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.Comparator;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The remote units on which this node's events have lately queued behind other writers. */
public final class ContendedUnits {
  private static final int MAX_CONTEXTS = 1024;
  private static final long INITIAL_LIFETIME_NS = 1_000_000_000;
  private static final long MAX_LIFETIME_NS = 64_000_000_000L;

  private static final long RENEWAL_NS = 4_000_000_000L;

  /** The {@code eventCount} is that of the last renewal, or 0. */
  private record Mark(byte[] key, long lifetimeNs, long expiryNs, int eventCount) {}

  private static final Comparator<Mark> CONTENTION_ORDER =
      Comparator.comparingInt(Mark::eventCount).thenComparingLong(Mark::lifetimeNs);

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
    putMark(context, new Mark(key, lifetimeNs, nowNs + lifetimeNs, 0));
  }

  void renewMark(Contended notice, long nowNs) {
    Mark previous = marks.get(notice.context());
    long lifetimeNs = previous == null ? INITIAL_LIFETIME_NS : previous.lifetimeNs();
    long expiryNs = nowNs + Math.max(lifetimeNs, RENEWAL_NS);
    putMark(notice.context(), new Mark(notice.key(), lifetimeNs, expiryNs, notice.eventCount()));
  }

  private void putMark(ContextKey context, Mark mark) {
    marks.putLast(context, mark);
    if (marks.size() > MAX_CONTEXTS) {
      marks.pollFirstEntry();
    }
  }

  /** Returns the context of the most contended unit that {@code plan} claims. */
  @Nullable ContextClaims findContendedContext(Plan plan, LeaderTerm leader) {
    ContextClaims contended = null;
    Mark highest = null;
    for (int index = 0; index < plan.contexts().size() && !marks.isEmpty(); index++) {
      ContextClaims claims = plan.contexts().get(index);
      Mark mark = marks.get(claims.context());
      if (mark != null
          && (highest == null || CONTENTION_ORDER.compare(mark, highest) > 0)
          && leader.getNowNs() - mark.expiryNs() < 0
          && leader.borrowCursor().moveTo(claims).advanceTo(mark.key())) {
        contended = claims;
        highest = mark;
      }
    }
    return contended;
  }
}

package dev.tenure.core.event;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The remote units on which this node's events have lately queued behind other writers. */
public final class ContendedUnits {
  private static final int MAX_CONTEXTS = 1024;
  private static final long INITIAL_LIFETIME_NS = 1_000_000_000;
  private static final long MAX_LIFETIME_NS = 64_000_000_000L;

  private record Mark(byte[] key, long lifetimeNs, long expiryNs) {}

  private final LinkedHashMap<ContextKey, Mark> marks = new LinkedHashMap<>();

  /**
   * Handing events down hides the contention, so a mark expires, and lasts longer each time it
   * returns.
   */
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
    marks.putLast(context, new Mark(key, lifetimeNs, nowNs + lifetimeNs));
    if (marks.size() > MAX_CONTEXTS) {
      marks.pollFirstEntry();
    }
  }

  /** Returns the context of the most persistently contended unit that {@code plan} claims. */
  @Nullable ContextClaims findContendedContext(Plan plan, LeaderTerm leader) {
    ContextClaims contended = null;
    long longestLifetimeNs = 0;
    for (ContextClaims claims : plan.contexts()) {
      Mark mark = marks.get(claims.context());
      if (mark != null
          && mark.lifetimeNs() > longestLifetimeNs
          && leader.getNowNs() - mark.expiryNs() < 0
          && claims.findClaim(mark.key()) != null) {
        contended = claims;
        longestLifetimeNs = mark.lifetimeNs();
      }
    }
    return contended;
  }
}

package dev.tenure.core.event;

import dev.tenure.core.commit.Plan;
import dev.tenure.core.environment.Network;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects the guards that must hold before a limit refuses an event, whose view may be stale. */
final class RefusalGuards {
  private static final int MAX_SHARD_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private RefusalGuards() {}

  /**
   * Returns a plan with the guards of {@code contexts} and no effects. Where one shard's would not
   * fit in a message, the largest contexts are truncated or omitted.
   */
  static Plan createPlan(List<ContextClaims> contexts, long timeUs) {
    List<ContextClaims> sortedContexts = new ArrayList<>(contexts);
    sortedContexts.sort(Comparator.comparingInt(ContextClaims::getByteCount));
    List<ContextClaims> guards = new ArrayList<>();
    Map<Integer, Integer> bytesByShard = new HashMap<>();
    ClaimCursor cursor = new ClaimCursor();
    for (ContextClaims claims : sortedContexts) {
      int freeBytes = MAX_SHARD_BYTES - bytesByShard.getOrDefault(claims.shard(), 0);
      if (freeBytes > 0 && !claims.context().equals(SystemContexts.OUTCOMES)) {
        guards.add(claims.copyGuards(freeBytes, cursor));
        bytesByShard.merge(claims.shard(), guards.getLast().getByteCount(), Integer::sum);
      }
    }
    return Plan.of(guards, timeUs);
  }
}

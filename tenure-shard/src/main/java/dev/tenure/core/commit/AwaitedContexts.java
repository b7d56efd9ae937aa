package dev.tenure.core.commit;

import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.SystemContexts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The contexts of one shard for which its own events have lately had to wait. A plan that needs one
 * is not staged, because it would hold the context for a replication round.
 */
final class AwaitedContexts {
  private static final long RETENTION_NS = 5_000_000_000L;
  private static final int MAX_CONTEXTS = 4_096;

  /** When each was last awaited, oldest first. */
  private final SequencedMap<ContextKey, Long> waitTimesNs = new LinkedHashMap<>();

  private long lastWaitNs;

  void recordWait(ContextKey context, long nowNs) {
    if (!SystemContexts.isSharedTable(context)) {
      lastWaitNs = nowNs;
      waitTimesNs.putLast(context, nowNs);
      while (waitTimesNs.size() > MAX_CONTEXTS
          || nowNs - waitTimesNs.firstEntry().getValue() > RETENTION_NS) {
        waitTimesNs.pollFirstEntry();
      }
    }
  }

  boolean containsAny(List<ContextClaims> contexts, long nowNs) {
    if (!waitTimesNs.isEmpty() && nowNs - lastWaitNs > RETENTION_NS) {
      waitTimesNs.clear();
    }
    for (int index = 0; index < contexts.size() && !waitTimesNs.isEmpty(); index++) {
      Long waitNs = waitTimesNs.get(contexts.get(index).context());
      if (waitNs != null && nowNs - waitNs <= RETENTION_NS) {
        return true;
      }
    }
    return false;
  }
}

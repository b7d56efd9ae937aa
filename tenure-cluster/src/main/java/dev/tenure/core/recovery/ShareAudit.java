package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.ShareKey;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Reports the counters that are split into shares at a forced recovery. A recovered shard may have
 * lost additions to its share, or the marker that makes the others count. No ring of the commit
 * history names the counter for those events, since they did not write its context.
 */
final class ShareAudit {
  private ShareAudit() {}

  static void reportSplitCounters(RecoverySession session, Damage.Listener listener)
      throws IOException {
    SortedSet<ContextKey> contexts = new TreeSet<>();
    for (int shard : session.listShards()) {
      session
          .runOnShard(RecoveryTarget.LIST_SHARES, shard, _ -> {})
          .readList(ShareKey::readFrom)
          .forEach(key -> contexts.add(key.context()));
    }
    if (!contexts.isEmpty()) {
      for (int shard : session.getGenerationsByFencedShard().keySet()) {
        listener.reportDamage(Damage.SPLIT_COUNTER, List.copyOf(contexts), shard, 0);
      }
    }
  }
}

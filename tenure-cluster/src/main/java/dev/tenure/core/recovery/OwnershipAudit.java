package dev.tenure.core.recovery;

import dev.tenure.core.backup.EdgeScan;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Reports the ownership edges of which only one side has survived a recovery. It considers those
 * with an end that is lost or on a fenced shard, which no event changes meanwhile.
 */
final class OwnershipAudit {
  private static final int EDGES_PER_REPORT = 1_024;

  private final RecoverySession session;
  private final long scanId;
  private final Set<ContextKey> lostContexts;

  /** For each context with a header on a fenced shard, whether its home is fenced. */
  private final Map<ContextKey, Boolean> hasFencedHome = new HashMap<>();

  /** By owner and member, the sum of the sides of an edge, unless that is 0. */
  private final Map<List<ContextKey>, Integer> imbalances = new LinkedHashMap<>();

  OwnershipAudit(RecoverySession session, long scanId, Set<ContextKey> lostContexts) {
    this.session = session;
    this.scanId = scanId;
    this.lostContexts = lostContexts;
  }

  void reportBrokenEdges(Damage.Listener listener) throws IOException {
    List<Integer> shards = session.listShardsWithFencedLast().reversed();
    for (int shard : shards) {
      boolean hasNextPage = true;
      for (int index = 0; hasNextPage; index++) {
        EdgeScan.Page page =
            EdgeScan.Page.readFrom(
                session.readPage(RecoveryTarget.SCAN_EDGES, shard, scanId, index));
        addPage(shard, page);
        hasNextPage = page.hasNext();
      }
    }
    List<ContextKey> ends = imbalances.keySet().stream().flatMap(List::stream).toList();
    for (List<ContextKey> batch :
        ends.stream().gather(Gatherers.windowFixed(2 * EDGES_PER_REPORT)).toList()) {
      listener.reportDamage(Damage.BROKEN_EDGE, batch, shards.getFirst(), /* omittedCount= */ 0);
    }
  }

  private void addPage(int shard, EdgeScan.Page page) {
    for (RecoveryTarget.Placement placement : page.headers()) {
      hasFencedHome.put(
          placement.context(), session.isFenced(Header.findHomeShard(shard, placement.header())));
    }
    for (EdgeScan.Side side : page.sides()) {
      if (session.isFenced(shard) || isFencedOrLost(side.getRemoteContext())) {
        imbalances.merge(
            List.of(side.owner(), side.member()),
            side.referenceCount(),
            (first, second) -> first + second == 0 ? null : first + second);
      }
    }
  }

  private boolean isFencedOrLost(ContextKey context) {
    return hasFencedHome.getOrDefault(
        context,
        lostContexts.contains(context)
            || session.isFenced(context.getHashShard(session.getShardCount())));
  }
}

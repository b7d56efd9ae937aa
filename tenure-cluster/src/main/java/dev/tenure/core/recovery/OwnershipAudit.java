package dev.tenure.core.recovery;

import dev.tenure.core.backup.EdgeScan;
import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.ReferenceCounts.Edge;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Reports the ownership edges of which only one side has survived a recovery. It considers those
 * with an end that is lost or on a fenced shard, which no event changes meanwhile. It repairs those
 * that {@link EdgeRepair} can.
 */
final class OwnershipAudit {
  private static final int EDGES_PER_REPORT = 1_024;

  private final RecoverySession session;
  private final long scanId;
  private final Set<ContextKey> lostContexts;

  /** For each context with a header on a fenced shard, its home shard. */
  private final Map<ContextKey, Integer> homeShards = new HashMap<>();

  /** By owner and member, the sum of the sides of an edge, unless that is 0. */
  private final Map<Edge, Integer> imbalances = new LinkedHashMap<>();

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
    removeStaleEdges(listener);
    for (List<Edge> batch : splitEdges(imbalances.keySet())) {
      listener.reportDamage(
          Damage.BROKEN_EDGE, listEnds(batch), shards.getFirst(), /* omittedCount= */ 0);
    }
  }

  private void removeStaleEdges(Damage.Listener listener) throws IOException {
    Map<Integer, List<Edge>> edgesByMemberShard = new TreeMap<>();
    imbalances.forEach((edge, imbalance) -> {
      Integer memberShard = homeShards.get(edge.member());
      if (imbalance < 0 && memberShard != null && session.isFenced(memberShard)) {
        edgesByMemberShard.computeIfAbsent(memberShard, _ -> new ArrayList<>()).add(edge);
      }
    });
    for (Map.Entry<Integer, List<Edge>> group : edgesByMemberShard.entrySet()) {
      int shard = group.getKey();
      for (List<Edge> batch : splitEdges(group.getValue())) {
        Map<Edge, RecoveryTarget.Write> writes = new EdgeRepair(session).planWrites(shard, batch);
        if (!writes.isEmpty()) {
          listener.reportDamage(
              Damage.STALE_EDGE, listEnds(writes.keySet()), shard, /* omittedCount= */ 0);
          session.writeUnits(shard, List.copyOf(writes.values()));
          imbalances.keySet().removeAll(writes.keySet());
        }
      }
    }
  }

  private static List<List<Edge>> splitEdges(Collection<Edge> edges) {
    return edges.stream().gather(Gatherers.windowFixed(EDGES_PER_REPORT)).toList();
  }

  private static List<ContextKey> listEnds(Collection<Edge> edges) {
    return edges.stream().flatMap(edge -> Stream.of(edge.owner(), edge.member())).toList();
  }

  private void addPage(int shard, EdgeScan.Page page) {
    for (RecoveryTarget.Placement placement : page.headers()) {
      homeShards.put(placement.context(), Header.findHomeShard(shard, placement.header()));
    }
    for (EdgeScan.Side side : page.sides()) {
      if (session.isFenced(shard) || isFencedOrLost(side.getRemoteContext())) {
        imbalances.merge(
            new Edge(side.owner(), side.member()),
            side.referenceCount(),
            (first, second) -> first + second == 0 ? null : first + second);
      }
    }
  }

  private boolean isFencedOrLost(ContextKey context) {
    Integer homeShard = homeShards.get(context);
    return homeShard != null
        ? session.isFenced(homeShard)
        : lostContexts.contains(context)
            || session.isFenced(session.getShardLayout().getHashShard(context));
  }
}

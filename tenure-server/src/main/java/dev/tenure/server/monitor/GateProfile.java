package dev.tenure.server.monitor;

import dev.tenure.core.access.AccessInspector;
import dev.tenure.core.access.AccessInspector.GateUse;
import dev.tenure.core.access.AccessInspector.UnitUse;
import dev.tenure.core.access.Gate;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.server.monitor.HotReport.ClaimantGroup;
import dev.tenure.server.monitor.HotReport.HotGate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Samples the closed gates of the shards that a node leads, by reader. Event loop only. */
final class GateProfile {
  private record Key(int shard, Gate.Reader reader) {}

  private final Map<Key, HotGate> gates = new HashMap<>();
  private final Function<Gate.Reader, String> readerNameResolver;
  private final Function<List<UnitUse>, ClaimantGroup> claimantResolver;

  GateProfile(
      Function<Gate.Reader, String> readerNameResolver,
      Function<List<UnitUse>, ClaimantGroup> claimantResolver) {
    this.readerNameResolver = readerNameResolver;
    this.claimantResolver = claimantResolver;
  }

  /** Attributes {@code intervalNs} to each closed gate of {@code leader}, and to its waiters. */
  void sampleGates(LeaderTerm leader, long intervalNs) {
    for (GateUse use : AccessInspector.listGates(leader.getAccessTable())) {
      gates.merge(
          new Key(leader.getShard(), use.reader()),
          new HotGate(
              readerNameResolver.apply(use.reader()),
              1,
              intervalNs,
              use.waiters().size() * intervalNs,
              claimantResolver.apply(use.holders()),
              claimantResolver.apply(use.waiters())),
          (earlier, later) -> earlier.merge(later, 1, earlier.closedNs() + later.closedNs()));
    }
  }

  List<HotGate> listGates(int limit) {
    return HotGate.mergeShards(gates.values().stream(), limit);
  }
}

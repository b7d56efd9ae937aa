package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.placement.LoadTable.Shift;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Changes preferred leaders in a healthy cluster, to even out the number of shards that prefer each
 * loop. The loops even out their load themselves, with {@link Handovers}.
 *
 * <p>A shard can be led only by its replicas, so a busy node may have no idle peer. The balancer
 * therefore searches breadth first for a <em>chain</em>, in which each node hands one shard to the
 * next.
 */
final class LeaderBalancer {
  /** A hot shard with this many times the mean rate keeps its leader, whose JVM is warm. */
  private static final int MIN_PINNED_RATE_RATIO = 3;

  /** Each handover delays a shard's events briefly, so few shards hand over at the same time. */
  private static final int SHARDS_PER_CONCURRENT_CHAIN = 20;

  private static final int MAX_CHAIN_LENGTH = 4;

  private LeaderBalancer() {}

  static void planTransfers(MapDraft draft) {
    int shardCount = draft.getMap().getShardCount();
    if (draft.getView().eventRates().size() < shardCount) {
      // A new controller would otherwise take a hot shard for idle, and move it.
      return;
    }
    LoadTable table =
        new LoadTable(
            draft.getMap(), _ -> 0, 1, assignment -> List.of(assignment.getPreferredLeader()));
    for (int count = 0; count < Math.ceilDiv(shardCount, SHARDS_PER_CONCURRENT_CHAIN); count++) {
      List<Shift> chain = findChain(draft, table);
      if (chain.isEmpty()) {
        return;
      }
      applyChain(chain, draft, table);
    }
  }

  private static void applyChain(List<Shift> chain, MapDraft draft, LoadTable table) {
    for (Shift shift : chain) {
      table.applyShift(shift);
      Assignment assignment = draft.getMap().getAssignment(shift.shard());
      draft.setAssignment(
          shift.shard(),
          assignment.withPreferredLeader(shift.destination()),
          "placement.leaders_balanced");
    }
  }

  private static List<Shift> findChain(MapDraft draft, LoadTable table) {
    List<Address> nodes = table.getNodesByLoad();
    return nodes.reversed().stream()
        .takeWhile(source -> table.hasUsefulGap(source, nodes.getFirst()))
        .map(source -> findChainFrom(source, draft, table))
        .filter(chain -> !chain.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Returns a shortest worthwhile chain that starts at {@code source}, or an empty list. */
  private static List<Shift> findChainFrom(Address source, MapDraft draft, LoadTable table) {
    Set<Address> visitedNodes = new HashSet<>(List.of(source));
    Queue<List<Shift>> chains = new ArrayDeque<>();
    chains.add(List.of());
    while (!chains.isEmpty()) {
      List<Shift> prefix = chains.remove();
      for (Shift shift :
          getHandovers(prefix.isEmpty() ? source : prefix.getLast().destination(), draft)) {
        List<Shift> chain = new ArrayList<>(prefix);
        chain.add(shift);
        if (table.isWorthwhile(chain)) {
          return chain;
        }
        if (chain.size() < MAX_CHAIN_LENGTH && visitedNodes.add(shift.destination())) {
          chains.add(chain);
        }
      }
    }
    return List.of();
  }

  /** Starts with the lightest shard, whose handover delays the fewest events. */
  private static List<Shift> getHandovers(Address leader, MapDraft draft) {
    Map<Integer, Double> rates = draft.getView().eventRates();
    double meanRate = rates.values().stream().mapToDouble(rate -> rate).average().orElse(0);
    double minPinnedRate = Math.max(LoadRules.MIN_HOT_RATE, MIN_PINNED_RATE_RATIO * meanRate);
    List<Shift> handovers = new ArrayList<>();
    for (int shard : draft.getAssignedShards(leader)) {
      List<Address> replicas = draft.getMap().getAssignment(shard).replicas();
      if (replicas.getFirst().equals(leader) && rates.getOrDefault(shard, 0.0) < minPinnedRate) {
        replicas.stream()
            .skip(1)
            .forEach(follower -> handovers.add(new Shift(shard, leader, follower)));
      }
    }
    handovers.sort(Comparator.comparingDouble(shift -> rates.getOrDefault(shift.shard(), 0.0)));
    return handovers;
  }
}

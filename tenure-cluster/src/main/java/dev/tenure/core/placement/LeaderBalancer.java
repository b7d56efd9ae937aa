package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.placement.LoadTable.Shift;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Changes preferred leaders in a healthy cluster, to even out the number and the event rate of the
 * shards that each node leads. The node that leads a very hot shard ends up leading no other.
 *
 * <p>A shard can be led only by its replicas, so a busy node may have no idle peer. The balancer
 * therefore searches breadth first for a <em>chain</em>, in which each node hands one shard to the
 * next.
 */
final class LeaderBalancer {
  private static final double MIN_MEAN_EVENTS_PER_SECOND = 100;

  /** Each handover delays a shard's events briefly, so few shards hand over at the same time. */
  private static final int SHARDS_PER_CONCURRENT_CHAIN = 20;

  private static final int MAX_CHAIN_LENGTH = 4;

  private LeaderBalancer() {}

  static void planTransfers(MapDraft draft) {
    int shardCount = draft.getMap().getShardCount();
    if (draft.getView().eventRates().size() < shardCount) {
      // A new controller would otherwise take a hot shard for idle, and undo its predecessor's
      // work.
      return;
    }
    LoadTable table = createTable(draft);
    for (int count = 0; count < Math.ceilDiv(shardCount, SHARDS_PER_CONCURRENT_CHAIN); count++) {
      List<Shift> chain = findChain(draft, table);
      if (chain.isEmpty()) {
        return;
      }
      applyChain(chain, draft, table);
    }
  }

  /** Plans every worthwhile chain that starts at {@code source}. An unknown rate counts as 0. */
  static void planTransfersFrom(Address source, MapDraft draft) {
    LoadTable table = createTable(draft);
    for (List<Shift> chain = findChainFrom(source, draft, table);
        !chain.isEmpty();
        chain = findChainFrom(source, draft, table)) {
      applyChain(chain, draft, table);
    }
  }

  private static LoadTable createTable(MapDraft draft) {
    return new LoadTable(
        draft.getMap(),
        shard -> draft.getView().eventRates().getOrDefault(shard, 0.0),
        MIN_MEAN_EVENTS_PER_SECOND,
        assignment -> List.of(assignment.getPreferredLeader()));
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
          getHandovers(prefix.isEmpty() ? source : prefix.getLast().destination(), draft, table)) {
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
  private static List<Shift> getHandovers(Address leader, MapDraft draft, LoadTable table) {
    List<Shift> handovers = new ArrayList<>();
    for (int shard : draft.getAssignedShards(leader)) {
      List<Address> replicas = draft.getMap().getAssignment(shard).replicas();
      if (replicas.getFirst().equals(leader)) {
        replicas.stream()
            .skip(1)
            .forEach(follower -> handovers.add(new Shift(shard, leader, follower)));
      }
    }
    handovers.sort(Comparator.comparingDouble(shift -> table.getWeight(shift.shard())));
    return handovers;
  }
}

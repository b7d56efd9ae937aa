package dev.tenure.testkit.state;

import dev.tenure.core.ownership.Dominators;
import dev.tenure.core.ownership.OwnershipEdge;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.Members;
import dev.tenure.testkit.history.DirectedGraph;
import dev.tenure.testkit.history.Violation;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks the stored state of a settled cluster, for any application.
 *
 * <p>The reference graph comes from the context references in field values alone. The runtime's own
 * records of it (directory, edges, levels and dominators) must agree with a brute-force
 * computation.
 */
public final class OwnershipChecker {
  private final ClusterImage image;
  private final Map<ContextKey, Vertex> vertices = new TreeMap<>();

  private record Vertex(
      long level, Set<ContextKey> members, Map<ContextKey, Long> referencesByOwner) {}

  private OwnershipChecker(List<ShardImage> shards, ShardLayout layout) {
    this.image = new ClusterImage(shards, layout);
  }

  /** Throws a {@link Violation} unless {@code shards}, indexed by shard, are consistent. */
  public static void checkShards(List<ShardImage> shards) {
    checkShards(shards, ShardLayout.of(shards.size()));
  }

  /** Checks the {@code shards} of a cluster that may have added some. */
  public static void checkShards(List<ShardImage> shards, ShardLayout layout) {
    OwnershipChecker checker = new OwnershipChecker(shards, layout);
    for (int shard = 0; shard < shards.size(); shard++) {
      for (ContextKey context : shards.get(shard).contexts().keySet()) {
        if (!context.isSystem()) {
          checker.checkDirectoryEntry(shard, context);
        }
      }
    }
    checker.vertices.keySet().forEach(checker::collectMembers);
    checker.checkAcyclic();
    checker.vertices.forEach(checker::checkEdges);
    checker.checkDominators();
  }

  private void checkDirectoryEntry(int shard, ContextKey context) {
    List<Unit> units = image.shards().get(shard).scanUnits(context, UnitKeys.MIN, UnitKeys.MAX);
    int homeShard = image.locateContext(context);
    byte[] header = image.readUnit(homeShard, context, UnitKeys.HEADER);
    boolean isForwardOnly =
        shard == image.getShardLayout().getHashShard(context) && units.size() == 1;
    if (header != null
        && Header.decode(header) instanceof Header.Resident resident
        && (shard == homeShard || isForwardOnly)) {
      vertices.put(context, new Vertex(resident.level(), new TreeSet<>(), new TreeMap<>()));
    } else if (!units.isEmpty()) {
      throw new Violation(
          "directory",
          "shard "
              + shard
              + " has "
              + units.size()
              + " units of "
              + context
              + ", which the directory does not lead to");
    }
  }

  private void collectMembers(ContextKey owner) {
    for (byte[] prefix : List.of(UnitKeys.FIELDS, UnitKeys.ENTRIES)) {
      for (Unit unit : image.getUnits(owner, prefix)) {
        Members.findMembers(
            unit,
            member -> {
              if (!vertices.containsKey(member)) {
                throw new Violation(
                    "ownership edges", owner + " holds " + member + ", which does not exist");
              }
              getVertex(owner).members().add(member);
              getVertex(member).referencesByOwner().merge(owner, 1L, Long::sum);
            });
      }
    }
  }

  private void checkAcyclic() {
    DirectedGraph<ContextKey> graph = new DirectedGraph<>();
    vertices.forEach((owner, vertex) ->
        vertex.members().forEach(member -> graph.addEdge(owner, "owns", member)));
    List<DirectedGraph.Edge<ContextKey>> cycle = graph.findCycle();
    if (!cycle.isEmpty()) {
      throw new Violation("acyclicity", "the ownership graph has a cycle", cycle);
    }
  }

  private void checkEdges(ContextKey member, Vertex vertex) {
    Map<ContextKey, Long> stored = new TreeMap<>();
    for (Unit unit : image.getUnits(member, UnitKeys.OWNERS)) {
      stored.put(
          UnitKeys.parseOwnerKey(unit.key()),
          (long) OwnershipEdge.decode(unit.value()).referenceCount());
    }
    if (!stored.equals(vertex.referencesByOwner())) {
      throw new Violation(
          "ownership edges",
          member
              + " records the references "
              + stored
              + ", expected "
              + vertex.referencesByOwner());
    }
    for (ContextKey owner : stored.keySet()) {
      if (getVertex(owner).level() >= vertex.level()) {
        throw new Violation(
            "levels",
            owner
                + " at level "
                + getVertex(owner).level()
                + " owns "
                + member
                + " at level "
                + vertex.level());
      }
    }
  }

  private void checkDominators() {
    Map<ContextKey, Set<ContextKey>> closedSubgraphs = new TreeMap<>();
    for (ContextKey context : vertices.keySet()) {
      Set<ContextKey> subgraph = collectSubgraph(context);
      if (subgraph.stream()
          .allMatch(member ->
              member.equals(context)
                  || subgraph.containsAll(getVertex(member).referencesByOwner().keySet()))) {
        closedSubgraphs.put(context, subgraph);
      }
    }
    // Closed subgraphs that overlap are nested, so the smallest one belongs to the nearest
    // ancestor.
    Map<ContextKey, ContextKey> expected = new HashMap<>();
    closedSubgraphs.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .forEach(entry -> entry.getValue().forEach(member -> expected.put(member, entry.getKey())));
    for (ContextKey context : vertices.keySet()) {
      ContextKey actual = Dominators.findDominator(image, context);
      if (!Objects.equals(actual, expected.get(context))) {
        throw new Violation(
            "dominators",
            "the dominator of " + context + " is " + actual + ", expected " + expected.get(context),
            vertices.entrySet());
      }
    }
  }

  /** Returns {@code root} and everything that it owns, directly or not. */
  private Set<ContextKey> collectSubgraph(ContextKey root) {
    Set<ContextKey> subgraph = new HashSet<>();
    ArrayDeque<ContextKey> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      ContextKey context = pending.remove();
      if (subgraph.add(context)) {
        pending.addAll(getVertex(context).members());
      }
    }
    return subgraph;
  }

  private Vertex getVertex(ContextKey context) {
    return Objects.requireNonNull(vertices.get(context));
  }
}

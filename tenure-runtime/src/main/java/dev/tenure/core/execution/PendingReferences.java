package dev.tenure.core.execution;

import dev.tenure.OwnershipException;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.unit.ContextKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The references that a flush has written to fields, and that the graph does not record yet. */
final class PendingReferences {
  private record Edge(ContextInstance owner, ContextKey member) {}

  private final ContextTable table;
  private final OwnershipGraph graph;
  private final Map<Edge, Integer> referenceCounts = new LinkedHashMap<>();

  PendingReferences(ContextTable table, OwnershipGraph graph) {
    this.table = table;
    this.graph = graph;
  }

  void deferReferences(ContextInstance owner, List<ContextKey> members) {
    members.forEach(member -> referenceCounts.merge(new Edge(owner, member), 1, Integer::sum));
  }

  /** Removes one pending reference from {@code owner} to {@code member}, if there is any. */
  boolean tryCancelReference(ContextInstance owner, ContextKey member) {
    Edge edge = new Edge(owner, member);
    boolean isPending = referenceCounts.containsKey(edge);
    decrementCount(edge);
    return isPending;
  }

  /**
   * Adds the references to the graph, except those of discarded owners.
   *
   * @param isFinalState whether a reference that closes a cycle throws {@link OwnershipException}.
   *     Otherwise it stays pending, since the code can still remove an edge of the cycle
   */
  void addEdges(boolean isFinalState) {
    for (Edge edge : List.copyOf(referenceCounts.keySet())) {
      try {
        while (!edge.owner().isDiscarded() && referenceCounts.containsKey(edge)) {
          graph.addReference(edge.owner().getUnits(), table.getInstance(edge.member()).getUnits());
          decrementCount(edge);
        }
      } catch (OwnershipException e) {
        if (isFinalState) {
          throw e;
        }
      }
    }
  }

  private void decrementCount(Edge edge) {
    referenceCounts.computeIfPresent(edge, (_, count) -> count == 1 ? null : count - 1);
  }
}

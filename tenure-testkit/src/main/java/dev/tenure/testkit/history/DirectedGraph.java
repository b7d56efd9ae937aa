package dev.tenure.testkit.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A graph with labelled edges, in which a cycle is found in linear time and without recursion. */
public final class DirectedGraph<V> {
  private final Map<V, List<Edge<V>>> outgoing = new LinkedHashMap<>();

  /** An edge, with the reason for it as its label. */
  public record Edge<V>(V source, String label, V target) {}

  public void addEdge(V source, String label, V target) {
    outgoing.computeIfAbsent(source, _ -> new ArrayList<>()).add(new Edge<>(source, label, target));
  }

  /** Returns the edges of one cycle in order, or an empty list if the graph is acyclic. */
  public List<Edge<V>> findCycle() {
    Set<V> finished = new HashSet<>();
    for (V root : outgoing.keySet()) {
      V vertex = finished.contains(root) ? null : findVertexOnCycle(root, finished);
      if (vertex != null) {
        return findShortestCycle(vertex);
      }
    }
    return List.of();
  }

  private @Nullable V findVertexOnCycle(V root, Set<V> finished) {
    LinkedHashMap<V, Iterator<Edge<V>>> path = new LinkedHashMap<>();
    path.put(root, getEdges(root).iterator());
    while (!path.isEmpty()) {
      Iterator<Edge<V>> edges = path.lastEntry().getValue();
      if (!edges.hasNext()) {
        finished.add(path.pollLastEntry().getKey());
        continue;
      }
      V target = edges.next().target();
      if (path.containsKey(target)) {
        return target;
      } else if (!finished.contains(target)) {
        path.put(target, getEdges(target).iterator());
      }
    }
    return null;
  }

  private List<Edge<V>> findShortestCycle(V start) {
    Map<V, Edge<V>> reachedBy = new HashMap<>();
    ArrayDeque<V> frontier = new ArrayDeque<>(List.of(start));
    while (!reachedBy.containsKey(start)) {
      for (Edge<V> edge : getEdges(frontier.remove())) {
        if (reachedBy.putIfAbsent(edge.target(), edge) == null) {
          frontier.add(edge.target());
        }
      }
    }
    List<Edge<V>> cycle = new ArrayList<>();
    V vertex = start;
    do {
      cycle.add(Objects.requireNonNull(reachedBy.get(vertex)));
      vertex = cycle.getLast().source();
    } while (!vertex.equals(start));
    return cycle.reversed();
  }

  private List<Edge<V>> getEdges(V source) {
    return outgoing.getOrDefault(source, List.of());
  }
}

package dev.tenure.check.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.check.history.Violation.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What must precede what in a strictly serial order, which exists if the graph has no cycle.
 *
 * <p>A value's writer precedes its readers, and they precede its overwriter. A deployment is a
 * write of the version that every transaction reads. Real time is a chain of instants, so that the
 * edge count stays linear.
 */
final class DependencyGraph {
  private static final class Vertex {
    /** Null for an instant. */
    final @Nullable String name;

    final List<Edge> outgoing = new ArrayList<>();
    final List<Edge> incoming = new ArrayList<>();
    int unorderedPredecessorCount;

    Vertex(@Nullable String name) {
      this.name = name;
    }
  }

  private record Edge(Vertex source, Vertex target, String reason) {}

  private final List<Vertex> vertices = new ArrayList<>();
  private final Map<Vertex, Interval> intervals = new HashMap<>();

  DependencyGraph(History history, List<Transaction> transactions, VersionOrder order) {
    Map<Integer, Vertex> deployments = new HashMap<>();
    for (Interval interval : history.deployments()) {
      int version = deployments.size() + 2;
      deployments.put(
          version, addVertex("deployment " + version + " (" + interval + ")", interval));
    }
    Map<String, Vertex> verticesByName = new HashMap<>();
    transactions.forEach(transaction ->
        verticesByName.put(
            transaction.name(), addVertex(transaction.toString(), transaction.interval())));
    for (Transaction transaction : transactions) {
      Vertex vertex = requireNonNull(verticesByName.get(transaction.name()));
      addEdge(deployments.get(transaction.version()), vertex, "its version ran");
      addEdge(vertex, deployments.get(transaction.version() + 1), "ran the version before");
      transaction
          .reads()
          .forEach((register, token) -> {
            Transaction writer = order.findWriter(register, token);
            if (writer != null) {
              addEdge(
                  verticesByName.get(writer.name()), vertex, "its " + register + " was read by");
            }
            Transaction overwriter = order.findOverwriter(register, token);
            if (overwriter != null && !transaction.writes().contains(register)) {
              addEdge(
                  vertex, verticesByName.get(overwriter.name()), "read " + register + " before");
            }
          });
    }
    addRealTimeEdges();
  }

  Optional<Violation> findCycle() {
    Deque<Vertex> ready = new ArrayDeque<>();
    vertices.stream().filter(vertex -> vertex.unorderedPredecessorCount == 0).forEach(ready::add);
    while (!ready.isEmpty()) {
      for (Edge edge : ready.remove().outgoing) {
        if (--edge.target().unorderedPredecessorCount == 0) {
          ready.add(edge.target());
        }
      }
    }
    return vertices.stream()
        .filter(DependencyGraph::isUnordered)
        .findFirst()
        .map(vertex ->
            new Violation(Promise.SERIALIZABILITY, describeCycle(findCycleVertex(vertex))));
  }

  private Vertex addVertex(String name, Interval interval) {
    Vertex vertex = new Vertex(name);
    vertices.add(vertex);
    intervals.put(vertex, interval);
    return vertex;
  }

  private static void addEdge(@Nullable Vertex source, @Nullable Vertex target, String reason) {
    if (source != null && target != null) {
      Edge edge = new Edge(source, target, reason);
      source.outgoing.add(edge);
      target.incoming.add(edge);
      target.unorderedPredecessorCount++;
    }
  }

  private void addRealTimeEdges() {
    TreeMap<Long, Vertex> instants = new TreeMap<>();
    intervals.forEach((vertex, interval) ->
        addEdge(
            vertex,
            instants.computeIfAbsent(interval.endUs(), _ -> new Vertex(null)),
            "ended before"));
    Vertex previous = null;
    for (Vertex instant : instants.values()) {
      addEdge(previous, instant, "");
      previous = instant;
    }
    intervals.forEach((vertex, interval) -> {
      Map.Entry<Long, Vertex> instant = instants.lowerEntry(interval.startUs());
      if (instant != null) {
        addEdge(instant.getValue(), vertex, "");
      }
    });
    vertices.addAll(instants.values());
  }

  private static boolean isUnordered(Vertex vertex) {
    return vertex.unorderedPredecessorCount > 0;
  }

  /** An unordered vertex has an unordered predecessor, so a backward walk reaches a cycle. */
  private static Vertex findCycleVertex(Vertex start) {
    Set<Vertex> visited = new HashSet<>();
    Vertex vertex = start;
    while (visited.add(vertex)) {
      vertex =
          vertex.incoming.stream()
              .map(Edge::source)
              .filter(DependencyGraph::isUnordered)
              .findFirst()
              .orElseThrow();
    }
    return vertex;
  }

  /** Searches breadth first. Instants go to the front of the queue, since they are not printed. */
  private static String describeCycle(Vertex start) {
    Map<Vertex, Edge> arrivals = new HashMap<>();
    Deque<Vertex> queue = new ArrayDeque<>(List.of(start));
    while (!arrivals.containsKey(start)) {
      for (Edge edge : queue.remove().outgoing) {
        if (arrivals.putIfAbsent(edge.target(), edge) == null) {
          if (edge.target().name == null) {
            queue.addFirst(edge.target());
          } else {
            queue.addLast(edge.target());
          }
        }
      }
    }
    Deque<Edge> cycle = new ArrayDeque<>();
    Vertex vertex = start;
    do {
      cycle.addFirst(requireNonNull(arrivals.get(vertex)));
      vertex = cycle.getFirst().source();
    } while (!vertex.equals(start));
    return cycle.stream()
        .filter(edge -> edge.source().name != null)
        .map(edge -> edge.source().name + " -[" + edge.reason() + "]-> ")
        .collect(Collectors.joining("", "", "the first"));
  }
}

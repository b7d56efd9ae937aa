package dev.tenure.testkit.history;

import dev.tenure.testkit.history.ListTransaction.Append;
import dev.tenure.testkit.history.ListTransaction.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Checks a history of {@link ListTransaction}s for strict serializability and exactly-once effects.
 *
 * <p>The final lists reveal the order of all appends, and each read reveals the last append before
 * it. That gives every write-write, write-read and read-write dependency. With real-time edges
 * added, the history is strictly serializable exactly if the graph has no cycle. Time and memory
 * are linear in the size of the history, apart from one sort.
 */
public final class ListAppendChecker {
  private static final String SERIALIZABILITY = "strict serializability";
  private static final String EXACTLY_ONCE = "exactly once";

  private final List<Operation<ListTransaction>> history;
  private final Map<Integer, List<Integer>> finalLists;
  private final Map<Append, Integer> writers = new LinkedHashMap<>();

  /** A non-negative vertex is an index in the history. A negative one is a point in time. */
  private final DirectedGraph<Integer> graph = new DirectedGraph<>();

  private ListAppendChecker(
      List<Operation<ListTransaction>> history, Map<Integer, List<Integer>> finalLists) {
    this.history = history;
    this.finalLists = finalLists;
  }

  /**
   * Throws a {@link Violation} unless {@code history} is correct.
   *
   * @param finalLists each list by key, read after every operation was resolved
   */
  public static void checkHistory(
      List<Operation<ListTransaction>> history, Map<Integer, List<Integer>> finalLists) {
    ListAppendChecker checker = new ListAppendChecker(history, new TreeMap<>(finalLists));
    checker.indexWriters();
    Map<Append, Integer> positions = checker.checkEffects();
    for (int index = 0; index < history.size(); index++) {
      if (history.get(index).isExecuted()) {
        checker.addDependencies(index, positions);
      }
    }
    checker.addRealTimeEdges();
    checker.checkAcyclic();
  }

  private void indexWriters() {
    for (int index = 0; index < history.size(); index++) {
      for (Step step : history.get(index).command().steps()) {
        if (step instanceof Append append && writers.put(append, index) != null) {
          throw new IllegalArgumentException("the history requests " + append + " twice");
        }
      }
    }
  }

  /**
   * Checks that the final lists hold exactly the committed appends, and returns the index of each.
   */
  private Map<Append, Integer> checkEffects() {
    Map<Append, Integer> positions = new HashMap<>();
    finalLists.forEach((key, values) -> {
      for (int position = 0; position < values.size(); position++) {
        Append append = new Append(key, values.get(position));
        if (!writers.containsKey(append)) {
          throw new Violation(EXACTLY_ONCE, "no operation requested " + append);
        } else if (positions.put(append, position) != null) {
          throw new Violation(
              EXACTLY_ONCE,
              append + " took effect twice: " + history.get(getWriter(key, position)));
        }
      }
    });
    writers.forEach((append, index) -> {
      boolean isCommitted = history.get(index).status() == Operation.Status.COMMITTED;
      if (isCommitted != positions.containsKey(append)) {
        throw new Violation(
            EXACTLY_ONCE,
            append
                + (isCommitted ? " was lost: " : " took effect without a commit: ")
                + history.get(index));
      }
    });
    return positions;
  }

  private void addDependencies(int index, Map<Append, Integer> positions) {
    Operation<ListTransaction> operation = history.get(index);
    if (!(operation.result() instanceof List<?> reads)
        || operation.command().isRolledBack()
            != (operation.status() == Operation.Status.REJECTED)) {
      throw new Violation(SERIALIZABILITY, "no serial execution has the outcome of " + operation);
    }
    Iterator<?> remainingReads = reads.iterator();
    Map<Integer, List<Integer>> ownAppends = new HashMap<>();
    for (Step step : operation.command().steps()) {
      List<Integer> ownValues = ownAppends.computeIfAbsent(step.key(), _ -> new ArrayList<>());
      if (step instanceof Append append) {
        Integer position = positions.get(append);
        if (position != null) {
          addWriteDependency(index, step.key(), position, ownValues);
        }
        ownValues.add(append.value());
      } else {
        addReadDependencies(index, step.key(), (List<?>) remainingReads.next(), ownValues);
      }
    }
  }

  private void addWriteDependency(int index, int key, int position, List<Integer> ownValues) {
    if (ownValues.isEmpty()) {
      if (position > 0) {
        graph.addEdge(getWriter(key, position - 1), "write-write on list " + key, index);
      }
    } else if (position == 0 || !getFinalList(key).get(position - 1).equals(ownValues.getLast())) {
      throw new Violation(
          SERIALIZABILITY,
          "list " + key + " separates or reorders the appends of " + history.get(index));
    }
  }

  private void addReadDependencies(int index, int key, List<?> seen, List<Integer> ownValues) {
    List<Integer> finalList = getFinalList(key);
    int prefixLength = seen.size() - ownValues.size();
    if (prefixLength < 0 || !seen.subList(prefixLength, seen.size()).equals(ownValues)) {
      throw new Violation(
          SERIALIZABILITY,
          "a read of list " + key + " lacks the earlier appends of " + history.get(index));
    }
    if (prefixLength > finalList.size()
        || !seen.subList(0, prefixLength).equals(finalList.subList(0, prefixLength))) {
      throw new Violation(
          SERIALIZABILITY,
          "a read of list " + key + " is no prefix of " + finalList + ": " + history.get(index));
    }
    if (prefixLength > 0) {
      graph.addEdge(getWriter(key, prefixLength - 1), "write-read on list " + key, index);
    }
    if (prefixLength < finalList.size() && getWriter(key, prefixLength) != index) {
      graph.addEdge(index, "read-write on list " + key, getWriter(key, prefixLength));
    }
  }

  /** Orders operations through a chain of their start times, which needs three edges for each. */
  private void addRealTimeEdges() {
    long[] startTimesNs =
        history.stream().mapToLong(Operation::sentNs).sorted().distinct().toArray();
    for (int point = 1; point < startTimesNs.length; point++) {
      graph.addEdge(~(point - 1), "", ~point);
    }
    for (int index = 0; index < history.size(); index++) {
      Operation<ListTransaction> operation = history.get(index);
      graph.addEdge(~Arrays.binarySearch(startTimesNs, operation.sentNs()), "", index);
      int found = Arrays.binarySearch(startTimesNs, operation.resolvedNs() + 1);
      int firstLaterPoint = found < 0 ? -found - 1 : found;
      graph.addEdge(index, "real time", ~firstLaterPoint);
    }
  }

  private void checkAcyclic() {
    List<String> cycle =
        graph.findCycle().stream()
            .filter(edge -> edge.source() >= 0)
            .map(edge -> history.get(edge.source()) + " precedes the next by " + edge.label())
            .toList();
    if (!cycle.isEmpty()) {
      throw new Violation(SERIALIZABILITY, "dependency cycle", cycle);
    }
  }

  private int getWriter(int key, int position) {
    return Objects.requireNonNull(writers.get(new Append(key, getFinalList(key).get(position))));
  }

  private List<Integer> getFinalList(int key) {
    return finalLists.getOrDefault(key, List.of());
  }
}

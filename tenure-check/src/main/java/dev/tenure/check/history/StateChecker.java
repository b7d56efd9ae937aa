package dev.tenure.check.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.check.application.CellState;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Command.Action;
import dev.tenure.check.application.Register;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Step;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks observed states against the commits that they include. */
final class StateChecker {
  private final History history;
  private final VersionOrder order;
  private final List<Violation> violations;
  private final Map<Long, Request> commits = new HashMap<>();

  StateChecker(History history, VersionOrder order, List<Violation> violations) {
    this.history = history;
    this.order = order;
    this.violations = violations;
    for (Request request : history.requests()) {
      if (request.hasStatus(Status.COMMITTED) && request.command().hasWrite()) {
        commits.put(request.command().token(), request);
      }
    }
  }

  /** A cell owns at most one other, so a walk that outlasts the edge count is in a cycle. */
  void checkOwnership(Transaction transaction) {
    Map<Integer, Integer> edges = new HashMap<>();
    transaction.reads().forEach((register, token) -> addEdge(edges, register, token));
    transaction.writes().forEach(register -> addEdge(edges, register, transaction.token()));
    for (Integer start : edges.keySet()) {
      Integer cell = start;
      for (int stepCount = 0; cell != null && stepCount <= edges.size(); stepCount++) {
        cell = edges.get(cell);
      }
      if (cell != null) {
        report(Promise.ACYCLIC_OWNERSHIP, transaction + " saw the edges " + edges);
        return;
      }
    }
  }

  /** Counters only grow, so a rejection needs the limit's worth of commits that began before it. */
  void checkCounterLimits() {
    Map<Integer, List<Request>> increments =
        history.requests().stream()
            .filter(request ->
                request.command().action() == Action.INCREMENT && request.findResult().isPresent())
            .collect(Collectors.groupingBy(request -> request.command().cell()));
    increments.forEach((cell, requests) -> {
      int limit = (int) requests.getFirst().command().argument();
      List<Interval> committed = selectIntervals(requests, Status.COMMITTED);
      long lastStartUs = committed.stream().mapToLong(Interval::startUs).max().orElse(0);
      if (committed.size() > limit) {
        report(
            Promise.ESCROW,
            "c%d had %d increments, limit %d".formatted(cell, committed.size(), limit));
      }
      for (Interval rejected : selectIntervals(requests, Status.REJECTED)) {
        if (committed.size() < limit || rejected.endUs() < lastStartUs) {
          report(
              Promise.ESCROW,
              "c%d rejected an increment below its limit at %s".formatted(cell, rejected));
        }
      }
    });
  }

  void checkSnapshot(Snapshot snapshot) {
    Set<Long> includedTokens = order.collectIncludedTokens(snapshot.tokens());
    Map<Long, Integer> expectedCounters = new HashMap<>();
    Map<Long, Integer> expectedDeliveries = new HashMap<>();
    Map<Long, Integer> expectedDeadLetters = new HashMap<>();
    for (Request request : commits.values()) {
      Command command = request.command();
      if (!includedTokens.contains(command.token())) {
        if (request.computeInterval().endUs() < snapshot.interval().startUs()) {
          report(Promise.DURABILITY, snapshot.name() + " lacks " + request);
        }
        continue;
      }
      switch (command.action()) {
        case INCREMENT -> expectedCounters.merge((long) command.cell(), 1, Integer::sum);
        case SCHEDULE -> expectedDeliveries.merge(command.token(), 1, Integer::sum);
        case SEND_FAILING -> expectedDeadLetters.put(command.token(), 1);
        case CANCEL -> {
          if (request.findResult().filter(Result::wasTimerCancelled).isPresent()) {
            expectedDeliveries.merge(command.argument(), -1, Integer::sum);
          }
        }
        case NONE, ABORT, READ_ABSENT_KEYS, READ_CELL -> {}
      }
    }
    Map<Long, Integer> counters = new HashMap<>();
    Map<Long, Integer> deliveries = new HashMap<>();
    Map<Long, Integer> deadLetters = new HashMap<>();
    for (int index = 0; index < snapshot.cells().size(); index++) {
      CellState cell = snapshot.cells().get(index);
      counters.put((long) index, cell.counter());
      cell.deliveryCounts().forEach((token, count) -> deliveries.merge(token, count, Integer::sum));
      if (!cell.earlyTokens().isEmpty()) {
        report(
            Promise.FOLLOW_UPS, snapshot.name() + ": early timers of tokens " + cell.earlyTokens());
      }
    }
    snapshot.deadLetterTokens().forEach(token -> deadLetters.merge(token, 1, Integer::sum));
    compareCounts(
        Promise.ESCROW, snapshot.name() + ": the counter of cell", counters, expectedCounters);
    compareCounts(
        Promise.FOLLOW_UPS,
        snapshot.name() + ": the delivery count of token",
        deliveries,
        expectedDeliveries);
    compareCounts(
        Promise.FOLLOW_UPS,
        snapshot.name() + ": the dead letter count of token",
        deadLetters,
        expectedDeadLetters);
  }

  /** Each register's messages must be its publishing writes up to the snapshot, in their order. */
  void checkMessages(Snapshot snapshot) {
    snapshot
        .tokens()
        .forEach((register, lastToken) -> {
          List<Long> expected =
              order.listWrittenTokens(register, lastToken).stream()
                  .filter(token -> requireNonNull(commits.get(token)).command().hasMessages())
                  .toList();
          List<Long> actual = snapshot.messages().getOrDefault(register.toString(), List.of());
          if (!actual.equals(expected)) {
            report(
                Promise.MESSAGES,
                "%s: the messages of %s are %s, expected %s"
                    .formatted(snapshot.name(), register, actual, expected));
          }
        });
  }

  private void addEdge(Map<Integer, Integer> edges, Register register, long token) {
    Request writer = commits.get(token);
    if (writer != null && register.storage() == Register.Storage.EDGE) {
      for (Step step : writer.command().steps()) {
        if (step.register().equals(register)) {
          edges.put(register.cell(), step.edgeTarget());
        }
      }
    }
  }

  private static List<Interval> selectIntervals(List<Request> requests, Status status) {
    return requests.stream()
        .filter(request -> request.hasStatus(status))
        .map(Request::computeInterval)
        .toList();
  }

  private void compareCounts(
      Promise promise, String subject, Map<Long, Integer> actual, Map<Long, Integer> expected) {
    Set<Long> keys = new TreeSet<>(actual.keySet());
    keys.addAll(expected.keySet());
    for (long key : keys) {
      int actualCount = actual.getOrDefault(key, 0);
      int expectedCount = expected.getOrDefault(key, 0);
      if (actualCount != expectedCount) {
        report(
            promise,
            "%s %d is %d, expected %d".formatted(subject, key, actualCount, expectedCount));
      }
    }
  }

  private void report(Promise promise, String evidence) {
    violations.add(new Violation(promise, evidence));
  }
}

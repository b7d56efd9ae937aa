package dev.tenure.check.history;

import java.util.ArrayList;
import java.util.List;

/** Checks a history against every promise. It shares no code with the product or its tests. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    new AnswerChecker(history, violations).checkAnswers();
    List<Transaction> transactions = Transaction.extractAll(history);
    VersionOrder versionOrder = new VersionOrder(history, transactions, violations);
    new DependencyGraph(history, transactions, versionOrder).findCycle().ifPresent(violations::add);
    StateChecker stateChecker = new StateChecker(history, versionOrder, violations);
    transactions.forEach(stateChecker::checkOwnership);
    stateChecker.checkCounterLimits();
    history.snapshots().forEach(stateChecker::checkSnapshot);
    history.snapshots().forEach(stateChecker::checkMessages);
    return violations;
  }
}
